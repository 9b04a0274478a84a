package command

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Env is what a program may know of the world.
type Env struct {
	// Cluster is the cluster's id, which is random. Founding changes when its folders are restored.
	Cluster  string
	Founding uint64
	// Topology is nil in a folder that was set aside, which is in no cluster.
	Topology  *topology.Cluster
	Partition []byte
	// Confined refuses a program that opens a key of another partition. None should get this far.
	Confined bool
	// Unix time is from NowMillis to SpreadMillis later, unless it is Undated. A key is
	// overdue by the first, and a time to live counts from the last, so none is cut short.
	NowMillis, SpreadMillis int64
	Undated                 bool
	// HorizonMillis is no earlier than the date of any write that the partition has had at another home.
	HorizonMillis int64
	// Seed is the source of versions, collection ids and random draws. No two
	// writes may share one.
	Seed uint64
	// Outdated says that a watched key may have changed, whatever its version.
	Outdated bool
	// Brevity makes an expensive program give up, as others are waiting for the goroutine.
	Brevity Brevity
	// Local gives a program at its home the steps of a local read.
	Local bool
	// Afford, unless nil, is asked before a reply gets a large buffer, or a script a large heap.
	Afford func(bytes int) bool
	// Late, unless nil, is asked now and then. It makes a run give up as a brief one would.
	Late func() bool
	// Slow, unless nil, says that the run has kept its partition for long. One that can stop part of the way does.
	Slow func() bool
	// Full names a region that has no room for more data, if there is one, and Shortage says how little.
	Full     string
	Shortage headroom.Level
	// Format is the one that the cluster writes.
	Format wire.Version
	// Fenced says that the cluster's fence is up.
	Fenced bool
	// Unfenced says that the caller has read the partition's header in the same transaction, and that has no fence.
	Unfenced bool
	// Log is nil unless the program is at its home, and either that has feeds or the mode is Relay.
	Log *Log
}

// A Report tells what a program met.
type Report struct {
	// Overdue means that a read-only transaction met something that only the
	// home can settle, such as an expired key. The reply is void.
	Overdue bool
	// Undated means that the program needed the time, which was not known. The
	// reply and the writes are void.
	Undated bool
	// Expensive means that the program was to be brief, and is not, or is late. The reply and the
	// writes are void.
	Expensive bool
	// Unaffordable means the same, of a program that Afford turned down.
	Unaffordable bool
	// Exhausted means that the program ran out of steps, which its reply says.
	Exhausted bool
	// Versions means that the reply is a list of those, and no error.
	Versions bool
	// Found means that some key existed.
	Found bool
	// Remembered means that the program's ONCE id now has an outcome.
	Remembered bool
	// Consumed means that the program has read a feed's stream, as one of a group.
	Consumed bool
	// DateMillis, unless zero, is a date that its entry must not be earlier than.
	DateMillis int64
	// Keys is how the writes change the number of keys.
	Keys keycount.Count
	// Fenced means that the program did not run, as its partition is being restored.
	// Refenced means that it has changed the partition's Fence, which is for the caller to store.
	Fenced, Refenced bool
	Fence            uint64
}

// A Runner runs programs, one at a time. It holds only scratch memory, and its
// zero value is ready for use.
type Runner struct {
	run

	// objects[:opened] are the keys that the current command has open.
	objects []*object
	// expired lists the overdue keys that the program has deleted.
	expired [][]byte
	// removed has the hashes of all the keys that it has deleted.
	removed []uint64
	// Buffers for a store key and a store value on their way to the
	// transaction, and for a number on its way into a value.
	key, value []byte
	digits     [32]byte
	// events are the program's. The other two are for making the next.
	events, fields []byte
	event          event.Event
}

// run is the state of one call to Run.
type run struct {
	tx *store.Tx
	// A plain read has these in its place.
	plainKey, plainRecord []byte

	env      Env
	writable bool
	atomic   bool // any command's error undoes the program
	payment
	// receiving says that its commands were sent.
	receiving bool
	// remembering says that its reply will be stored under a ONCE id, and undeclared that a script has used a key that it did not declare.
	remembering, undeclared bool
	// mayHaveRead says that it has had a command whose reply may show some of the partition's data.
	mayHaveRead bool
	// restoring says that it has had a step of a restore.
	restoring bool
	// expected says that it has passed LoadExpect. Without a fence, it is to restore its partition in one write, or not at all.
	expected bool
	// lapsed says that a restore's deadline has passed. That is no outcome, as the step comes again with a later one.
	lapsed bool

	report   Report
	command  *Spec
	alone    bool // it is all of the program
	opened   int
	draws    uint64
	freed    bool // a key or some members have been removed, and that is not undone
	putBytes int  // by the program's commands
	// scriptBytes is the memory that the running script may take, if that is much.
	scriptBytes int

	stepsLeft, untimed int
	// scriptSteps are added to those at the first script. writes counts the steps that have written.
	scriptSteps, writes    int
	replyLimit, writeLimit int // in bytes
	// shrunken, unless nil, is the key of a collection whose buckets are due to move.
	shrunken []byte
	// refusal is the first limit that the program passed. From then on, reads
	// find nothing and writes do nothing, so handlers need not check for it.
	refusal error

	// out[outStart:] is the reply so far.
	out      []byte
	outStart int
	strings  resp.Strings // of the running command
	resp3    bool
	twin     twin
}

// A payment is a transaction that has a send, whether or not it gets that far. Any error undoes it, as neither
// the send nor the writes that pay for it may stand alone.
type payment struct {
	hasSend bool
	// failure is the first error that the transaction has gone on from.
	failure error
}

// broken returns the error, if any, for which the transaction must be undone.
func (p *payment) broken() error {
	if !p.hasSend {
		return nil
	}
	return p.failure
}

// Run runs p and appends its reply. With a writable transaction, it also
// deletes the overdue keys that it meets.
func (r *Runner) Run(p *Program, tx *store.Tx, env Env, reply []byte) ([]byte, Report) {
	r.begin(tx, env, reply, p.RESP3)
	r.report.Fenced = r.heedFence(p)
	fence := r.report.Fence
	switch {
	case r.report.Fenced:
		r.report.Overdue = !r.writable
	case env.Brevity.bounds() && p.Size() > env.Brevity.bytes:
		r.report.Expensive = true
	case len(p.Once) > 0:
		r.checkWatches(p)
		r.runOnce(p)
	default:
		r.checkWatches(p)
		r.runProgram(p)
	}
	r.report.Versions = p.Mode == Versions && len(p.Once) == 0 && len(p.Commands) == 1 && r.refusal == nil
	if r.report.Refenced = r.report.Fence != fence; r.report.Refenced {
		r.listFence()
	}
	r.report.Exhausted = errors.Is(r.refusal, errTooManySteps)
	return r.end()
}

// Removed returns the KeyHash of each key that the last run deleted. It is valid until the next.
func (r *Runner) Removed() []uint64 { return r.removed }

// KeyHash stands for a key where mistaking another for it does no harm.
func KeyHash(key []byte) uint64 { return xxhash.Sum64(key) }

func (r *Runner) begin(tx *store.Tx, env Env, reply []byte, resp3 bool) {
	r.run = run{} // a literal with fields would be made elsewhere, and copied
	r.tx, r.env, r.writable, r.out, r.outStart, r.resp3 = tx, env, tx.Writable(), reply, len(reply), resp3
	tx.HandleLosses(r)
	r.replyLimit, r.writeLimit, r.removed = MaxReplyBytes, MaxWrittenBytes, r.removed[:0]
	if len(r.events) > 0 {
		r.events = recycle(r.events)
	}
	switch {
	case env.Brevity.bounds():
		r.stepsLeft, r.replyLimit, r.writeLimit = env.Brevity.steps, env.Brevity.bytes, env.Brevity.bytes
	case r.writable && !env.Local:
		r.renewSteps()
	default:
		r.stepsLeft = MaxReadSteps
	}
}

func (r *Runner) renewSteps() {
	r.stepsLeft, r.scriptSteps = MaxHomeSteps, maxScriptSteps-MaxHomeSteps
}

// end lets go of the caller's memory, and of scratch memory that an unusual
// program has inflated.
func (r *Runner) end() ([]byte, Report) {
	const keptObjects = 8
	r.abandonObjects()
	if len(r.objects) > keptObjects {
		r.objects = nil
	}
	r.key, r.value, r.expired = recycle(r.key), recycle(r.value), nil
	if r.tx != nil { // a survey has none
		r.tx.HandleLosses(nil)
	}
	out := r.out
	r.out, r.tx, r.env.Partition, r.env.Afford, r.env.Late, r.env.Slow, r.twin = nil, nil, nil, nil, nil, nil, twin{}
	return out, r.report
}

// recycle empties a buffer, and drops it if it is too large to keep.
func recycle(b []byte) []byte {
	const keptBytes = 128 << 10
	if cap(b) > keptBytes {
		return nil
	}
	return b[:0]
}

// runProgram appends p's reply, which is one error if p failed as a whole.
func (r *Runner) runProgram(p *Program) {
	start := r.savepoint()
	r.putBytes, r.atomic = 0, p.Mode == Atomic
	err := r.runMode(p)
	err = cmp.Or(r.broken(), err)
	if r.lacksRoomForRewrites() {
		r.refuse(r.errFull())
	}
	if r.shrunken != nil && err == nil && r.refusal == nil {
		r.moveBuckets()
	}
	if r.shrunken = nil; r.refusal != nil {
		err = r.refusal
	}
	if err != nil {
		r.fail(start, err)
	}
	if r.writable && errors.Is(err, errTooManySteps) {
		// A local read has more steps, but comes here for as long as any of its keys is overdue.
		r.deleteOverdue(p.keysOfReads(), maxUnmetDeletions)
	}
}

func (r *Runner) runMode(p *Program) error {
	switch {
	case p.Mode == Multi || p.Mode == Atomic:
		return r.runTransaction(p)
	case len(p.Commands) != 1:
		return errMalformed
	case p.Mode == Single:
		return r.runCommand(p.Commands[0], false)
	case p.Mode == Ready:
		return r.runReady(p.Commands[0])
	case p.Mode == Relay:
		return r.runRelay(p.Commands[0])
	}
	for _, word := range p.Commands[0] {
		r.out = binary.BigEndian.AppendUint64(r.out, r.versionOf(word))
	}
	r.out = binary.BigEndian.AppendUint64(r.out, 0)
	return nil
}

func (r *Runner) runTransaction(p *Program) error {
	if r.env.Outdated && p.Mode == Multi {
		return r.nullArray()
	}
	// The writes that pay for a send must not stand without it.
	r.atomic = r.atomic || slices.ContainsFunc(p.Commands, IsSend)
	r.array(len(p.Commands))
	for _, args := range p.Commands {
		start := r.savepoint()
		err := r.runCommand(args, true)
		switch {
		case r.refusal != nil:
			return r.refusal
		case err == nil:
		case r.atomic || r.command != nil && r.command.Flags&Guard != 0:
			return err
		default:
			r.failure = cmp.Or(r.failure, err)
			r.fail(start, err)
		}
	}
	return nil
}

func (r *Runner) runCommand(args [][]byte, inTransaction bool) error {
	r.alone = !inTransaction && r.command == nil // or else a script has called it
	if r.command = nil; len(args) == 0 {
		return errMalformed
	}
	spec := Lookup(args[0])
	r.command, r.restoring = spec, r.restoring || is(args[0], "hs.load")
	switch {
	case spec == nil:
		return replyError("ERR unknown command '" + quote(args[0]) + "'")
	case !spec.CheckArity(len(args)):
		return errArity(spec.Name)
	case spec.run == nil:
		return replyError("ERR '" + spec.Name + "' is not allowed inside a transaction")
	case spec.Flags&Guard != 0 && r.alone:
		return errLoneGuard
	case spec.Flags&Write != 0 && !r.writable:
		return errNotAtHome
	case r.lacksRoomFor(spec):
		r.refuse(r.errFull())
		return r.refusal
	}
	if spec.Flags&PerKey != 0 && spec.LastKey < 0 {
		r.expectKeys(args[spec.FirstKey:], spec.KeyStep)
	}
	err := r.handle(spec, args)
	if r.mayHaveRead = r.mayHaveRead || spec.Flags&(Guard|Scripted) == 0; err != nil { // a script's own commands come here too
		r.abandonObjects()
		return err
	}
	r.closeObjects()
	return nil
}

// handle runs a command's handler. Those announce a list by a value's stored counts, and a wrong one would
// have the client take its next replies for elements.
func (r *Runner) handle(spec *Spec, args [][]byte) error {
	start := len(r.out)
	r.strings = resp.Strings{}
	err := spec.run(r, args)
	if err == nil && r.refusal == nil && spec.Flags&Scripted == 0 && resp.Miscounted(r.out[start:], r.strings) {
		return errDamaged
	}
	return err
}

func (r *Runner) checkWatches(p *Program) {
	// A key that expires only now was there a moment ago, even if it was missing before.
	r.env.Outdated = r.env.Outdated || slices.ContainsFunc(p.Watches, func(w Watch) bool {
		return r.versionOf(w.Key) != w.Version || len(r.expired) > 0
	})
}

// versionOf returns what WATCH compares: zero for a missing key.
func (r *Runner) versionOf(key []byte) uint64 {
	defer r.abandonObjects()
	return r.open(key).version
}

// A savepoint is a moment of a program that it can return to.
type savepoint struct {
	mark                  store.Savepoint
	out, expired, removed int
	events, writes        int
	freed                 bool
	twin                  twin
	keys                  keycount.Count
	fence                 uint64
}

func (r *Runner) savepoint() savepoint {
	s := savepoint{out: len(r.out), expired: len(r.expired), removed: len(r.removed), events: len(r.events), writes: r.writes, freed: r.freed, twin: r.twin, keys: r.report.Keys, fence: r.report.Fence}
	if r.writable {
		s.mark = r.tx.Savepoint()
	}
	return s
}

// fail replaces what was written and replied since s with an error. Overdue
// keys stay deleted: the error may reveal that they are gone, and a replica
// with a slower clock must not show them again.
func (r *Runner) fail(s savepoint, err error) {
	expired := r.expired[s.expired:]
	r.expired, r.removed, r.freed, r.twin = r.expired[:s.expired], r.removed[:s.removed], s.freed, s.twin
	if r.writable {
		r.tx.Rollback(s.mark)
		r.writes = s.writes
		r.report.Keys, r.report.Fence, r.events = s.keys, s.fence, r.events[:s.events]
	}
	r.deleteOverdue(expired, math.MaxInt)
	r.out = resp.AppendError(r.out[:s.out], err.Error())
}

// maxUnmetDeletions keeps a read's entry small. Its next attempt deletes more.
const maxUnmetDeletions = MaxHomeSteps / 10

// deleteOverdue deletes those of some keys that are overdue, whatever limit the program has passed,
// until the program has deleted so many.
func (r *Runner) deleteOverdue(keys [][]byte, most int) {
	if r.report.Expensive || r.report.Unaffordable { // all is void
		return
	}
	refusal, stepsLeft, writes, freed := r.refusal, r.stepsLeft, r.writes, r.freed
	r.refusal, r.stepsLeft, r.writes = nil, math.MaxInt, math.MinInt
	for i := 0; i < len(keys) && len(r.expired) < most; i++ {
		r.versionOf(keys[i])
	}
	r.refusal, r.stepsLeft, r.writes, r.freed = cmp.Or(refusal, r.refusal), stepsLeft, writes, freed
}

// earliest and latest bound the Unix time in milliseconds.
func (r *Runner) earliest() int64 {
	r.report.Undated = r.env.Undated
	return r.env.NowMillis
}

func (r *Runner) latest() int64 { return r.earliest() + r.env.SpreadMillis }

func (r *Runner) refuse(err error) {
	if r.refusal == nil {
		r.refusal = err
	}
}

// ValueLost implements store.LossHandler. Nothing will mend such a value, so it is no cause to try again.
func (r *Runner) ValueLost() { r.refuse(errDamaged) }

// exceed is refuse for a limit that is lower in a brief run.
func (r *Runner) exceed(err error) {
	r.report.Expensive = r.report.Expensive || r.env.Brevity.bounds() && r.refusal == nil
	r.refuse(err)
}

// touch charges a brief run for the size of something that it may copy or search.
func (r *Runner) touch(b []byte) {
	if len(b) > r.env.Brevity.bytes && r.env.Brevity.bounds() {
		r.exceed(errTooManySteps)
	}
}

// step charges one step of work, and reports whether the program may go on.
func (r *Runner) step() bool {
	if r.stepsLeft--; r.stepsLeft < 0 {
		r.exceed(errTooManySteps)
	} else if r.env.Late != nil {
		r.checkTime()
	}
	return r.refusal == nil
}

func (r *Runner) writeStep() bool {
	if r.writes++; r.writes > maxWrites {
		r.exceed(errTooManySteps)
	}
	return r.step()
}

// stepsPerReading share one reading of the clock.
const stepsPerReading = 1024

func (r *Runner) checkTime() {
	if r.untimed++; r.untimed%stepsPerReading == 0 && r.refusal == nil && r.env.Late() {
		r.report.Expensive = true
		r.refuse(errTooManySteps)
	}
}

func (r *Runner) load(space store.Space, key []byte) ([]byte, bool) {
	if !r.step() {
		return nil, false
	}
	return r.tx.Get(space, key)
}

// loadMember also charges for the size of what it finds, since a name is hashed
// and compared whole.
func (r *Runner) loadMember(key []byte) (page, bool) {
	p, ok := r.load(store.Members, key)
	r.stepsLeft -= len(p) / stepBytes
	r.touch(p)
	return p, ok
}

func (r *Runner) put(space store.Space, key, value []byte) { r.putBoth(space, key, value, nil) }

func (r *Runner) putBoth(space store.Space, key, head, rest []byte) {
	if r.writeStep() {
		r.tx.PutBoth(space, key, head, rest)
		r.putBytes += len(head) + len(rest)
		r.checkWritten()
	}
}

func (r *Runner) delete(space store.Space, key []byte) {
	if r.writeStep() {
		r.tx.Delete(space, key)
		r.checkWritten()
	}
}

func (r *Runner) checkWritten() {
	if r.tx.WrittenBytes() > r.writeLimit {
		r.exceed(errWriteTooLarge)
	}
}

// draw returns the next of the seed's pseudo-random numbers, never zero. The
// seed is mixed first, so that consecutive seeds give unrelated sequences.
func (r *Runner) draw() uint64 {
	const golden = 0x9e3779b97f4a7c15
	r.draws += golden
	return max(mix(mix(r.env.Seed)+r.draws), 1)
}

// drawBelow returns a pseudo-random number from 0 to n-1.
func (r *Runner) drawBelow(n int) int { return int(r.draw() % uint64(n)) }

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
