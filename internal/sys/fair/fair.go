// Package fair lets a few goroutines at a time do something costly, taking turns by key.
package fair

import (
	"sync"
	"time"
)

// A Gate has some places. Those who want one first wait behind the others with their key, and
// only then in the common line. So a key holds one place at most, and however many wait with
// it, they delay another key by one turn.
type Gate struct {
	places chan struct{}

	mu    sync.Mutex
	lines map[uint64]*line
}

type line struct {
	head    chan struct{}
	members int
}

// NewGate returns a gate with a number of places.
func NewGate(places int) *Gate {
	return &Gate{places: make(chan struct{}, places), lines: make(map[uint64]*line)}
}

// Do waits for a key's turn and does the work, unless it would have to wait past the timeout.
func (g *Gate) Do(key uint64, timeout time.Duration, work func()) (done bool) {
	if timeout <= 0 {
		return false
	}
	own, lapsed := g.join(key), time.After(timeout)
	defer g.leave(key, own)
	for _, place := range [...]chan struct{}{own.head, g.places} {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-lapsed:
			return false
		}
	}
	work()
	return true
}

func (g *Gate) join(key uint64) *line {
	g.mu.Lock()
	defer g.mu.Unlock()
	own := g.lines[key]
	if own == nil {
		own = &line{head: make(chan struct{}, 1)}
		g.lines[key] = own
	}
	own.members++
	return own
}

func (g *Gate) leave(key uint64, own *line) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if own.members--; own.members == 0 {
		delete(g.lines, key)
	}
}
