package upkeep

import (
	"context"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// This file is all that upkeep knows of a store. A key is that of an entry in a history file.

// A Volume is a shard's folder.
type Volume interface {
	// Schedule returns the same one each time.
	Schedule() *Schedule
	// Live returns the bank that was live at the last commit.
	Live() Bank
	// Saved reports that all that was applied is on disk, as it is only when writes have paused.
	Saved() bool

	// SaveDamage has a restart remember what has been found, if no checkpoint has seen to that.
	SaveDamage() error

	// Bytes estimates the size of all its files, and reads nothing.
	Bytes() int64
	Tables() (Tables, error)
	// Merge rewrites all tables, in about so many pieces.
	Merge(ctx context.Context, pieces int64) error
	// MergeLayers rewrites little but the checkpoints that have piled up, and the level below them.
	MergeLayers(ctx context.Context) error
	// ScrubTables checks about so many bytes as are left, from a cursor of its own or from nil.
	// It returns the next cursor, or nil at the end. It may return one with damage too.
	ScrubTables(from []byte, left *int64) (next []byte, err error)

	// IndexOutcomes saves the indexes of some files of ONCE ids, if any are due.
	IndexOutcomes(ctx context.Context) error

	// Debt is incurred before the commit that has an erasure.
	Debt() *Debt
	// BeginPurge returns what a purge will pay, and the history files so far. No later file shares anything with those.
	BeginPurge() (erasures uint64, files []history.Extent)
	LargestOutcomeFile() (bytes int64)
	RedactOutcomes(ctx context.Context) error
	// PurgeSetAside is not done if the disk lacks room.
	PurgeSetAside(ctx context.Context, roomBytes func() int64) (done bool, err error)
	Purged(took time.Duration)

	// Commits save the scrub's cursor, so a node that is often restarted gets to the end too.
	Scrubbed() Cursor
	SetScrubbed(Cursor)
}

// Tables estimates what a volume has in Pebble.
type Tables struct {
	Bytes         int64
	UnmergedBytes int64 // the merge of any piece rewrites these too
	DeletedBytes  int64
	LayeredBytes  int64 // of checkpoints that have piled up, and may have overwritten each other
	// Probes counts the searches that lookups have made in those layers.
	Probes int64
}

// A Bank is one copy of a shard's data.
type Bank interface {
	Damage() error
	// Note records an error if it is damage, and returns it.
	Note(error) error
	// Flaws returns nil if the bank has damage that goes beyond those.
	Flaws() *Flaws
	// OnlySuspect reports that such damage was found before the last start, and none since. The disk
	// may have failed just for a while, so Acquit forgets it after a whole pass of the scrub.
	OnlySuspect() bool
	Acquit()

	Inventory() Inventory
	// HoldFiles returns all its history files, those of outcomes too. The caller releases them.
	HoldFiles() *history.Set
	// SomePointers visits so many of the pointers that it now has, from a cursor of its own or from nil.
	// It returns the next cursor, or nil at the end.
	SomePointers(from []byte, count int, visit func(key []byte, at history.Pointer, of history.Summary)) (next []byte, err error)
	// CountDeletes adds to the inventory's, or takes away.
	CountDeletes(change int64)
	// Seal keeps checkpoints from adding to some files. It returns those that the bank still has, as they now are, oldest first.
	// No new pointer will lead into them.
	Seal(files []history.Extent) []history.Extent
	// Partial reports that some files are in a bucket. Pin has some on the disk until unpin is called, which it must be even after an error.
	Partial() bool
	Pin(files []history.Extent, roomBytes func() int64) (unpin func(), err error)
	// BeginMoving fails with ErrReplaced if the bank is no longer live. A volume has one Mover at a time.
	BeginMoving() (Mover, error)
}

// ErrReplaced ends work on a bank that has been erased, or has given way to a copy.
var ErrReplaced = errors.New("the shard's data has been replaced")

// An Inventory describes the files that a bank's pointers lead to.
type Inventory struct {
	Files []history.Extent // oldest first
	Tail  history.Number   // the one that checkpoints append to, if any
	// Deletes have been saved since the files' garbage was last looked for.
	Deletes int64
	// FileBytes is the size at which the next is full.
	FileBytes int64
	// Content is the same for as long as it is the same bank, and has not been erased.
	Content [2]uint64
}

func (i Inventory) entries() (n int64) {
	for _, e := range i.Files {
		n += e.Entries
	}
	return n
}

// A Mover moves entries to new files, while checkpoints go on.
type Mover interface {
	// LookUp sets Was and Of for those of some keys, in order, that have a pointer. It calls breathe between them.
	LookUp(moves []*Move, breathe func()) error
	NewWriter() *history.Writer
	// Commit points the keys that have not changed meanwhile to their new entries. The new files are as old as
	// the first of those that they are from, and take their place if they are emptied.
	Commit(from []history.Extent, emptied bool, out *history.Writer, moves []Move) error
	End()
}

// A Move is an entry that has been copied.
type Move struct {
	Key     []byte
	Was, At history.Pointer
	Of      history.Summary
}
