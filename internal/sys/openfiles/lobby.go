package openfiles

import (
	"container/list"
	"sync"
)

// A Lobby holds a bounded number of connections that ought to be brief. It makes room by
// evicting the oldest, since making newcomers wait would let idle ones lock them out.
// The zero value is empty.
type Lobby struct {
	mu      sync.Mutex
	waiting list.List // of func(), oldest first
}

// Enter adds a connection, and returns what takes it out again. Until then evict, which
// must be brief, may be called once.
func (l *Lobby) Enter(room int, evict func()) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trim(room - 1)
	place := l.waiting.PushBack(evict)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place)
	}
}

// Trim evicts those that there is no longer room for.
func (l *Lobby) Trim(room int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trim(room)
}

func (l *Lobby) trim(room int) {
	for l.waiting.Len() > max(room, 0) {
		l.waiting.Remove(l.waiting.Front()).(func())()
	}
}
