package command

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Runner runs programs, one at a time. It holds only scratch memory, and its
// zero value is ready for use.
type Runner struct {
	engine.Tx
	run
}

// run is the state of one call to Run, beside that of its transaction.
type run struct {
	atomic bool // any command's error undoes the program
	payment
	// receiving says that its commands were sent.
	receiving bool
	// remembering says that its reply will be stored under a ONCE id, and undeclared that a script has used a key that it did not declare.
	remembering, undeclared bool
	// mayHaveRead says that it has had a command whose reply may show some of the partition's data.
	mayHaveRead bool
	// restoring says that it has had a step of a restore.
	restoring bool
	loader    restores.Loader

	command *Spec
	alone   bool // it is all of the program
	// scriptBytes is the memory that the running script may take, if that is much.
	scriptBytes int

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
func (r *Runner) Run(p *Program, tx *store.Tx, env engine.Env, reply []byte) ([]byte, engine.Report) {
	r.begin(tx, env, reply, p.RESP3)
	r.Report.Fenced = r.heedFence(p)
	fence := r.Report.Fence
	switch {
	case r.Report.Fenced:
		r.Report.Overdue = !r.Writable
	case env.Brevity.Bounds() && p.Size() > env.Brevity.Bytes:
		r.Report.Expensive = true
	case len(p.Once) > 0:
		r.checkWatches(p)
		r.runOnce(p)
	default:
		r.checkWatches(p)
		r.runProgram(p)
	}
	r.Report.Versions = p.Mode == Versions && len(p.Once) == 0 && len(p.Commands) == 1 && r.Refusal == nil
	if r.Report.Refenced = r.Report.Fence != fence; r.Report.Refenced {
		restores.ListFence(&r.Tx)
	}
	r.Report.Exhausted = errors.Is(r.Refusal, engine.ErrTooManySteps)
	return r.end()
}

func (r *Runner) begin(tx *store.Tx, env engine.Env, reply []byte, resp3 bool) {
	r.run = run{} // a literal with fields would be made elsewhere, and copied
	r.out, r.outStart, r.resp3 = reply, len(reply), resp3
	r.Begin(tx, &env)
}

func (r *Runner) end() ([]byte, engine.Report) {
	r.End()
	out := r.out
	r.out, r.twin = nil, twin{}
	return out, r.Report
}

// runProgram appends p's reply, which is one error if p failed as a whole.
func (r *Runner) runProgram(p *Program) {
	start := r.savepoint()
	r.PutBytes, r.atomic = 0, p.Mode == Atomic
	err := r.runMode(p)
	err = cmp.Or(r.broken(), err)
	if r.lacksRoomForRewrites() {
		r.Refuse(r.ErrFull())
	}
	if r.Shrunken != nil && err == nil && r.Refusal == nil {
		r.MoveBuckets(len(r.out) - r.outStart)
	}
	if r.Shrunken = nil; r.Refusal != nil {
		err = r.Refusal
	}
	if err != nil {
		r.fail(start, err)
	}
	if r.Writable && errors.Is(err, engine.ErrTooManySteps) {
		// A local read has more steps, but comes here for as long as any of its keys is overdue.
		r.DeleteOverdue(p.keysOfReads(), maxUnmetDeletions)
	}
}

func (r *Runner) runMode(p *Program) error {
	switch {
	case p.Mode == Multi || p.Mode == Atomic:
		return r.runTransaction(p)
	case len(p.Commands) != 1:
		return engine.ErrMalformed
	case p.Mode == Single:
		return r.runCommand(p.Commands[0], false)
	case p.Mode == Ready:
		return r.runReady(p.Commands[0])
	case p.Mode == Relay:
		return r.runRelay(p.Commands[0])
	}
	for _, word := range p.Commands[0] {
		r.out = binary.BigEndian.AppendUint64(r.out, r.VersionOf(word))
	}
	r.out = binary.BigEndian.AppendUint64(r.out, 0)
	return nil
}

func (r *Runner) runTransaction(p *Program) error {
	if r.Env.Outdated && p.Mode == Multi {
		return r.nullArray()
	}
	// The writes that pay for a send must not stand without it.
	r.atomic = r.atomic || slices.ContainsFunc(p.Commands, IsSend)
	r.array(len(p.Commands))
	for _, args := range p.Commands {
		start := r.savepoint()
		err := r.runCommand(args, true)
		switch {
		case r.Refusal != nil:
			return r.Refusal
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
	if len(args) == 0 {
		r.setCommand(nil)
		return engine.ErrMalformed
	}
	spec := Lookup(args[0])
	r.setCommand(spec)
	r.restoring = r.restoring || engine.Is(args[0], "hs.load")
	switch {
	case spec == nil:
		return engine.Error("ERR unknown command '" + engine.Quote(args[0]) + "'")
	case !spec.CheckArity(len(args)):
		return errArity(spec.Name)
	case spec.run == nil:
		return engine.Error("ERR '" + spec.Name + "' is not allowed inside a transaction")
	case spec.Flags&Guard != 0 && r.alone:
		return errLoneGuard
	case spec.Flags&Write != 0 && !r.Writable:
		return errNotAtHome
	case r.lacksRoomFor(spec):
		r.Refuse(r.ErrFull())
		return r.Refusal
	}
	if spec.Flags&PerKey != 0 && spec.LastKey < 0 {
		r.ExpectKeys(args[spec.FirstKey:], spec.KeyStep)
	}
	err := r.handle(spec, args)
	if r.mayHaveRead = r.mayHaveRead || spec.Flags&(Guard|Scripted) == 0; err != nil { // a script's own commands come here too
		r.AbandonObjects()
		return err
	}
	r.CloseObjects()
	return nil
}

func (r *Runner) setCommand(spec *Spec) {
	if r.command, r.Writer = spec, ""; spec != nil && spec.Flags&Write != 0 {
		r.Writer = spec.Name
	}
}

// handle runs a command's handler. Those announce a list by a value's stored counts, and a wrong one would
// have the client take its next replies for elements.
func (r *Runner) handle(spec *Spec, args [][]byte) error {
	start := len(r.out)
	r.strings = resp.Strings{}
	err := spec.run(r, args)
	if err == nil && r.Refusal == nil && spec.Flags&Scripted == 0 && resp.Miscounted(r.out[start:], r.strings) {
		return engine.ErrDamaged
	}
	return err
}

func (r *Runner) checkWatches(p *Program) {
	// A key that expires only now was there a moment ago, even if it was missing before.
	r.Env.Outdated = r.Env.Outdated || slices.ContainsFunc(p.Watches, func(w Watch) bool {
		return r.VersionOf(w.Key) != w.Version || len(r.Expired) > 0
	})
}

// A savepoint is a moment of a program that it can return to.
type savepoint struct {
	data engine.Savepoint
	out  int
	twin twin
}

func (r *Runner) savepoint() savepoint { return savepoint{r.Savepoint(), len(r.out), r.twin} }

// fail replaces what was written and replied since s with an error.
func (r *Runner) fail(s savepoint, err error) {
	r.Rollback(s.data)
	r.out, r.twin = resp.AppendError(r.out[:s.out], err.Error()), s.twin
}

// maxUnmetDeletions keeps a read's entry small. Its next attempt deletes more.
const maxUnmetDeletions = engine.MaxHomeSteps / 10
