package cell

import (
	"cmp"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A replica whose store is damaged gives nothing up. Its log is sound, and applying reads
// nothing, so it goes on voting and acknowledging. Only the calls that meet the damage fail.
//
// If it leads, it hands over. It first tries to salvage its data (salvage.go). Failing that, a follower
// is rebuilt from its leader. If no member is sound, the cell loads another region's data.

// successorTimeout is how long a damaged leader waits to be relieved by a sound member.
const successorTimeout = 2 * time.Second

// damage is a replica's dealings with its own.
type damage struct {
	found   bool
	foundAt time.Duration // to need a copy; zero while none is needed
	lost    bool          // the replica began empty because of it, and has yet to be given a whole copy

	salvaging         bool
	askAt, suppliedAt time.Duration
	recalling         int // answers to other members
}

// unsound reports that another member would be a better leader, or a better source.
func (c *Cell) unsound() bool { return c.store().Damage() != nil || c.Bereft() }

// Bereft reports that the replica has lost its data, and has yet to find a copy. It then
// saves no checkpoint, which would say that it is merely empty.
func (c *Cell) Bereft() bool {
	return c.damage.lost && c.lanes.Applied() == lane.Vector{} && !c.lanes.Loading && !c.receiver.Rebuilding() && !c.group.Erased()
}

// readable reports whether a read of the store succeeded. The store has noted any damage.
func (c *Cell) readable(err error) bool {
	if !errors.Is(err, store.ErrDamaged) {
		c.must(err)
	}
	return err == nil
}

func (c *Cell) tickDamage(now time.Duration) {
	d, err := &c.damage, c.store().Damage()
	if d.lost && err == nil && (c.lanes.Applied() != lane.Vector{} && !c.lanes.Loading || c.group.Erased()) {
		d.lost, c.saving.due = false, true
		c.store().Found()
	}
	if err != nil && !d.found {
		d.askAt, d.suppliedAt = 0, now
		c.logger.Error("the replica's data is damaged, and will be mended from other nodes", "error", err)
	} else if err == nil && d.found {
		c.logger.Info("the replica's data is sound again")
	}
	if d.found = err != nil; !d.found || c.tickSalvage(now) && !c.receiver.Rebuilding() {
		d.foundAt = 0
		return
	}
	d.foundAt = cmp.Or(d.foundAt, now)
	if l := c.leader; l != nil && !c.lanes.Loading && !c.inDoubt() && now-max(d.foundAt, l.since) >= successorTimeout {
		l.load.Mend(now)
	}
}

// unrelieved reports that the replica still leads, though it has long been damaged, or has nothing left.
func (c *Cell) unrelieved() bool {
	return c.group.Leader() == c.self.ID && (c.Bereft() || c.damage.foundAt != 0 && c.env.Now()-c.damage.foundAt >= successorTimeout)
}
