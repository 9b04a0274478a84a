package poll

import (
	"sync/atomic"
	"time"
)

// guestTime is how long a guest's handlers run in one pass of its host.
const guestTime = 500 * time.Microsecond

// A Guest is a loop whose passes are made by another, its host, which watches it as one descriptor. So what
// arrives for it wakes no thread of its own. It can change hosts, and takes all its descriptors and timers along.
type Guest struct {
	*Loop
	host  atomic.Pointer[Loop]
	spent atomic.Int64
}

// NewGuest returns a guest, which must be run.
func NewGuest(host *Loop) (*Guest, error) {
	l, err := NewDedicated() // which the runtime's poller does not watch unless it runs by itself
	if err != nil {
		return nil, err
	}
	g := &Guest{Loop: l}
	g.host.Store(host)
	return g, nil
}

// Move has another loop make the guest's passes, soon. Any goroutine may call it.
func (g *Guest) Move(host *Loop) {
	if g.host.Swap(host) != host {
		g.Wake()
	}
}

// Spent returns the time that hosts have given to the guest. Any goroutine may call it.
func (g *Guest) Spent() time.Duration { return time.Duration(g.spent.Load()) }

// Run returns after Stop. It makes the passes itself only if the host has stopped, or cannot watch the guest.
func (g *Guest) Run() {
	for g.visit(g.host.Load()) {
	}
	g.handlersUntil = never
	g.Loop.Run(nil)
}

// visit lasts for as long as a host makes the passes, and reports whether it ends with a move.
func (g *Guest) visit(host *Loop) (moves bool) {
	left := make(chan bool, 1)
	var watch *Watch
	serve := func() {
		stopped := g.passOn(watch)
		if stopped || g.host.Load() != host {
			watch.Close()
			left <- !stopped
		}
	}
	host.Post(func() {
		var err error
		if watch, err = g.poller.watchFrom(host, serve); err != nil {
			left <- false
		} else {
			watch.Again()
		}
	})
	select {
	case moves = <-left:
	case <-host.Done():
	}
	return moves
}

// passOn makes one pass, as the handler of a host's watch.
func (g *Guest) passOn(watch *Watch) (stopped bool) {
	began := Now()
	g.handlersUntil = began + guestTime
	g.pass(nil)
	now := Now()
	g.spent.Add(int64(now - began))
	sleep, stopped := g.settle(now)
	if !sleep {
		watch.Again()
	}
	return stopped
}
