package command

import (
	"slices"
)

// Limits on one program. A program that passes one is refused whole.
const (
	// MaxKeyBytes bounds a key and a sorted set's member.
	MaxKeyBytes = 64 << 10
	// MaxValueBytes bounds a string, an element, a field and a field's value.
	MaxValueBytes = 8 << 20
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
	// maxScriptSteps replaces MaxHomeSteps in a program that has a script. No more than maxWrites of those may be writes.
	maxScriptSteps = 1_000_000
	maxWrites      = MaxHomeSteps
	// maxOperands bounds the keys of a union, intersection or difference, which are
	// all open at once.
	maxOperands = 65_536
)

// A Brevity bounds a run that others are waiting behind: its steps, and each of its words, a value
// that it meets, its writes and its reply. The zero value is no bound.
type Brevity struct{ steps, bytes int }

// A step takes about 100 ns, and at most 2 µs.
var (
	// Brief is for a run in a queue that all users share.
	Brief = Brevity{128, briefBytes}
	// Ample is for one that takes turns with other connections'.
	Ample = Brevity{1024, 4 * briefBytes}
)

const briefBytes = 128 << 10

func (b Brevity) bounds() bool { return b != Brevity{} }

// CheckSizes returns an error if a command has a word too long to be a key or a value.
func CheckSizes(keys, args [][]byte) error {
	switch {
	case slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > MaxKeyBytes }):
		return errKeyTooLong
	case slices.ContainsFunc(args, func(word []byte) bool { return len(word) > MaxValueBytes }):
		return errValueTooLong
	}
	return nil
}
