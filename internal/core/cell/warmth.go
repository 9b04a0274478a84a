package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// warmth is a replica's care of its cache.
//
// A leader with a cold one reads the disk for every call, and takes seconds to catch up with
// its load. So every replica keeps its hot records in memory as it checkpoints them. It has
// to read them only after a start, or if it lacked room when it was last a follower.
type warmth struct {
	bank    *store.Bank // that was last preloaded
	leading bool        // or about to be
	due     bool
	loading bool
	// A refill brings back what a passing shortage of memory has cost. The replica counts as warm meanwhile.
	refilling bool
	refillAt  time.Duration
}

func (c *Cell) tickWarmth() {
	w, bank, self := &c.warmth, c.store(), c.self.ID
	if c.group.Leader() == 0 || c.receiver.Rebuilding() {
		return
	}
	leading := c.group.Leader() == self || c.group.Preferred() == self
	w.due, w.bank, w.leading = w.due || bank != w.bank || leading && !w.leading, bank, leading
	if w.due && !w.loading && !c.group.Replaying() { // which comes first, and has use for every core
		w.due, w.loading = false, true
		c.env.Background(func() { _ = bank.Preload() }, func() { w.loading = false }) // the store notes any damage
	}
	if !c.warming() && !w.refilling && bank.WorthPreloading() && c.env.Now() >= w.refillAt {
		w.refilling = true
		c.env.Background(func() { _ = bank.Preload() }, func() {
			w.refilling, w.refillAt = false, c.env.Now()+c.limits.CheckpointInterval
		})
	}
}

func (c *Cell) warming() bool { return c.warmth.due || c.warmth.loading }

func (m machine) Warming() bool { return m.warming() }

// Forget is the store's, for a simulation. It also has the rest saved, so that it can go next time.
func (c *Cell) Forget(slot topology.Slot, doomed func() bool) {
	c.store().Forget(slot, doomed)
	c.saving.due = true
}
