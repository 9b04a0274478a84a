package cell

import (
	"errors"

	"github.com/homestead-db/homestead/internal/core/lane"
)

// After an order, or faults beyond the fault model, a replica may have final entries that the rest of the
// cluster has gone on without. It may be their last holder. So it sets its data aside before anything
// replaces that, and if it meets a rival history in another region, it stops with its data as it is.

// setAside keeps the replica's data, ahead of the checkpoint that gives it up, unless other lanes have all its final entries.
func (c *Cell) setAside(successor *lane.State) {
	if !successor.Includes(c.lanes) {
		c.logger.Warn("setting aside data that the cluster has gone on without")
		c.saving.keepsakes = append(c.saving.keepsakes, c.store().Keepsake(c.encodeCheckpoint(c.lanes)))
		c.saving.due = true
	}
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

func (c *Cell) conflictAdvice() string {
	return "an operator, as its " + c.conflict.Error() + " (stop every node, and put back the folders of one history; " +
		"or keep a copy of this region's folders, which have writes that the others lack, and start it on empty ones)"
}
