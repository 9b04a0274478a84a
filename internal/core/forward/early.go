package forward

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/command"
)

// A channel may lead to a tenure of this cell's whose opening has yet to be applied. The entries before
// that opening may still change some slots, so it takes only writes to the others. If another entry
// is applied in the opening's place, none of them has run.

// early is what such a channel waits for.
type early struct {
	opening lane.Point
	written map[topology.Slot]bool
	former  lane.Position // the tenure before
}

// OpenEarly is Opened for an entry that is still to be applied, behind entries of the present tenure that write to
// some slots. It reports false if requests to that tenure have yet to end.
func (f *Forwarder) OpenEarly(id lane.ID, opening lane.Point, written map[topology.Slot]bool) bool {
	old := f.channels[id]
	if old.sent.Len() > 0 || old.early != nil {
		return false
	}
	f.openChannel(id, opening.Position)
	f.channels[id].early = &early{opening, written, old.tenure}
	return true
}

// admits leaves out a session that has seen the opening elsewhere, which this cell could not yet judge.
func (e *early) admits(id lane.ID, r *Request) bool {
	return e != nil && r.Kind == call.Write && r.Program.Mode != command.Relay && !e.written[r.Slot] &&
		max(r.After[id], r.Session.Positions[id]) < e.opening.Position
}

// reopen takes back all that a lane's channel has sent, and replaces it.
func (f *Forwarder) reopen(id lane.ID, tenure lane.Position) {
	if f.channels[id].early != nil {
		f.logger.Debug("taking back the writes behind an opening that was replaced")
	}
	f.recallIf(f.channels[id], func(*Request) bool { return true })
	f.openChannel(id, tenure)
}
