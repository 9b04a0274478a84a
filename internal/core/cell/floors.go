package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// floors are the final positions of a lane that callers in this region have been answered from.
// No read is served from less. Each is higher and older than the next.
type floors []floor

type floor struct {
	position lane.Position
	raisedAt time.Duration
}

func (fs *floors) raise(to lane.Position, now time.Duration) {
	if !slices.ContainsFunc(*fs, func(f floor) bool { return f.position == to }) {
		*fs = append(slices.DeleteFunc(*fs, func(f floor) bool { return f.position < to }), floor{to, now})
	}
}

// reach removes the floors that a copy of the lane has reached, and reports whether none is left. One
// that is fresh as of a later time has, however short it is: the rest was lost with two regions' data.
func (fs *floors) reach(applied lane.Position, freshUntil time.Duration) bool {
	*fs = slices.DeleteFunc(*fs, func(f floor) bool { return applied >= f.position || freshUntil > f.raisedAt+timing.Staleness })
	return len(*fs) == 0
}
