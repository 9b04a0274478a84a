package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// tokenTimeout is how long a bounded read waits to learn whether its token is
// ahead of the cluster's data. It allows for a beacon from the farthest region.
const tokenTimeout = 500 * time.Millisecond

// errTokenAhead answers a session that has seen entries which no region has. That
// takes a restored backup, or a loss of data that no promise covers.
const errTokenAhead = "BADTOKEN the session token is ahead of the cluster's data: what it saw has been lost, or rolled back"

// caughtUp reports whether the local copy of a lane has all that was final, in any
// region, when a ticket arrived. That includes all that its caller can have seen.
func (l *leader) caughtUp(t *ticket, id lane.ID) bool {
	return l.replicator.FreshUntil(id) > t.arrived+lane.Staleness
}

// viewFor returns the view under which a ticket may be read, or nil.
//
// A caller from another region has been answered from copies that may be ahead of
// this one, and nothing says how far. So it is shown only lanes that have caught up.
func (l *leader) viewFor(t *ticket) *view {
	v := l.view.Load()
	if v == nil || !t.Incidental {
		return v
	}
	v = new(*v)
	for id := range l.lanes.Logs {
		if !l.caughtUp(t, lane.ID(id)) {
			v.until[id] = 0
		}
	}
	return v
}

// refuseIfAhead ends a ticket whose session is ahead of a lane that has caught up.
func (l *leader) refuseIfAhead(t *ticket) (refused bool) {
	for id := range l.lanes.Logs {
		if t.After[id] > l.lanes.Logs[id].Applied && l.caughtUp(t, lane.ID(id)) {
			l.finish(t, call.Result{Reply: resp.AppendError(t.Reply[:0], errTokenAhead)})
			return true
		}
	}
	return false
}

// waiveToken frees a bounded read from its session, which it need not reflect, and
// reports whether it did. Only a token that names entries which this cell has yet to
// hear of is held on to, for refuseIfAhead. A true one seldom outruns that news.
func (l *leader) waiveToken(t *ticket) bool {
	if t.Kind != call.BoundedRead || t.After == (lane.Vector{}) {
		return false
	}
	if heard := l.replicator.HeardOf(); !heard.Covers(&t.After) && l.env.Now()-t.arrived < tokenTimeout {
		return false
	}
	t.After = lane.Vector{}
	return true
}
