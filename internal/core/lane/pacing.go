package lane

import "time"

// While a stand-in serves a cell's callers, its lanes are fetched only as fast as its node's processors allow.
// However busy those are, each gets three entries for every two that are written, and so catches up.

// allowance is what a lane may fetch by the second rule.
type allowance struct {
	end        Position // of the lane in any region, as last counted
	countedAt  time.Duration
	entryBytes int // the mean in the last batch fetched
	bytes      int
}

// paced returns how much of its share of a link a lane may fetch now, which may be nothing.
func (e *Replicator) paced(t *track, from *peer, shareBytes int, now time.Duration) int {
	a, end := &t.intake.allowance, e.HeardOf()[t.id]
	if now-a.countedAt > maxTransit {
		*a = allowance{end: end}
	}
	a.bytes += int(end-min(a.end, end)) * a.entryBytes * 3 / 2
	a.end, a.countedAt = end, now
	allowed := min(a.bytes, shareBytes)
	a.bytes = min(a.bytes-allowed, shareBytes)
	return allowed + e.env.Link(from.region).Pace.Take(shareBytes-allowed, now)
}
