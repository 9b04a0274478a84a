package lane

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// An order that gives up data may roll back what a session has seen. Its token cannot always show that, as it names only
// the shards that were used lately. But it says when the session began, and a cell knows when the last such order was
// carried out. It refuses every session that is older.
//
// That date is on every letter. No lane gets a new owner without word from a cell that knows it, and any
// cell proposes the date before the entries that come with it. So it is applied before the new history is.

// Rollback is the record that a recovery may have gone on without confirmed writes.
type Rollback struct{ At Date }

// Code implements wire.Value.
func (r *Rollback) Code(c *wire.Codec) { wire.Int(c, &r.At) }

// RolledBack returns the date of the last Rollback that has been applied.
func (s *State) RolledBack() Date { return s.rollback }

// A Branch tells a shard's history since its last Rollback from earlier ones, but for one chance in 65,535. Zero is unknown.
type Branch uint16

// Branch returns the one that has been applied.
func (a *Ancestry) Branch() Branch {
	if a.rollback == 0 {
		return 1
	}
	return Branch(2 + a.rollback%(math.MaxUint16-1))
}

// dateRollback is for a recovery that is about to adopt the best logs. It reports false while it needs the date, and cannot tell.
func (e *Replicator) dateRollback() bool {
	if _, exposed := e.missingFolders(); exposed || e.orders.past == MayHaveServed {
		now, known := e.env.Date()
		if !known {
			return false
		}
		e.rollback = max(e.rollback, now)
	}
	e.recordRollback()
	return true
}

// hearRollback leaves the log of a cell that only waits blank.
func (e *Replicator) hearRollback(at Date) {
	if e.rollback = max(e.rollback, at); !e.InDoubt() {
		e.recordRollback()
	}
}

func (e *Replicator) recordRollback() {
	if e.rollback > max(e.state.rollback, e.proposedRollback) {
		e.proposedRollback = e.rollback
		e.env.Propose(&Rollback{e.rollback})
	}
}
