package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// tokenTimeout is how long a bounded read waits to learn whether its token is
// ahead of the cluster's data. It allows for a beacon from the farthest region, and
// the tick that ends the wait comes within half a second.
const tokenTimeout = 480 * time.Millisecond

// SetAncestry comes before the replica's data shows any tenure that the last one lacked.
func (f *Forwarder) SetAncestry(a *lane.Ancestry) { f.ancestry.Store(a) }

// Ancestry returns what sessions are held against. Any goroutine may call it.
func (f *Forwarder) Ancestry() *lane.Ancestry { return f.ancestry.Load() }

// CaughtUp reports whether a copy of a lane that is fresh until some time has all that was
// final, in any region, when the request arrived. That includes all that its caller can have seen.
func (r *Request) CaughtUp(freshUntil time.Duration) bool {
	return freshUntil > r.Arrived+timing.Staleness
}

// refuseIfAhead ends a request whose session is ahead of a lane that has caught up.
func (f *Forwarder) refuseIfAhead(r *Request) (refused bool) {
	for id := range f.channels {
		if r.After[id] > f.applied[id] && r.CaughtUp(f.leader.Lane(lane.ID(id)).FreshUntil) {
			r.Result = call.AheadOfData(r.Reply[:0])
			f.finish(r)
			return true
		}
	}
	return false
}

// waiveToken frees a bounded read from its session, which it need not reflect, and
// reports whether it did. Only a token that names entries which this cell has yet to
// hear of is held on to, for refuseIfAhead. A true one seldom outruns that news.
func (f *Forwarder) waiveToken(r *Request, now time.Duration) bool {
	if r.Kind != call.BoundedRead || r.After == (lane.Vector{}) {
		return false
	}
	if heard := f.leader.HeardOf(); !heard.Covers(&r.After) && now-r.Arrived < tokenTimeout {
		return false
	}
	r.After = lane.Vector{}
	return true
}
