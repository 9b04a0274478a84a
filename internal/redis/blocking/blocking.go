// Package blocking tells a process's blocked clients when to try again.
//
// A blocked client is known only to the process that has its connection. No home holds anything for
// it, so moves, elections and takeovers are nothing to it, and only the client's own next attempt
// takes an element. Clients that wait for the same thing share a line, and a line has one read in
// progress. The region's leader holds that until the partition has something, or for about a second.
package blocking

import (
	"container/list"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

const (
	// pollInterval spaces reads that are not held, as while the region's copy is behind.
	pollInterval = 100 * time.Millisecond
	// retryInterval follows a round in which some attempt was refused or found nothing.
	retryInterval = 10 * time.Millisecond
)

// A Backend runs calls.
type Backend interface {
	Submit(c *call.Call)
	Flush()
}

// A Room has the lines. It is safe for concurrent use, and its zero value is empty.
type Room struct {
	mu      sync.Mutex
	lines   map[string]*line
	waiters int
}

// A line is the clients that wait for one condition, in the order of their arrival.
type line struct {
	name    string
	waiters list.List
	// trying counts those that have been called, and have yet to say how that went.
	trying sync.WaitGroup
	futile bool // some of those are back
}

// A Waiter is one client's place in a line.
type Waiter struct {
	room   *Room
	line   *line
	place  *list.Element
	wake   func()
	called bool
}

// Len returns the number of blocked clients.
func (r *Room) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiters
}

// Join adds a client that waits for a command.Wait's Condition in a partition. Its wake is called
// from another goroutine whenever it has been Called, and must not block. It must Leave in the end.
func (r *Room) Join(backend Backend, name []byte, condition [][]byte, wake func()) *Waiter {
	key := string(resp.AppendCommand(nil, condition...))
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.lines[key]
	if l == nil {
		if l = (&line{name: key}); r.lines == nil {
			r.lines = map[string]*line{}
		}
		r.lines[key] = l
		// A bounded read does not draw the partition's home here.
		request := call.Request{Kind: call.BoundedRead, Stream: call.Stream(rand.Uint64()), Slot: partition.Slot(name), Partition: name}
		request.Program = command.Program{Mode: command.Ready, Commands: [][][]byte{condition}}
		go r.serve(l, backend, request.Clone())
	}
	w := &Waiter{room: r, line: l, wake: wake}
	w.place = l.waiters.PushBack(w)
	r.waiters++
	return w
}

// serve runs for as long as a line has clients.
func (r *Room) serve(l *line, backend Backend, request *call.Request) {
	for {
		began := time.Now()
		ready := countReady(backend, request)
		if !r.callFirst(l, ready) {
			return
		}
		// Until their attempts have ended, the next read would count the same elements.
		if l.trying.Wait(); ready == 0 {
			time.Sleep(pollInterval - time.Since(began))
		} else if l.futile {
			time.Sleep(retryInterval)
		}
	}
}

func countReady(backend Backend, request *call.Request) int {
	done := make(chan struct{})
	c := &call.Call{Request: *request, Uncounted: true, Done: func(*call.Call) { close(done) }}
	backend.Submit(c)
	backend.Flush()
	if <-done; c.Outcome != call.Answered {
		return 0
	}
	if count, _, _ := resp.ParseReply(c.Reply); count.Kind == resp.Integer {
		return int(count.Int)
	}
	return 1 // who will get the error too
}

// callFirst calls up to n clients. If the line has none, it ends the line and reports false.
func (r *Room) callFirst(l *line, n int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.waiters.Len() == 0 {
		delete(r.lines, l.name)
		return false
	}
	l.futile = false
	for place := l.waiters.Front(); place != nil && n > 0; place, n = place.Next(), n-1 {
		w := place.Value.(*Waiter)
		w.called = true
		l.trying.Add(1)
		w.wake()
	}
	return true
}

// Called reports whether it is the client's turn to try. It must then Stay or Leave.
func (w *Waiter) Called() bool {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	return w.called
}

// Stay keeps the place of a client whose attempt was in vain.
func (w *Waiter) Stay() {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	w.line.futile = true
	w.endTurn()
}

// Leave gives the place up.
func (w *Waiter) Leave() {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	w.line.waiters.Remove(w.place)
	w.room.waiters--
	w.endTurn()
}

func (w *Waiter) endTurn() {
	if w.called {
		w.called = false
		w.line.trying.Done()
	}
}
