package host

import "sync"

// A barrier keeps the other parts from their turns while the host reaches into cells. Nobody waits at
// it: whoever cannot pass goes on with other work, and is woken.
type barrier struct {
	wake func(part int)

	mu     sync.Mutex
	closed bool
	inside int // parts that are amid a turn
	barred uint64
}

// enter reports whether a part may take a turn. If so, leave must follow.
func (b *barrier) enter(p *Part) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		b.barred |= 1 << p.number
		return false
	}
	b.inside++
	return true
}

func (b *barrier) leave() {
	b.mu.Lock()
	b.inside--
	awaited := b.closed && b.inside == 0
	b.mu.Unlock()
	if awaited {
		b.wake(0)
	}
}

// close lets no more turns begin, and reports whether all have ended.
func (b *barrier) close() (alone bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	return b.inside == 0
}

// open returns the parts that have been turned away, as bits.
func (b *barrier) open() (barred uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	barred, b.barred, b.closed = b.barred, 0, false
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
	if len(h.exclusive) == 0 || !h.barrier.close() {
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
	stirred |= h.barrier.open()
	for number := 1; stirred>>number != 0; number++ {
		if stirred>>number&1 != 0 {
			h.env.Wake(number)
		}
	}
}
