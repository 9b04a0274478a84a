package activity

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// SlowRead is for calls that their own region can answer.
	SlowRead = 10 * time.Millisecond
	// SlowWrite is for those that must cross to another.
	SlowWrite = 250 * time.Millisecond
	// SlowEntries is the length of the log.
	SlowEntries = 128
	// slowInterval keeps the log cheap when all calls are slow.
	slowInterval = time.Millisecond
)

// A SlowEntry describes a call. It has no values, which may be private.
type SlowEntry struct {
	ID                 int
	At                 time.Time
	Took               time.Duration
	Words              []string
	Client, ClientName string
}

// A SlowLog has the latest slow calls.
type SlowLog struct {
	lastAt, lastTook atomic.Int64

	mu          sync.Mutex
	first, next int
	ring        [SlowEntries]SlowEntry
}

// Wants reports whether a slow call that has just ended is to be added. Of those that end together, that is
// the first, and any that took twice as long.
func (l *SlowLog) Wants(now, took time.Duration) bool {
	if now-time.Duration(l.lastAt.Load()) < slowInterval && took < 2*time.Duration(l.lastTook.Load()) {
		return false
	}
	l.lastAt.Store(int64(now))
	l.lastTook.Store(int64(took))
	return true
}

// Add numbers and dates an entry, and keeps it.
func (l *SlowLog) Add(e SlowEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.ID, e.At = l.next, time.Now()
	l.ring[l.next%SlowEntries] = e
	l.next++
	l.first = max(l.first, l.next-SlowEntries)
}

// Entries returns them all, the latest first.
func (l *SlowLog) Entries() (entries []SlowEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id := l.next - 1; id >= l.first; id-- {
		entries = append(entries, l.ring[id%SlowEntries])
	}
	return entries
}

// Reset empties the log. Its numbers go on.
func (l *SlowLog) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.first = l.next
	clear(l.ring[:])
}
