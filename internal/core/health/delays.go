package health

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/storage/latency"
)

// A node is as slow as the better of its last two windows, so one stall counts for nothing.
const (
	window  = time.Second
	windows = 2
	// Two turns in a row that are each crippling leave no time to wait for that: the
	// node is about to lose its leases.
	crippling = 120 * time.Millisecond
	// A node is busy if an event waits for its processor longer than busyWait, on average.
	busyWait = 10 * time.Millisecond
)

// delays is how long a call would wait for the node's processor and for its disk.
type delays struct {
	began time.Duration
	// waiting sums the wait of whatever might have arrived during a late turn, in s².
	waiting            float64
	lateTurns          [2]time.Duration // the last two
	syncs              int
	syncing            time.Duration
	store, storeBefore latency.Reading // now, and as the window began
	recent             [windows]time.Duration
	waited             [windows]time.Duration // the processor's part of those
}

// Turned notes by how much one of the host's turns came later than it asked for.
func (m *Monitor) Turned(late time.Duration) {
	d := &m.delays
	late = max(late, 0)
	d.waiting += late.Seconds() * late.Seconds() / 2
	d.lateTurns = [...]time.Duration{late, d.lateTurns[0]}
}

// Synced notes how long a sync of the log took.
func (m *Monitor) Synced(took time.Duration) {
	m.delays.syncs++
	m.delays.syncing += took
}

func (d *delays) bounds() (least, most time.Duration) {
	least = slices.Min(d.recent[:])
	if late := slices.Min(d.lateTurns[:]); late >= crippling {
		least = max(least, late/2)
	}
	if d.store.Hangs() { // which would count in no window
		least = max(least, window)
	}
	// The open window counts too: another member may have closed two since a common cause began.
	return least, max(least, slices.Max(d.recent[:]), d.diskTime())
}

// busy counts the open window as far as it has come, as load may have only just begun.
func (d *delays) busy() bool {
	return slices.Max(d.waited[:]) > busyWait || d.waiting > busyWait.Seconds()*window.Seconds()
}

// diskTime is the mean of the open window's syncs, or of its reads if those are slower.
func (d *delays) diskTime() time.Duration {
	reads, reading := d.store.Reads-d.storeBefore.Reads, d.store.Time-d.storeBefore.Time
	if reads == 0 && d.store.Late > window/2 {
		reading = window / 2
	}
	return max(d.syncing/time.Duration(max(d.syncs, 1)), reading/time.Duration(max(reads, 1)))
}

func (d *delays) tick(now time.Duration) {
	span := now - d.began
	if span < window {
		return
	}
	copy(d.recent[1:], d.recent[:])
	copy(d.waited[1:], d.waited[:])
	d.waited[0] = time.Duration(d.waiting / span.Seconds() * float64(time.Second))
	d.recent[0] = d.diskTime() + d.waited[0]
	d.began, d.waiting, d.syncs, d.syncing, d.storeBefore = now, 0, 0, 0, d.store
}
