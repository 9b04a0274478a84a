package cell

import (
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
)

// After an order, or faults beyond the fault model, a replica may have confirmed entries that the rest of the
// cluster has gone on without. It may be their last holder. So it sets its data aside before anything
// replaces that, and if it meets a rival history in another region, it stops with its data as it is.

// setAside keeps the replica's data and its lanes' entries, ahead of the checkpoint that gives them up, unless
// other lanes have all that may have been confirmed.
func (c *Cell) setAside(successor *lane.State) {
	if successor.MayHaveGivenUp(c.lanes) {
		c.logger.Warn("setting aside data that the cluster has gone on without")
		c.saving.quarantines = append(c.saving.quarantines, c.store().Quarantine(c.encodeCheckpoint(c.lanes)))
		c.saving.due = true
	}
}

func (m machine) SetAside() { m.setAside(lane.NewState(m.self.Region, len(m.cluster.Regions))) }

// maySave reports that no checkpoint is being written, and that there is room for what must precede the next.
func (c *Cell) maySave(now time.Duration) bool {
	return !c.saving.busy && (len(c.saving.quarantines) == 0 || c.receiver.ReserveRoomToSetAside(now))
}

// noteConflict reports whether an error is one, and has the replica stop before it next acts.
func (c *Cell) noteConflict(err error) bool {
	found := errors.Is(err, lane.ErrDiverged)
	if found && c.conflict == nil {
		c.conflict = err
		c.view.Store(nil)
		c.logger.Error("stopping the replica, which leaves its data as it is", "error", err)
	}
	return found
}

func (c *Cell) stopOnConflict() {
	if c.conflict != nil {
		c.group.Halt()
	}
}
