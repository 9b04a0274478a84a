package host

import (
	"sync"
	"time"
)

// barrierPatience is how long parts are at first kept from their turns for another's to end.
const barrierPatience = 5 * time.Millisecond

// A barrier keeps the other parts from their turns while the host reaches into cells. Nobody waits at
// it: whoever cannot pass goes on with other work, and is woken.
//
// One long turn must not cost all parts their leases. So if the host cannot soon be alone, turns go on until
// those that it was waiting for have ended, and it then tries again, for twice as long. If it misses
// its chance through a long turn of its own, they go on until it is back.
type barrier struct {
	env Env

	mu           sync.Mutex
	wanted, held bool
	patience     time.Duration
	closedUntil  time.Duration
	// These are parts, as bits: those amid a turn, those that have been since the barrier closed, and those turned away.
	inside, awaited, barred uint64
}

// enter reports whether a part may take a turn. If so, leave must follow.
func (b *barrier) enter(p *Part) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held || b.wanted && b.env.Now() < b.closedUntil {
		b.barred |= 1 << p.number
		return false
	}
	b.inside |= 1 << p.number
	return true
}

func (b *barrier) leave(p *Part) {
	b.mu.Lock()
	b.inside &^= 1 << p.number
	if b.awaited == 1<<p.number {
		b.close()
	}
	b.awaited &= b.inside
	vacated := b.wanted && b.inside == 0
	b.mu.Unlock()
	if vacated {
		b.env.Wake(0)
	}
}

func (b *barrier) close() {
	now := b.env.Now()
	if !b.wanted {
		b.patience = barrierPatience
	} else if now >= b.closedUntil { // or long turns could overlap for ever
		b.patience *= 2
	}
	b.wanted, b.awaited, b.closedUntil = true, b.inside, now+b.patience
}

// hold reports whether the host is now alone, until release. If not, it is woken when it could be.
func (b *barrier) hold() (alone bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held = b.inside == 0; !b.held && b.awaited == 0 {
		b.close()
	}
	return b.held
}

// release returns the parts that have been turned away.
func (b *barrier) release() (barred uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	barred, b.barred, b.wanted, b.held = b.barred, 0, false, false
	return barred
}

// exclusively does work that reaches into cells, as soon as no other part is amid a turn.
func (h *Host) exclusively(work func()) {
	if h.alone {
		work()
		return
	}
	h.exclusive = append(h.exclusive, work)
	h.runExclusive()
}

func (h *Host) runExclusive() {
	if len(h.exclusive) == 0 || !h.barrier.hold() {
		return
	}
	h.alone = true
	h.watchClock()
	for _, work := range h.exclusive {
		work()
	}
	h.alone, h.exclusive = false, nil
	var stirred uint64
	for number := range h.parts {
		if len(h.parts[number].runnable) > 0 {
			stirred |= 1 << number
		}
	}
	stirred |= h.barrier.release()
	for number := 1; stirred>>number != 0; number++ {
		if stirred>>number&1 != 0 {
			h.env.Wake(number)
		}
	}
}
