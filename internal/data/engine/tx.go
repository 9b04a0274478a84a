// Package engine has the transaction that a program runs in, and the strings, collections and streams that it opens there.
// It knows no command and makes no reply. It charges all work against the limits, and logs the changes that feeds match.
package engine

import (
	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Events returns those of the last run, which go into the log with its writes. They are valid until the next.
func (tx *Tx) Events() []byte { return tx.Emitted }

// Emit adds an event to the program's.
func (tx *Tx) Emit(kind event.Kind, body []byte) {
	tx.event.Kind, tx.event.Body = kind, body
	tx.Emitted = tx.event.AppendTo(tx.Emitted)
	tx.event = event.Event{Feeds: tx.event.Feeds[:0]}
	tx.Touch(tx.Emitted)
}

// OwnKey returns that of one of the partition's own records. It is valid until the next use of KeyBuffer.
func (tx *Tx) OwnKey(prefix string) []byte {
	tx.KeyBuffer = append(append(tx.KeyBuffer[:0], prefix...), tx.Env.Partition...)
	return tx.KeyBuffer
}

// LoadOwn decodes such a record, if there is one.
func (tx *Tx) LoadOwn(prefix string, v wire.Value) {
	if stored, found := tx.Load(store.Members, tx.OwnKey(prefix)); found && event.Decode(stored, v) != nil {
		tx.Refuse(ErrDamaged)
	}
}

// A Tx is one program's transaction in a partition. It has the keys that are open, counts the work against the limits, and
// gathers the events. Between programs it holds only scratch memory, and its zero value is ready for Begin.
type Tx struct {
	state

	// objects[:opened] are the keys that the current command has open.
	objects []*Object
	// Expired lists the overdue keys that the program has deleted.
	Expired [][]byte
	// removed has the hashes of all the keys that it has deleted.
	removed []uint64
	// These are for a key and a value on their way to the store, and for a number on its way into a value.
	KeyBuffer, ValueBuffer []byte
	Digits                 [32]byte
	// Emitted has the program's events. The other two are for making the next.
	Emitted, FieldsBuffer []byte
	event                 event.Event
}

// state is what Reset forgets.
type state struct {
	Store *store.Tx
	// A plain read has these in its place.
	PlainKey, PlainRecord []byte

	Env      Env
	Writable bool
	// Writer names the running command, if that is one that writes.
	Writer string

	Report   Report
	opened   int
	draws    uint64
	Freed    bool // a key or some members have been removed, and that is not undone
	PutBytes int  // by the program's commands

	StepsLeft, untimed int
	// ScriptSteps are added to those at the first script. writes counts the steps that have written.
	ScriptSteps, writes    int
	ReplyLimit, WriteLimit int // in bytes
	// Shrunken, unless nil, is the key of a collection whose buckets are due to move.
	Shrunken []byte
	// Refusal is the first limit that the program passed. From then on, reads
	// find nothing and writes do nothing, so handlers need not check for it.
	Refusal error
}

// Removed returns the KeyHash of each key that the last run deleted. It is valid until the next.
func (tx *Tx) Removed() []uint64 { return tx.removed }

// KeyHash stands for a key where mistaking another for it does no harm.
func KeyHash(key []byte) uint64 { return xxhash.Sum64(key) }

// Begin starts a transaction, with the limits of its kind.
func (tx *Tx) Begin(data *store.Tx, env *Env) {
	tx.Reset()
	tx.Store, tx.Env, tx.Writable = data, *env, data.Writable()
	data.HandleLosses(tx)
	tx.ReplyLimit, tx.WriteLimit, tx.removed = MaxReplyBytes, MaxWrittenBytes, tx.removed[:0]
	if len(tx.Emitted) > 0 {
		tx.Emitted = Recycle(tx.Emitted)
	}
	switch {
	case env.Brevity.Bounds():
		tx.StepsLeft, tx.ReplyLimit, tx.WriteLimit = env.Brevity.Steps, env.Brevity.Bytes, env.Brevity.Bytes
	case tx.Writable && !env.Local:
		tx.RenewSteps()
	default:
		tx.StepsLeft = MaxReadSteps
	}
}

// Reset forgets all but the scratch memory.
func (tx *Tx) Reset() { tx.state = state{} }

// RenewSteps gives a transaction at its home all the steps that it began with.
func (tx *Tx) RenewSteps() {
	tx.StepsLeft, tx.ScriptSteps = MaxHomeSteps, maxScriptSteps-MaxHomeSteps
}

// End lets go of the caller's memory, and of scratch memory that an unusual
// program has inflated.
func (tx *Tx) End() {
	const keptObjects = 8
	tx.AbandonObjects()
	if len(tx.objects) > keptObjects {
		tx.objects = nil
	}
	tx.KeyBuffer, tx.ValueBuffer, tx.Expired = Recycle(tx.KeyBuffer), Recycle(tx.ValueBuffer), nil
	if tx.Store != nil { // a survey has none
		tx.Store.HandleLosses(nil)
	}
	tx.Store, tx.Env.Partition, tx.Env.Afford, tx.Env.Late, tx.Env.Slow = nil, nil, nil, nil, nil
}

// Recycle empties a buffer, and drops it if it is too large to keep.
func Recycle(b []byte) []byte {
	const keptBytes = 128 << 10
	if cap(b) > keptBytes {
		return nil
	}
	return b[:0]
}

// Earliest returns the lower bound of the Unix time in milliseconds.
func (tx *Tx) Earliest() int64 {
	tx.Report.Undated = tx.Env.Undated
	return tx.Env.NowMillis
}

// Latest returns the upper bound of the Unix time in milliseconds.
func (tx *Tx) Latest() int64 { return tx.Earliest() + tx.Env.SpreadMillis }

// Refuse sets the Refusal, unless there is one.
func (tx *Tx) Refuse(err error) {
	if tx.Refusal == nil {
		tx.Refusal = err
	}
}

// ValueLost implements store.LossHandler. Nothing will mend such a value, so it is no cause to try again.
func (tx *Tx) ValueLost() { tx.Refuse(ErrDamaged) }

// Slow is Env.Slow, or false without one.
func (tx *Tx) Slow() bool { return tx.Env.Slow != nil && tx.Env.Slow() }

// Load reads from the store, for a step.
func (tx *Tx) Load(space store.Space, key []byte) ([]byte, bool) {
	if !tx.Step() {
		return nil, false
	}
	return tx.Store.Get(space, key)
}

// loadMember also charges for the size of what it finds, since a name is hashed
// and compared whole.
func (tx *Tx) loadMember(key []byte) (layout.Page, bool) {
	p, ok := tx.Load(store.Members, key)
	tx.StepsLeft -= len(p) / stepBytes
	tx.Touch(p)
	return p, ok
}

// Put writes to the store, for a step.
func (tx *Tx) Put(space store.Space, key, value []byte) { tx.putBoth(space, key, value, nil) }

func (tx *Tx) putBoth(space store.Space, key, head, rest []byte) {
	if tx.WriteStep() {
		tx.Store.PutBoth(space, key, head, rest)
		tx.PutBytes += len(head) + len(rest)
		tx.checkWritten()
	}
}

// Delete deletes from the store, for a step.
func (tx *Tx) Delete(space store.Space, key []byte) {
	if tx.WriteStep() {
		tx.Store.Delete(space, key)
		tx.checkWritten()
	}
}

func (tx *Tx) checkWritten() {
	if tx.Store.WrittenBytes() > tx.WriteLimit {
		tx.Exceed(ErrWriteTooLarge)
	}
}

// Draw returns the next of the seed's pseudo-random numbers, never zero. The
// seed is mixed first, so that consecutive seeds give unrelated sequences.
func (tx *Tx) Draw() uint64 {
	const golden = 0x9e3779b97f4a7c15
	tx.draws += golden
	return max(Mix(Mix(tx.Env.Seed)+tx.draws), 1)
}

// DrawBelow returns a pseudo-random number from 0 to n-1.
func (tx *Tx) DrawBelow(n int) int { return int(tx.Draw() % uint64(n)) }

// Mix is SplitMix64's finalizer.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
