package engine

import (
	"cmp"
	"math"

	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Savepoint is a moment of a transaction that it can return to.
type Savepoint struct {
	mark             store.Savepoint
	expired, removed int
	events, writes   int
	freed            bool
	keys             keycount.Count
	fence            uint64
}

// Savepoint returns the present one.
func (tx *Tx) Savepoint() Savepoint {
	s := Savepoint{expired: len(tx.Expired), removed: len(tx.removed), events: len(tx.Emitted), writes: tx.writes, freed: tx.Freed, keys: tx.Report.Keys, fence: tx.Report.Fence}
	if tx.Writable {
		s.mark = tx.Store.Savepoint()
	}
	return s
}

// Rollback undoes what was written since s. Overdue keys stay deleted: an error may
// reveal that they are gone, and a replica with a slower clock must not show them again.
func (tx *Tx) Rollback(s Savepoint) {
	expired := tx.Expired[s.expired:]
	tx.Expired, tx.removed, tx.Freed = tx.Expired[:s.expired], tx.removed[:s.removed], s.freed
	if tx.Writable {
		tx.Store.Rollback(s.mark)
		tx.writes = s.writes
		tx.Report.Keys, tx.Report.Fence, tx.Emitted = s.keys, s.fence, tx.Emitted[:s.events]
	}
	tx.DeleteOverdue(expired, math.MaxInt)
}

// DeleteOverdue deletes those of some keys that are overdue, whatever limit the program has passed,
// until the program has deleted so many.
func (tx *Tx) DeleteOverdue(keys [][]byte, most int) {
	if tx.Report.Expensive || tx.Report.Unaffordable { // all is void
		return
	}
	refusal, stepsLeft, writes, freed := tx.Refusal, tx.StepsLeft, tx.writes, tx.Freed
	tx.Refusal, tx.StepsLeft, tx.writes = nil, math.MaxInt, math.MinInt
	for i := 0; i < len(keys) && len(tx.Expired) < most; i++ {
		tx.VersionOf(keys[i])
	}
	tx.Refusal, tx.StepsLeft, tx.writes, tx.Freed = cmp.Or(refusal, tx.Refusal), stepsLeft, writes, freed
}

// Void reports that the run counts for nothing, whatever it goes on to do.
func (tx *Tx) Void() bool {
	return tx.Report.Expensive || tx.Report.Unaffordable || tx.Store.Err() != nil
}

// Undo returns to a savepoint as if nothing had failed.
func (tx *Tx) Undo(s Savepoint) {
	tx.Refusal = nil
	tx.Rollback(s)
}
