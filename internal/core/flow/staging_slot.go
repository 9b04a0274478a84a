package flow

import (
	"sync"
	"time"
)

// A StagingSlot is the room that a node has for one staged copy. Of the cells that claim it, the first has it.
type StagingSlot struct {
	mu     sync.Mutex
	claims claims
}

// Occupy makes or renews a claim, which lapses at some time.
func (b *StagingSlot) Occupy(c *Permit, until, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.claims.renew(c, until, now)
}

// Taken reports whether another claim than c has the bay.
func (b *StagingSlot) Taken(c *Permit, now time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	live := b.claims.live(now)
	return len(live) > 0 && live[0] != c.term
}
