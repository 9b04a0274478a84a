package pubsub

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// shedInterval bounds how often all subscribers are looked at.
const shedInterval = 10 * time.Millisecond

// A roll has all of a hub's subscribers.
type roll struct {
	mu     sync.Mutex
	all    map[*Subscriber]struct{}
	shedAt time.Duration
}

func (r *roll) add(s *Subscriber) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil {
		r.all = map[*Subscriber]struct{}{}
	}
	r.all[s] = struct{}{}
}

func (r *roll) remove(s *Subscriber) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.all, s)
}

// A laggard is a subscriber whose client has yet to take some bytes.
type laggard struct {
	*Subscriber
	bytes int64
	since time.Duration
}

// laggards returns none if it has lately been called.
func (r *roll) laggards() (found []laggard) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if poll.Now()-r.shedAt < shedInterval {
		return nil
	}
	for s := range r.all {
		if bytes, since := s.sink.Behind(); bytes > 0 {
			found = append(found, laggard{s, bytes, since})
		}
	}
	r.shedAt = poll.Now()
	return found
}

// Shed closes the subscribers that have been behind for longest, until no more than so many bytes wait for the rest. Size
// would not tell them from the others, as a client that keeps up may get a burst of more than a stalled one holds.
func (h *Hub) Shed(keptBytes int64) {
	laggards := h.roll.laggards()
	slices.SortFunc(laggards, func(a, b laggard) int { return cmp.Compare(b.since, a.since) })
	for _, l := range laggards {
		if keptBytes -= l.bytes; keptBytes < 0 {
			l.lose()
			l.sink.Abort()
		}
	}
}
