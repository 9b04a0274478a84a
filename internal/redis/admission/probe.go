package admission

import "time"

const (
	probeInterval = 10 * time.Second
	// drainTime bounds the wait for a partition to drain, as a bulk load may be filling the same partition.
	drainTime = 400 * time.Millisecond
	// maxBaseDelay keeps a partition that floods the window well short of what others may queue for.
	maxBaseDelay = queueTime / 2
)

// A probe finds out how much of the answers' delay is not the queue of a partition that floods the window. Slow
// disks or machines would otherwise keep that from earning its seats, however much capacity there is.
//
// As in BBR, the partition is held back until its calls have drained, and the next one is timed.
type probe struct {
	baseDelay time.Duration
	draining  *int32 // the partition's seats, or nil
	// slackAt keeps a partition that is known to send too much from filling the emptied window at once.
	slackAt time.Duration
	// One is due whenever the window is full anew, and now and then while it stays so.
	dueAt, fullUntil time.Duration
}

// holds reports whether a partition is to get no seat. It begins to, if that has no room anyway and a probe is due.
func (p *probe) holds(seats *int32, hasRoom bool, now time.Duration) bool {
	if hasRoom {
		return p.draining == seats && now < p.dueAt-probeInterval+drainTime
	}
	if now >= min(p.dueAt, p.fullUntil) {
		if now < p.fullUntil {
			p.slackAt = now + time.Second
		}
		p.draining, p.dueAt = seats, now+probeInterval
	}
	p.fullUntil = now + time.Second
	return true
}

// times reports whether a partition's call is the first since it has drained.
func (p *probe) times(seats *int32) bool {
	if p.draining != seats {
		return false
	}
	p.draining = nil
	return true
}

// note takes an answer's delay beyond its round trip.
func (p *probe) note(delay time.Duration, timed bool) {
	if delay = min(max(delay, 0), maxBaseDelay); timed {
		p.baseDelay = delay
	} else if delay+tickTime < p.baseDelay {
		p.baseDelay += (delay - p.baseDelay) / recentAnswers
	}
}
