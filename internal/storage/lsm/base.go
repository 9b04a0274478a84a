// Package lsm has the ordered map on disk that a shard's checkpoints write to. That is Pebble, with the
// checks for damage that it lacks, or for simulations a tree in memory.
//
// A map has two banks, which are erased separately. The keys of the first begin with a byte of 0 or 1,
// and those of the second with 2 or 3.
package lsm

import (
	"bytes"
	"context"

	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// An Engine opens the bases of a store's shards.
type Engine interface {
	// Open returns the base in a folder, which it makes if there never was one. It deletes
	// no data before vet has read the base, and accepted it.
	Open(dir string, vet func(Base) error) (Base, error)
	Close()
}

// A Base is the ordered map that a shard's checkpoints write to. All its methods are safe for concurrent use.
type Base interface {
	// Get calls found with the key's value, if it has one.
	Get(key []byte, found func(value []byte)) error
	// Pin returns the present content, which later writes leave alone.
	Pin() (Pinned, error)
	// Write makes durable, all or nothing, what fill puts in the batch. Any erasure comes first.
	Write(erase *Erasure, fill func(Batch) error) error
	// Size estimates the bytes in some banks' span, and reads nothing.
	Size(within Span) (int64, error)
	// Backlog describes the work that merges have before them. It leaves Bytes zero.
	Backlog() upkeep.Tables
	// Urgency says how far behind they are, from zero to one. It is cheap.
	Urgency() float64
	// Compact drops what has been deleted or replaced in a span.
	Compact(ctx context.Context, within Span) error
	// Scrub checks about so many bytes as are left, from a cursor of its own or from nil. It returns
	// the next cursor, or nil at the end. It may return one with damage too.
	Scrub(from []byte, left *int64) (next []byte, err error)
	// Has reports that a file which was named in an error is still part of it.
	Has(path string) bool
	// Unused names the tables in its folder that are no part of it. Readers may keep those that it has replaced.
	Unused() ([]string, error)
	// Link makes a folder that has the same content, and shares its files as far as it can.
	Link(dir string) error
	Close() error
}

// StampKey is a bank's last key. The live one has the stamp there, and the spare an empty value or none.
func StampKey(bank int) []byte {
	return [...][]byte{{1, 0xff}, {0xff}}[bank]
}

func bankOf(key []byte) int { return min(int(key[0])/2, 1) }

// SpanOfBanks returns all the keys of the banks from first to last.
func SpanOfBanks(first, last int) Span {
	return Span{[]byte{byte(2 * first)}, append(StampKey(last), 0)}
}

// An Erasure empties one bank, or both.
type Erasure struct {
	Span
	// Alone says that the other bank has no data in any table that it shares with this one.
	Alone bool
}

// A Span is the keys from start up to, but not including, end.
type Span struct{ Start, End []byte }

// Has reports whether a key is in the span.
func (s Span) Has(key []byte) bool {
	return bytes.Compare(key, s.Start) >= 0 && bytes.Compare(key, s.End) < 0
}

// Pinned is what a base had at one moment.
type Pinned interface {
	Iterate(within Span) (Iterator, error)
	Close() error
}

// An Iterator is the part of Pebble's that scans use. Close returns the first
// error that it met.
type Iterator interface {
	First() bool
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	// Hidden returns about how many deleted or replaced values it has passed over.
	Hidden() int
	Error() error
	Close() error
}

// A Batch takes keys in ascending order, and ranges in ascending order. No
// range overlaps another, and none deletes a key that follows it.
type Batch interface {
	Set(key, value []byte) error
	// Merge applies a delta to a key's value, which it does not read.
	Merge(key, delta []byte) error
	Delete(key []byte) error
	DeleteRange(start, end []byte) error
}

// A Damage is damage to a file of the base.
type Damage struct {
	error
	Bank int    // or EitherBank
	Path string // if it is known
}

// EitherBank stands for a bank that is not known, or for both.
const EitherBank = -1

func (d *Damage) Unwrap() error { return d.error }
