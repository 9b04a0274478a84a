package node

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/host"
)

// inboxEvents bounds the events that wait for the host. Past it, calls are
// refused and peers' connections are not read.
const inboxEvents = 1 << 16

// A loop drives a host, one turn at a time.
//
// A turn is taken by whichever goroutine finds the host idle. A frame or a sync
// is thus handled by the goroutine that it woke, and the cost of waking another
// is saved thousands of times a second. If more work arrives meanwhile, or time
// is what calls for a turn, the loop's own goroutine takes it.
type loop struct {
	host  *host.Host
	now   func() time.Duration
	wake  chan struct{} // hands the next turn to the loop's goroutine
	timer *time.Timer
	done  chan struct{} // closed once no more turns will be taken

	mu        sync.Mutex
	room      sync.Cond
	inbox     []host.Event
	taken     bool // some goroutine has the turn
	again     bool // and another is wanted after it
	stopped   bool
	gathering bool // writes can wait for the timer
	timerAt   time.Duration

	spare []host.Event // belongs to whoever has the turn
}

// newLoop returns a loop that takes events, but no turn until run is called.
func newLoop(now func() time.Duration) *loop {
	l := &loop{now: now, wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour), done: make(chan struct{}), taken: true}
	l.room.L = &l.mu
	return l
}

// run takes turns until stop is closed and no other goroutine has one.
func (l *loop) run(h *host.Host, stop <-chan struct{}) {
	defer close(l.done)
	l.host = h
	l.turn()
	for {
		select {
		case <-l.wake:
			l.turn()
		case <-l.timer.C:
			l.mu.Lock()
			l.timerAt = 0
			l.claimAndUnlock(true)
		case <-stop:
			l.mu.Lock()
			taken := l.taken
			l.stopped, l.taken = true, true
			l.room.Broadcast()
			l.mu.Unlock()
			if taken {
				<-l.wake
			}
			return
		}
	}
}

// deliver hands over events, and handles them itself if the host is idle.
func (l *loop) deliver(events ...host.Event) {
	l.mu.Lock()
	for len(l.inbox) >= inboxEvents && !l.stopped {
		l.room.Wait()
	}
	if !l.stopped {
		l.inbox = append(l.inbox, events...)
	}
	l.claimAndUnlock(true)
}

// offer hands over an event without waiting, and reports whether there was room.
// A patient event does not cause a turn if one is coming soon.
func (l *loop) offer(e host.Event, patient bool) bool {
	l.mu.Lock()
	if len(l.inbox) >= inboxEvents || l.stopped {
		l.mu.Unlock()
		return false
	}
	l.inbox = append(l.inbox, e)
	if patient && l.gathering {
		l.mu.Unlock()
	} else {
		l.claimAndUnlock(false)
	}
	return true
}

func (l *loop) claimAndUnlock(here bool) {
	idle := !l.taken
	l.taken, l.again = true, !idle
	l.mu.Unlock()
	switch {
	case idle && here:
		l.turn()
	case idle:
		l.wake <- struct{}{}
	}
}

func (l *loop) turn() {
	l.mu.Lock()
	events := l.inbox
	l.inbox, l.again = l.spare, false
	l.room.Broadcast()
	l.mu.Unlock()

	for _, e := range events {
		l.host.Handle(e)
	}
	clear(events)
	l.spare = events[:0]
	next := l.host.Advance()
	gathering, wait := l.host.Gathering(), next-l.now()

	l.mu.Lock()
	defer l.mu.Unlock()
	l.gathering = gathering
	if l.again || wait <= 0 || l.stopped || len(l.inbox) > 0 && !gathering {
		l.wake <- struct{}{}
		return
	}
	l.taken = false
	if next != l.timerAt {
		l.timerAt = next
		l.timer.Reset(wait)
	}
}
