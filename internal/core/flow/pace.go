package flow

import (
	"sync"
	"time"
)

const (
	paceRound = 100 * time.Millisecond
	// paceWait is how long an event may wait for the node's processor, on average, before fetches slow down.
	// One that has no callers to keep waiting only takes care of its leases, up to unattendedWait.
	paceWait, unattendedWait = 2 * time.Millisecond, 8 * time.Millisecond
	// These are bytes in a round.
	leastPace, initialPace = 32 << 10, 128 << 10
)

// A Pace limits how fast a node fetches the entries that its lanes have missed, to what its processors
// have to spare. On a fast link they would otherwise take all of those, and its callers would be refused.
type Pace struct {
	mu               sync.Mutex // as a node's cells run side by side
	bytes, left      int        // in this round
	roundEnd, usedAt time.Duration
}

// Tick begins a round, if one is due. It is told how long events have lately waited for the processor, and
// whether the node is unattended: it has no callers, and its machine has processors to spare.
func (p *Pace) Tick(wait time.Duration, unattended bool, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case now < p.roundEnd:
		return
	case now-p.usedAt > basePeriod:
		p.bytes = initialPace
	case wait > unattendedWait, wait > paceWait && !unattended:
		p.bytes /= 2
	case p.left >= minBytes:
	case wait > paceWait: // gently, as the machine's load is known only a second later
		p.bytes += p.bytes / 12
	default:
		p.bytes += p.bytes / 4
	}
	p.bytes = max(p.bytes, leastPace)
	p.left, p.roundEnd = p.bytes, now+paceRound
}

// Take returns how many bytes may be fetched now, up to a limit.
func (p *Pace) Take(most int, now time.Duration) (bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.usedAt = now; p.left >= minBytes {
		bytes = min(most, p.left)
	}
	p.left -= bytes
	return bytes
}
