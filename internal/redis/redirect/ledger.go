// Package redirect keeps a redirected request's place among the requests that did not await it.
//
// A client may send more while MOVED is on its way. So its requests for one slot can be in three places, and must run
// in this order: the redirected one at the new primary, those that followed it to the old primary, and those that
// follow it to the new. The old primary's ledger decides between them. A request that takes too long to arrive loses
// its place to any that are waiting, and is then refused.
//
// The new primary gets a copy of the entry before the client gets MOVED, and so knows to ask for the ledger. All nodes
// get one before the old primary lets a request pass it, so that the refusal outlasts that node.
package redirect

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Memory is how long a redirect is remembered, if its client never sends it again.
const Memory = 10 * time.Second

// One that has been passed must be refused however long its client stands still. So it is remembered for
// passedMemory, unless the ledger has more than fewEntries.
const (
	passedMemory = time.Hour
	fewEntries   = 1024
)

// A Ledger has a node's redirects, and copies of some of other nodes'. Any goroutine may use it.
type Ledger struct {
	// Patience is how long a request keeps its place while others wait for it.
	Patience time.Duration

	mu       sync.Mutex
	entries  map[uint64]*entry
	latestAt time.Duration
	// copies counts those that are not Answered.
	copies [topology.Slots]atomic.Int32
}

type entry struct {
	topology.Redirect
	at time.Duration
	// A copy stays for a while once it is Answered, so that an older report does not bring it back.
	isCopy bool
}

// Digest returns that of a request's words.
func Digest(words [][]byte) uint64 {
	digest := xxhash.New()
	for _, word := range words {
		_, _ = digest.Write(binary.AppendUvarint(nil, uint64(len(word))))
		_, _ = digest.Write(word)
	}
	return digest.Sum64()
}

// Add precedes a request's MOVED.
func (l *Ledger) Add(slot topology.Slot, words [][]byte, now time.Duration) topology.Redirect {
	r := topology.Redirect{ID: rand.Uint64() | 1, Slot: slot, Digest: Digest(words)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.insert(&entry{Redirect: r, at: now})
	l.latestAt = now
	return r
}

func (l *Ledger) insert(e *entry) {
	if l.expire(e.at); l.entries == nil {
		l.entries = make(map[uint64]*entry)
	}
	l.entries[e.ID] = e
}

// Note takes a copy of another node's redirect, which is Away or Passed.
func (l *Ledger) Note(r topology.Redirect, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch e := l.entries[r.ID]; {
	case int(r.Slot) >= topology.Slots || r.State == topology.Answered:
	case e == nil:
		l.insert(&entry{r, now, true})
		l.copies[r.Slot].Add(1)
	case e.isCopy && e.State == topology.Away:
		e.State = r.State
	}
}

// HasCopy reports whether another node's redirect for a slot may be unanswered. It takes no lock.
func (l *Ledger) HasCopy(slot topology.Slot) bool { return l.copies[slot].Load() > 0 }

// Expects reports whether such a redirect may still keep its place.
func (l *Ledger) Expects(slot topology.Slot) bool {
	return l.findCopy(slot, KeepsPlace) != 0
}

// FindPassed returns the id of such a redirect that has been passed, and that a request is taken for, or else zero.
func (l *Ledger) FindPassed(slot topology.Slot, words [][]byte) (id uint64) {
	return l.findCopy(slot, func(r topology.Redirect) bool { return r.State == topology.Passed && r.Digest == Digest(words) })
}

func (l *Ledger) findCopy(slot topology.Slot, fits func(topology.Redirect) bool) uint64 {
	if !l.HasCopy(slot) {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, e := range l.entries {
		if e.isCopy && e.Slot == slot && fits(e.Redirect) {
			return id
		}
	}
	return 0
}

// Expire forgets the entries whose time is up. Copies need that about once a second.
func (l *Ledger) Expire(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
}

func (l *Ledger) expire(now time.Duration) {
	maps.DeleteFunc(l.entries, func(_ uint64, e *entry) (over bool) {
		if over = l.expired(e, now); over && e.isCopy {
			l.answerCopy(e, now)
		}
		return over
	})
}

func (l *Ledger) answerCopy(e *entry, now time.Duration) {
	if e.State != topology.Answered {
		e.State, e.at = topology.Answered, now
		l.copies[e.Slot].Add(-1)
	}
}

func (l *Ledger) expired(e *entry, now time.Duration) bool {
	if e.State == topology.Passed && len(l.entries) <= fewEntries {
		return now-e.at >= passedMemory
	}
	return now-e.at >= Memory
}

// Advance puts a redirect in a state, if it may take that, and returns it as it then is. Whoever waits for one asks for
// Passed. Asking for Away changes nothing.
func (l *Ledger) Advance(id uint64, to topology.RedirectState, now time.Duration) topology.Redirect {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.entries[id]
	if e != nil && e.isCopy {
		if to == topology.Answered {
			l.answerCopy(e, now)
		}
		return e.Redirect
	}
	if e == nil || to == topology.Answered || l.expired(e, now) {
		delete(l.entries, id)
		return topology.Redirect{ID: id, State: topology.Answered}
	}
	if e.State == topology.Away && (to != topology.Passed || now-e.at >= l.Patience) {
		e.State = to
	}
	return e.Redirect
}

// Report returns this node's redirects that are not yet answered.
func (l *Ledger) Report(now time.Duration) topology.Drained {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
	report := topology.Drained{Redirecting: l.latestAt != 0 && now-l.latestAt < Memory}
	for _, e := range l.entries {
		if !e.isCopy {
			report.Redirects = append(report.Redirects, e.Redirect)
		}
	}
	return report
}

// KeepsPlace reports whether later requests must wait for a redirected one.
func KeepsPlace(r topology.Redirect) bool {
	return r.State == topology.Away || r.State == topology.Arrived
}

// Find returns the redirect that a request at the new primary is taken for. Equal requests cannot be told apart, so
// the first to come takes the place.
func Find(redirects []topology.Redirect, slot topology.Slot, words [][]byte) (id uint64, found bool) {
	for _, r := range redirects {
		if r.Slot == slot && r.State != topology.Arrived && r.Digest == Digest(words) {
			return r.ID, true
		}
	}
	return 0, false
}

// Awaited returns the redirects that any other request for a slot must wait for, as requests to pass them.
func Awaited(redirects []topology.Redirect, slot topology.Slot) (requests []topology.Redirect) {
	for _, r := range redirects {
		if KeepsPlace(r) && (r.Slot == slot || r.Holding) {
			requests = append(requests, topology.Redirect{ID: r.ID, State: topology.Passed})
		}
	}
	return requests
}
