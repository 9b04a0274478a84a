package sequencer

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A few bytes of request may make a draft of megabytes, which then waits for room in the lane. So large
// drafts are charged to the budget. One that finds no room is thrown away as soon as it is made,
// and its task waits in line to make it again. There is always room for one, so that small requests
// carry on whatever other clients do.

// keptBytes is how much a sequencer has in large drafts before it keeps no more.
const keptBytes = 16 << 20

// A keeper counts a sequencer's large drafts. They are made on other goroutines.
type keeper struct {
	mu      sync.Mutex
	bytes   int
	account budget.Account
	closed  bool
}

// keep charges for a draft that has just been made, and reports whether there is room for it.
func (k *keeper) keep(b *budget.Budget, d *draft) bool {
	_, bytes := d.writes.Size()
	if bytes += len(d.reply) + len(d.events); bytes < lane.LargeBytes {
		return true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if d.dropped || k.closed || !k.admits(b) {
		return false
	}
	k.bytes, d.charged = k.bytes+bytes, bytes
	k.account.Settle(b, k.bytes)
	return true
}

// release lets go of a draft, which may still be in the making.
func (k *keeper) release(b *budget.Budget, d *draft) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if d.dropped = true; !k.closed {
		k.bytes -= d.charged
		k.account.Settle(b, k.bytes)
	}
}

func (k *keeper) hasRoom(b *budget.Budget) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.admits(b)
}

func (k *keeper) admits(b *budget.Budget) bool {
	return k.bytes == 0 || k.bytes < keptBytes && !b.Exhausted()
}

// callForDraft wakes the task that has waited longest to make its draft again, if that might be kept.
func (s *Sequencer) callForDraft() {
	if p := &s.parked; p.memory.Awaited() && s.keeper.hasRoom(s.Budget) {
		p.waiting.WakeFirst(&p.memory)
	}
}

// Close ends the sequencer. It gives this cell's parked calls back, and its drafts' memory.
func (s *Sequencer) Close() {
	s.DeclineLocal()
	k := &s.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	k.account.Settle(s.Budget, 0)
}
