package backup

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
)

// An archive takes a write without a date to have begun before the date of its segment. But while clocks disagree,
// the dates that a follower is given may be seconds old. So a segment waits for one from after it read that write.

// leeway is how much earlier than that date a run may end, so that its shards need not reach the very same. An archive allows more.
const leeway = stream.Date(time.Second / 2)

// A calendar carries the cluster's dates forward on this machine's monotonic clock. It errs early.
type calendar struct {
	date stream.Date
	at   time.Time
}

func (c calendar) dateAt(t time.Time) stream.Date {
	if c.date == 0 {
		return 0
	}
	return c.date + stream.Date(t.Sub(c.at))
}

// observe takes a date that has passed, or zero. An old one gives way, as the two clocks' rates may differ.
func (c *calendar) observe(date stream.Date) {
	const drift = 32
	if now := time.Now(); date != 0 && date >= c.dateAt(now)-stream.Date(now.Sub(c.at)/drift) {
		*c = calendar{date, now}
	}
}

// A doubt is about a tail's writes that have no date.
type doubt struct {
	// The first of those that no stored date bounds was read since some time, and the last at readAt, along with a date.
	since, readAt time.Time
	date          stream.Date
	// open says that no segment has a date that bounds them. Until one has, they hide all moments up to the head's.
	open bool
	// clearFrom is the date from which they hide none.
	clearFrom stream.Date
}

func (d *doubt) raise(date stream.Date) {
	if d.readAt, d.date, d.open = time.Now(), date, true; d.since.IsZero() {
		d.since = d.readAt
	}
}

// boundedBy reports whether they all began before a date.
func (d *doubt) boundedBy(date stream.Date, c calendar) bool {
	return d.since.IsZero() || date > d.date && date >= c.dateAt(d.readAt)
}

// store precedes the storing of a head with some date, and perhaps of a segment.
func (d *doubt) store(date stream.Date, bounded, segment bool) {
	switch {
	case !bounded:
		d.clearFrom = date + 1
	case d.open:
		*d = doubt{open: !segment, clearFrom: date - leeway}
	}
}
