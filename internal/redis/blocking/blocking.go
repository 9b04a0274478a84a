// Package blocking tells a process's blocked clients when to try again.
//
// A blocked client is known only to the process that has its connection. No home holds anything for
// it, so moves, elections and takeovers are nothing to it, and only the client's own next attempt
// takes an element. A client stands in a line for each key that it waits for, and a line has one read in
// progress. The region's leader holds that until the partition has something, or for about a second.
package blocking

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

const (
	// pollInterval spaces reads that are not held, as while the region's copy is behind.
	pollInterval = 100 * time.Millisecond
	// retryInterval follows a round in which some attempt was refused or found nothing.
	retryInterval = 10 * time.Millisecond
	// A client with more keys than maxReads has one read for them all. A key's own begins once it is contested.
	maxReads = 4
)

// A Backend runs calls.
type Backend interface {
	Submit(c *call.Call)
	Flush()
}

// A Room has the lines. It is safe for concurrent use.
type Room struct {
	// Patience is how long all of a line's reads may be refused before its clients are.
	Patience time.Duration

	mu      sync.Mutex
	lines   map[string]*line
	waiters int
}

// A line is the clients that wait for one condition, in the order of their arrival.
type line struct {
	name      string
	condition [][]byte
	waiters   list.List
	serve     func() // nil once it is open
	// trying counts those that have been called, and have yet to say how that went.
	trying sync.WaitGroup
	futile bool // some of those are back
}

// A Waiter is one client's places in its lines.
type Waiter struct {
	room    *Room
	places  map[*line]*list.Element
	lines   []*line // in the order of its keys
	takes   int
	fromAll bool
	wake    func()
	callers []*line // whose turn it is having
	refusal []byte
}

// Len returns the number of blocked clients.
func (r *Room) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.waiters
}

// Join adds a client that waits in a partition. Its wake is called from another goroutine whenever it
// has been Called or has a Refusal, and must not block. It must Leave in the end.
func (r *Room) Join(backend Backend, name []byte, wait *command.Wait, wake func()) *Waiter {
	w := &Waiter{room: r, places: make(map[*line]*list.Element), takes: wait.Takes, fromAll: wait.FromAll, wake: wake}
	r.mu.Lock()
	defer r.mu.Unlock()
	wide := len(wait.Parts) > maxReads
	for _, condition := range wait.Parts {
		l := w.enter(backend, name, condition)
		if w.lines = append(w.lines, l); !wide {
			l.open()
		}
	}
	if wide {
		w.enter(backend, name, wait.Condition).open()
	}
	r.waiters++
	return w
}

// enter gives the client a place in a condition's line, unless it has one.
func (w *Waiter) enter(backend Backend, name []byte, condition [][]byte) *line {
	r, key := w.room, string(resp.AppendCommand(nil, condition...))
	l := r.lines[key]
	if l == nil {
		if r.lines == nil {
			r.lines = map[string]*line{}
		}
		request := call.Request{Stream: call.Stream(rand.Uint64()), Slot: partition.Slot(name), Partition: name}
		Ask(&request, condition)
		own := request.Clone()
		l = &line{name: key, condition: own.Program.Commands[0], serve: func() { r.serve(l, backend, own) }}
		r.lines[key] = l
	}
	if w.places[l] == nil {
		w.places[l] = l.waiters.PushBack(w)
	}
	return l
}

// open starts the line's reads, unless it has those.
func (l *line) open() {
	if l.serve != nil {
		go l.serve()
		l.serve = nil
	}
}

// Ask makes a request count the elements that meet a condition. It does not linger, as a BoundedRead would, or draw
// the partition's home here.
func Ask(request *call.Request, condition [][]byte) {
	request.Kind, request.NoMove = call.Read, true
	request.Program = command.Program{Mode: command.Ready, Commands: [][][]byte{condition}}
}

// serve runs for as long as a line has clients.
func (r *Room) serve(l *line, backend Backend, request *call.Request) {
	var refusedSince time.Time
	for {
		// A read that has lingered has too little time left for an answer from another region.
		if request.Kind = call.Read; refusedSince.IsZero() {
			request.Kind = call.BoundedRead
		}
		began := time.Now()
		ready, refusal := countReady(backend, request)
		switch {
		case refusal == nil:
			refusedSince = time.Time{}
		case refusedSince.IsZero():
			refusedSince = time.Now()
		case time.Since(refusedSince) >= r.Patience:
			refusedSince = time.Now()
			r.refuse(l, refusal)
		}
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

func countReady(backend Backend, request *call.Request) (ready int, refusal []byte) {
	done := make(chan struct{})
	c := &call.Call{Request: *request, Uncounted: true, Done: func(*call.Call) { close(done) }}
	backend.Submit(c)
	backend.Flush()
	if <-done; c.Outcome != call.Answered {
		return 0, c.Reply
	}
	if count, _, _ := resp.ParseReply(c.Reply); count.Kind == resp.Integer {
		return int(count.Int), nil
	}
	return 1, nil // who will get the error too
}

func (r *Room) refuse(l *line, cause []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for place := l.waiters.Front(); place != nil; place = place.Next() {
		w := place.Value.(*Waiter)
		w.refusal = cause
		w.wake()
	}
}

// callFirst calls as many clients as n elements serve. If the line has none, it ends the line and reports false.
func (r *Room) callFirst(l *line, n int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.waiters.Len() == 0 {
		delete(r.lines, l.name)
		return false
	}
	l.futile = false
	for place := l.waiters.Front(); place != nil && n > 0; place = place.Next() {
		w := place.Value.(*Waiter)
		if w.takes > n && place != l.waiters.Front() {
			break // as its attempt could come first, and take the others' elements
		}
		w.callers, n = append(w.callers, l), n-w.takes
		l.trying.Add(1)
		w.wake()
	}
	return true
}

// Called reports whether it is the client's turn to try. It must then Stay or Leave.
func (w *Waiter) Called() bool {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	return len(w.callers) > 0
}

// StandsBack reports whether the attempt of a client that has been Called could take what is an earlier one's.
// It asks whether the conditions are met of the lines that have not called it, and have others ahead of it.
func (w *Waiter) StandsBack(isMet func(condition [][]byte) bool) bool {
	for _, l := range w.lines {
		called, first := w.standing(l)
		if !called && !first && isMet(l.condition) && w.awaits(l) {
			return true
		}
		if called && !w.fromAll {
			break
		}
	}
	return false
}

// standing counts it as first if a line has called it together with all who are ahead, as that had something for each.
func (w *Waiter) standing(l *line) (called, first bool) {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	calledToo := func(caller *line) bool { return slices.Contains(w.callers, caller) }
	ahead := l.waiters.Front()
	for ahead != w.places[l] && slices.ContainsFunc(ahead.Value.(*Waiter).callers, calledToo) {
		ahead = ahead.Next()
	}
	return calledToo(l), ahead == w.places[l]
}

// awaits opens a line, and reports whether that has yet to call the client.
func (w *Waiter) awaits(l *line) bool {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	l.open()
	return !slices.Contains(w.callers, l)
}

// Refusal returns the cause, if it has long been unknown whether anything has come for the client.
func (w *Waiter) Refusal() []byte {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	return w.refusal
}

// Stay keeps the places of a client whose attempt was in vain.
func (w *Waiter) Stay() {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	w.endTurn(true)
}

// Leave gives the places up.
func (w *Waiter) Leave() {
	w.room.mu.Lock()
	defer w.room.mu.Unlock()
	for l, place := range w.places {
		if l.waiters.Remove(place); l.serve != nil && l.waiters.Len() == 0 {
			delete(w.room.lines, l.name)
		}
	}
	w.room.waiters--
	w.endTurn(false)
}

func (w *Waiter) endTurn(futile bool) {
	for _, l := range w.callers {
		l.futile = l.futile || futile
		l.trying.Done()
	}
	w.callers = w.callers[:0]
}
