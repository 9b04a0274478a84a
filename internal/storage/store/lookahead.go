package store

import (
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// lookaheadTransactions of effects are loaded together, up to lookaheadNames.
	lookaheadTransactions = 32
	lookaheadNames        = 128
	// lookaheadBytes of a record are loaded ahead. The processor sees to the rest.
	lookaheadBytes = 256
)

// A Lookahead brings the memory behind many lookups into the processor's cache.
//
// One lookup follows four pointers, each to memory that is likely to be cold: the
// slot, its index, its list of chunks, the record. A lookahead takes one step for
// all its names before the next, so their waits overlap. It changes nothing, and
// passes over a slot that is in use. The zero value is ready for use.
type Lookahead struct {
	Batch prefetch.Batch // for the next step
	names []upcoming
}

type upcoming struct {
	slot *slot
	hash entry
}

// Load starts loading what the keys lead to, and forgets them.
func (l *Lookahead) Load() {
	l.step(func(c *cache, n *upcoming) bool {
		prefetch.Value(&l.Batch, &c.entries[c.home(n.hash)])
		return true
	})
	l.step(func(c *cache, n *upcoming) bool {
		if n.hash = c.first(n.hash); n.hash != 0 {
			prefetch.Value(&l.Batch, &c.chunks[n.hash.chunk()])
		}
		return n.hash != 0
	})
	l.step(func(c *cache, n *upcoming) bool {
		if id := n.hash.chunk(); int(id) < len(c.chunks) && n.hash.offset() < len(c.chunks[id]) {
			r := c.at(n.hash)
			l.Batch.Bytes(r[:min(len(r), lookaheadBytes)])
		}
		return false
	})
	l.Batch.Load()
}

// step visits each name under its slot's lock, and keeps those that lead on.
func (l *Lookahead) step(visit func(*cache, *upcoming) bool) {
	l.Batch.Load()
	kept := l.names[:0]
	for i := range l.names {
		n := &l.names[i]
		if s := n.slot; s.mu.TryLock() {
			if s.cache.used > 0 && visit(&s.cache, n) {
				kept = append(kept, *n)
			}
			s.mu.Unlock()
		}
	}
	l.names = kept
}

// lookAhead does the same for the first transactions of well-formed effects, which
// are about to be applied. It returns the size of those that it covered.
func (sh *Bank) lookAhead(effects []byte, warm bool) (covered int) {
	var slots [lookaheadTransactions]*slot
	n, rest, batch := 0, effects, &sh.lookahead.Batch
	for ; n < len(slots) && len(rest) > 0; n++ {
		number, body, after, _ := cutTransaction(rest)
		slots[n], rest = sh.slot(number), after
		prefetch.Value(batch, slots[n].front())
		for _, r := range records(body, 0) {
			if !warm || len(sh.lookahead.names) == lookaheadNames {
				break
			}
			name := r.name()
			sh.lookahead.names = append(sh.lookahead.names, upcoming{slots[n], hashName(Space(name[0]), name[1:])})
		}
	}
	batch.Load()
	for _, s := range slots[:n] {
		if s.mu.TryLock() {
			tail := s.active.tail
			s.mu.Unlock()
			batch.Bytes(tail[len(tail):min(cap(tail), len(tail)+lookaheadBytes)])
		}
	}
	sh.lookahead.Load()
	return len(effects) - len(rest)
}
