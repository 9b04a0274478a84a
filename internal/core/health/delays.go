package health

import (
	"time"

	"github.com/homestead-db/homestead/internal/storage/latency"
)

// A node is as slow as the better of its last two windows, so one stall counts for nothing.
const (
	window = time.Second
	// Two turns in a row that are each crippling leave no time to wait for that: the
	// node is about to lose its leases.
	crippling = 120 * time.Millisecond
	// A node is busy if an event waits for its processor longer than busyWait, on average.
	busyWait = 10 * time.Millisecond
)

// A delay is some time that a call waits. Its idle part is what the node's own work does not
// account for: the process was starved or blocked, or the disk was slow. The rest is load, which
// would follow the lead to any other node.
type delay struct{ whole, idle time.Duration }

func (d delay) lesser(o delay) delay { return delay{min(d.whole, o.whole), min(d.idle, o.idle)} }

func (d delay) atLeast(o delay) delay { return delay{max(d.whole, o.whole), max(d.idle, o.idle)} }

// delays is how long a call would wait for the node's processor and for its disk.
type delays struct {
	open      tally
	store     latency.Reading
	used      time.Duration    // of the processors, as last read
	lateTurns [2]delay         // the last two
	recent    [2]delay         // in the last two windows
	waited    [2]time.Duration // the processor's part of those
	starved   [2]time.Duration // the idle part of that
	usage     [2]float64       // the processors that were in use
}

// A tally gathers what happens in one window.
type tally struct {
	began time.Duration
	// These sum the wait of whatever might have arrived during a late turn, in s².
	waiting, waitingIdle float64
	// longestWork is the most by which the node's own work has made a turn late.
	longestWork time.Duration
	syncs       int
	syncing     time.Duration
	store       latency.Reading // as it began
	used        time.Duration   // the same
}

// Turned notes by how much one of the host's turns came later than it asked for.
func (m *Monitor) Turned(late time.Duration) {
	d, late := &m.delays, max(late, 0)
	work := late
	if late > busyWait { // a shorter wait is no sign of illness, and not worth a system call
		work = min(late, d.use(m.env.ProcessorTime()))
	}
	d.lateTurns = [...]delay{{late, late - work}, d.lateTurns[0]}
	d.open.waiting += waitDuring(late)
	d.open.waitingIdle += waitDuring(late - work)
	d.open.longestWork = max(d.open.longestWork, work)
}

func waitDuring(late time.Duration) float64 { return late.Seconds() * late.Seconds() / 2 }

// use takes a reading of the processor time, and returns what was used since the last.
func (d *delays) use(reading time.Duration) (since time.Duration) {
	since, d.used = reading-d.used, reading
	return since
}

// Synced notes how long a sync of the log took.
func (m *Monitor) Synced(took time.Duration) {
	m.delays.open.syncs++
	m.delays.open.syncing += took
}

func (d *delays) bounds() (least delay, most time.Duration) {
	least = d.recent[0].lesser(d.recent[1])
	late := d.lateTurns[0].lesser(d.lateTurns[1])
	if late.whole >= crippling {
		least = least.atLeast(delay{late.whole / 2, late.idle / 2})
	}
	if d.store.Hangs() { // which would count in no window
		least = least.atLeast(delay{window, window})
	}
	// The open window counts too: another member may have closed two since a common cause began.
	return least, max(least.whole, d.recent[0].whole, d.recent[1].whole, d.diskTime())
}

// busy counts the open window as far as it has come, as load may have only just begun.
func (d *delays) busy() bool {
	return max(d.waited[0], d.waited[1]) > busyWait || d.open.waiting > busyWait.Seconds()*window.Seconds()
}

// Starved reports that the process has lately been kept from running. The monitor then wants a turn at every tick,
// or a node that is stopped only between its heartbeats would seem well as soon as it was idle.
func (m *Monitor) Starved() bool {
	return max(m.delays.starved[0], m.delays.starved[1]) > time.Millisecond
}

// processors returns how many have lately been in use.
func (d *delays) processors() float64 { return (d.usage[0] + d.usage[1]) / 2 }

// diskTime is the mean of the open window's syncs, or of its reads if those are slower.
func (d *delays) diskTime() time.Duration {
	reads, reading := d.store.Reads-d.open.store.Reads, d.store.Time-d.open.store.Time
	if reads == 0 && d.store.Late > window/2 {
		reading = window / 2
	}
	return max(d.open.syncing/time.Duration(max(d.open.syncs, 1)), reading/time.Duration(max(reads, 1)))
}

// tick reports whether it has ended a window.
func (d *delays) tick(now time.Duration) bool {
	span := now - d.open.began
	if span < window {
		return false
	}
	mean := func(waiting float64) time.Duration {
		return time.Duration(waiting / span.Seconds() * float64(time.Second))
	}
	waited, disk := mean(d.open.waiting), d.diskTime()
	// A turn notices that the disk is done, so work that makes turns late makes the disk seem slow.
	idle := mean(d.open.waitingIdle) + max(0, disk-d.open.longestWork)
	d.recent = [...]delay{{waited + disk, idle}, d.recent[0]}
	d.waited = [...]time.Duration{waited, d.waited[0]}
	d.starved = [...]time.Duration{mean(d.open.waitingIdle), d.starved[0]}
	d.usage = [...]float64{(d.used - d.open.used).Seconds() / span.Seconds(), d.usage[0]}
	d.open = tally{began: now, store: d.store, used: d.used}
	return true
}
