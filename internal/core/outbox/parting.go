package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A new member's log begins after its copy of the data, and the one that it replaces takes the earlier entries with it.
// So a cell's leader lets that one go only once the feeds have their changes. It does not wait for feeds that stand
// still, as the move may be what they need.

// A parting is the wait for one change of members.
type parting struct {
	step uint64
	// last has each lane's last change that the new member's log may lack.
	last lane.Vector
	// The stored progress has been at a cursor since some time.
	cursor  event.Cursor
	movedAt time.Duration
}

// HoldsUp reports whether the feeds are still getting changes from before the first call with this step.
func (r *Relay) HoldsUp(step uint64) bool {
	p, now := &r.parting, r.env.Now()
	if !r.known || !r.hasFeeds() {
		return false
	} else if p.step != step {
		*p = parting{step: step, last: r.changed, cursor: r.progress.Cursor, movedAt: r.behindSince}
		p.last.Merge(&r.unheard)
	} else if p.cursor != r.progress.Cursor {
		p.cursor, p.movedAt = r.progress.Cursor, now
	}
	start := r.Start()
	return !start.Covers(p.last) && now-p.movedAt < gapTime
}
