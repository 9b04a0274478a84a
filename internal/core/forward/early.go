package forward

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
)

// After a handover, a channel may lead to a tenure of this cell's whose opening has yet to be applied. It takes the
// writes that the entries before that opening have no bearing on. If another opening is applied first, or in its
// place, none of them has run. Package lab/model/inheriting has the rules.

// early is what such a channel waits for.
type early struct {
	opening lane.Point
	after   func(hash uint64, slot topology.Slot) lane.Position
}

// OpenEarly is Opened for an entry that follows the very last of the present tenure. A write waits until the lane is applied
// up to the position that after gives. It reports false if requests to the present tenure have yet to end.
func (f *Forwarder) OpenEarly(id lane.ID, opening lane.Point, after func(hash uint64, slot topology.Slot) lane.Position) bool {
	if old := f.channels[id]; old.sent.Len() > 0 || old.early != nil {
		return false
	}
	f.openChannel(id, opening.Position)
	f.channels[id].early = &early{opening, after}
	return true
}

// admitsEarly leaves out a session that has seen the opening elsewhere, which this cell could not yet judge.
func (f *Forwarder) admitsEarly(ch *channel, r *Request) bool {
	e, id, mode := ch.early, ch.lane, r.Program.Mode
	return e != nil && r.Kind == call.Write && mode != command.Relay && mode != command.Split &&
		e.after(r.Hash, r.Slot) <= f.applied[id] && max(r.After[id], r.Session.Positions[id]) < e.opening.Position
}
