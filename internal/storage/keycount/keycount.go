// Package keycount keeps the number of keys in one copy of a shard.
//
// Nothing is stored. The first time that anybody asks, the keys of a snapshot are counted. From then
// on each entry that is applied says by how much it changes the number, as its home has worked out
// in passing. Data that arrives in any other way makes the number unknown again.
package keycount

import (
	"errors"
	"sync"
	"time"
)

// A Count is a number of keys, or a change in it.
type Count struct {
	Keys int64
	// Expiring are those among them that have a time to live.
	Expiring int64
}

// Plus returns the sum of two counts.
func (c Count) Plus(other Count) Count {
	return Count{c.Keys + other.Keys, c.Expiring + other.Expiring}
}

// ErrTooMany ends a recount that was only to be made if it is cheap.
var ErrTooMany = errors.New("there are too many keys to count in passing")

// A Counter follows one copy's count. Its zero value knows none. It is safe for concurrent use.
type Counter struct {
	mu sync.Mutex
	// counted is that of the last snapshot, if that was counted, and changed is what has been applied since.
	counted, changed Count
	snapshotAt       time.Duration
	known            bool
	lost             bool // changed is not all that has happened
	counting         bool
	err              error // of the last recount
}

// Add notes a change that has been applied.
func (c *Counter) Add(change Count) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed = c.changed.Plus(change)
}

// Lose notes a change of unknown size.
func (c *Counter) Lose() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lost = true
}

// Since returns a count that was true at some moment since the given one. If there is none, err is
// what ended the last recount, if that failed.
func (c *Counter) Since(asked time.Duration) (count Count, ok bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.known && !c.lost:
		return c.counted.Plus(c.changed), true, nil
	case c.known && c.snapshotAt >= asked:
		return c.counted, true, nil
	}
	return Count{}, false, c.err
}

// Begin reports whether a recount is called for. If so, the caller takes a snapshot before anything
// else is applied, counts that, and calls End.
func (c *Counter) Begin(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counting || c.known && !c.lost {
		return false
	}
	c.changed, c.snapshotAt, c.known, c.lost, c.counting, c.err = Count{}, now, false, false, true, nil
	return true
}

// End takes the result of a recount.
func (c *Counter) End(counted Count, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counted, c.known, c.counting, c.err = counted, err == nil, false, err
}
