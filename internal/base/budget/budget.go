// Package budget counts the bytes that a process holds for its clients: requests that are
// arriving, and replies from when they are built until they have been taken.
package budget

import (
	"container/list"
	"fmt"
	"sync"
	"sync/atomic"
)

// AllowanceBytes is what any holder may have, however tight memory is. It keeps ordinary
// requests flowing while large ones are refused.
const AllowanceBytes = 32 << 10

// A Budget is safe for concurrent use. Once it is exhausted, nothing grows past its allowance
// except replies to writes that have happened, and what the first in line holds.
type Budget struct {
	limit int64
	used  atomic.Int64
	// callRoom is the memory that calls under way may take.
	callRoom atomic.Int64

	mu      sync.Mutex
	waiters list.List    // of *Place
	waiting atomic.Int32 // their number
}

// New returns a budget of so many bytes.
func New(limit int64) *Budget {
	b := &Budget{limit: limit}
	b.SetCallRoom(mostCallBytes)
	return b
}

// mostCallBytes has room for a second of any process's calls.
const mostCallBytes = 1 << 30

// SetCallRoom says how much memory calls under way may take, with all their copies. The garbage collector knows that.
func (b *Budget) SetCallRoom(bytes int64) { b.callRoom.Store(min(bytes, mostCallBytes)) }

// CallRoom returns that.
func (b *Budget) CallRoom() int64 { return b.callRoom.Load() }

// For returns the budget that suits a process's memory. The least leaves one connection at its
// limits room for the largest reply.
func For(memoryBytes int64) *Budget { return New(min(max(memoryBytes/2, 128<<20), 512<<20)) }

// Used returns the bytes that are held beyond allowances.
func (b *Budget) Used() int64 { return b.used.Load() }

// Free returns what is left below the limit, which may be less than nothing.
func (b *Budget) Free() int64 { return b.limit - b.Used() }

// Exhausted reports whether the limit has been reached, and Overrun whether twice that has.
func (b *Budget) Exhausted() bool { return b.Used() >= b.limit }

// Overrun is explained at Exhausted.
func (b *Budget) Overrun() bool { return b.Used() >= 2*b.limit }

// Refuses reports whether a buffer must not grow to the given size.
func (b *Budget) Refuses(bytes int) bool { return bytes > AllowanceBytes && b.Exhausted() }

// A Place is one in the line for room. Holders that all wait for room may never free any, so the
// first in line may go on without.
type Place struct {
	budget  *Budget
	element *list.Element
	wake    func()
	first   atomic.Bool
}

// Await joins the line. It has wake called, briefly and from any goroutine, when the caller becomes
// the first, and from then on whenever there is room. The caller must look again after this.
func (b *Budget) Await(wake func()) *Place {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := &Place{budget: b, wake: wake}
	p.element = b.waiters.PushBack(p)
	p.first.Store(b.waiting.Add(1) == 1)
	return p
}

// First reports whether nobody is ahead.
func (p *Place) First() bool { return p.first.Load() }

// Leave gives the place up, and passes the turn on.
func (p *Place) Leave() {
	b := p.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiters.Remove(p.element)
	if b.waiting.Add(-1) > 0 && p.First() {
		next := b.waiters.Front().Value.(*Place)
		next.first.Store(true)
		next.wake()
	}
}

func (b *Budget) wakeFirst() {
	if b.waiting.Load() == 0 || b.Exhausted() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if first := b.waiters.Front(); first != nil {
		first.Value.(*Place).wake()
	}
}

// Cause is the text of a refusal.
func (b *Budget) Cause() string {
	return fmt.Sprintf("%s%d bytes buffered for clients", CausePrefix, b.limit)
}

// CausePrefix is how that begins.
const CausePrefix = "the node is at its limit of "

// An Account is one holder's share of a budget. It is charged in whole allowances, so that
// small holders never write to the shared counter.
type Account struct{ charged int }

// Settle makes the charge that of the bytes that are held now.
func (a *Account) Settle(b *Budget, heldBytes int) {
	if due := heldBytes &^ (AllowanceBytes - 1); due != a.charged {
		b.used.Add(int64(due - a.charged))
		a.charged = due
		b.wakeFirst()
	}
}

// Grow is Settle before the fact, and reports whether the budget allows it.
func (a *Account) Grow(b *Budget, bytes int) bool {
	if bytes > AllowanceBytes && b.Used()-int64(a.charged) >= b.limit {
		return false
	}
	a.Settle(b, bytes)
	return true
}
