package engine

import (
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// Limits on one program. A program that passes one is refused whole.
const (
	// MaxKeyBytes bounds a key and a sorted set's member.
	MaxKeyBytes = 64 << 10
	// MaxWrittenBytes bounds what a program adds to the log.
	MaxWrittenBytes = 16 << 20
	// MaxReplyBytes bounds a reply, and the members gathered to compute one.
	MaxReplyBytes = 64 << 20
	// MaxHomeSteps bounds the work of a program that runs at the home, and
	// MaxReadSteps that of a local read. A step reads, edits or writes one stored
	// entry, and reading a member takes one more for every stepBytes. That is up to
	// 2 µs. Every replica applies a write's effects between two heartbeats.
	MaxHomeSteps = 100_000
	MaxReadSteps = 5_000_000
	stepBytes    = 4 << 10
	// maxScriptSteps replaces MaxHomeSteps in a program that has a script. No more than MaxWrites of those may be writes.
	maxScriptSteps = 1_000_000
	MaxWrites      = MaxHomeSteps
)

// A Brevity bounds a run that others are waiting behind: its steps, and each of its words, a value
// that it meets, its writes and its reply. The zero value is no bound.
type Brevity struct{ Steps, Bytes int }

// A step takes about 100 ns, and at most 2 µs.
var (
	// Brief is for a run in a queue that all users share.
	Brief = Brevity{128, BriefBytes}
	// Ample is for one that takes turns with other connections'.
	Ample = Brevity{1024, 4 * BriefBytes}
)

// BriefBytes is the size that Brief allows.
const BriefBytes = 128 << 10

// Bounds reports whether it is a bound at all.
func (b Brevity) Bounds() bool { return b != Brevity{} }

// CheckSizes returns an error if a command has a word too long to be a key or a value.
func CheckSizes(keys, args [][]byte) error {
	switch {
	case slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > MaxKeyBytes }):
		return ErrKeyTooLong
	case slices.ContainsFunc(args, func(word []byte) bool { return len(word) > layout.MaxValueBytes }):
		return ErrValueTooLong
	}
	return nil
}

// Exceed is Refuse for a limit that is lower in a brief run.
func (tx *Tx) Exceed(err error) {
	tx.Report.Expensive = tx.Report.Expensive || tx.Env.Brevity.Bounds() && tx.Refusal == nil
	tx.Refuse(err)
}

// Touch charges a brief run for the size of something that it may copy or search.
func (tx *Tx) Touch(b []byte) {
	if len(b) > tx.Env.Brevity.Bytes && tx.Env.Brevity.Bounds() {
		tx.Exceed(ErrTooManySteps)
	}
}

// Step charges one step of work, and reports whether the program may go on.
func (tx *Tx) Step() bool {
	if tx.StepsLeft--; tx.StepsLeft < 0 {
		tx.Exceed(ErrTooManySteps)
	} else if tx.Env.Late != nil {
		tx.checkTime()
	}
	return tx.Refusal == nil
}

// WriteStep is Step for one that writes.
func (tx *Tx) WriteStep() bool {
	if tx.writes++; tx.writes > MaxWrites {
		tx.Exceed(ErrTooManySteps)
	}
	return tx.Step()
}

// StepsPerReading share one reading of the clock.
const StepsPerReading = 1024

func (tx *Tx) checkTime() {
	if tx.untimed++; tx.untimed%StepsPerReading == 0 && tx.Refusal == nil && tx.Env.Late() {
		tx.Report.Expensive = true
		tx.Refuse(ErrTooManySteps)
	}
}
