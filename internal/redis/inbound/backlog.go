package inbound

import (
	"bytes"
	"iter"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
)

const (
	// A connection that has fallen behind reads ahead by about aheadRequests.
	aheadRequests = 32 << 10
	// MinAheadBytes and maxAheadBytes bound their size.
	MinAheadBytes = 256 << 10
	maxAheadBytes = 8 << 20

	// FloodTime after its oldest request, a client that is still sending is live.
	FloodTime = 500 * time.Millisecond
	// StallTime is how far a connection may fall behind such a client. That rides out an election or a
	// stall, and still leaves each request the time to be answered.
	StallTime = 900 * time.Millisecond

	// It then sheds load until it has refused nothing for sheddingTime: whatever has found no room within graceTime
	// of its arrival, and whatever has waited for staleTime. The gap lets requests through that were only
	// behind those of a full window. A read from memory costs no more than its refusal, and is never shed.
	sheddingTime = 500 * time.Millisecond
	graceTime    = 100 * time.Millisecond
	staleTime    = 300 * time.Millisecond
	// In a flood, nothing waits for room, and floodStaleTime takes that place. So writes give way whenever clients lag.
	floodStaleTime = 20 * time.Millisecond
	// These are the most overtime, for a connection that only reads and for any other.
	readersOvertime, writersOvertime = 10 * time.Millisecond, 4 * time.Millisecond
	// Input that arrived within runTime is run together, and dated by the oldest.
	runTime = 50 * time.Millisecond

	// recentArrivals is about how many decide whether a client is waiting for its link.
	recentArrivals = 32
)

// A Backlog is what a client has sent beyond the requests that are running. It is the one queue in
// which requests wait to be let in, be it for a window or for a processor.
//
// It is read ahead to learn when it arrived. That sets its deadline, and tells three kinds of load apart:
//
//   - A batch arrives at once, and its sender then waits. It needs only time.
//   - A stream, such as a file that is piped in, fills any buffer within FloodTime. If its sender bears
//     that, it is read no faster than it is served. A batch on a slow link is one in the making.
//     It shows by arriving in packets that end anywhere, and not where a request does.
//   - Live traffic keeps coming at its own rate, and its senders cannot slow down. Delay would
//     grow for as long as the overload lasts, and outlast it. So this is shed.
type Backlog struct {
	arrivals ring.Queue[arrival]
	bytes    int
	// Arrived is when the oldest of the running requests did, and Excused is the earliest that
	// any counts as having done so.
	Arrived, Excused time.Duration
	// Unseen is how long they had at least lain in the socket by then.
	Unseen time.Duration
	// These last until the connection has caught up.
	Deep, Stream bool
	// Overflowed says that its sender can be neither held up nor kept up with. It is refused, to make room, until it is empty.
	Overflowed bool
	// Ended says that reading ahead has met the end of the stream.
	Ended bool
	// ragged is by how many its recent arrivals that were cut short outnumber the others. Those ended inside a line
	// or a record, or where the node had no time to read on.
	ragged int
	// Waits says that its library sends one pipeline at a time, and so never live traffic.
	Waits bool

	// Flooded says that the window of its last call was.
	Flooded bool

	shedUntil     time.Duration
	shedColdUntil time.Duration // for reads that need the disk
	liveUntil     time.Duration // see YieldsSeats
	// The connection has been sent BusyBytes since it was idle. It was last idle or deep at freshAt,
	// and its newest input came at NewestAt.
	BusyBytes         int
	freshAt, NewestAt time.Duration
	meanBytes         float64 // of its recent requests
	counted           int     // in that mean
}

type arrival struct {
	bytes []byte
	at    time.Duration
}

// Bytes returns how much has been read ahead.
func (b *Backlog) Bytes() int { return b.bytes }

// Unread returns that in pieces, which may end anywhere.
func (b *Backlog) Unread() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, a := range b.arrivals.All() {
			if !yield(a.bytes) {
				return
			}
		}
	}
}

// take fills buf with the oldest input, which becomes the running requests.
func (b *Backlog) take(buf []byte) (n int) {
	b.Arrived, b.Unseen = max(b.arrivals.Front().at, b.Excused), 0
	for n < len(buf) && b.bytes > n && b.arrivals.Front().at-b.Arrived <= runTime {
		first := b.arrivals.Front()
		size := copy(buf[n:], first.bytes)
		if n, first.bytes = n+size, first.bytes[size:]; len(first.bytes) == 0 {
			b.arrivals.Pop()
		}
	}
	b.bytes -= n
	return n
}

// Full reports whether it has as much as is worth reading ahead of a client that can be held up.
func (b *Backlog) Full() bool { return b.bytes >= b.limit() }

func (b *Backlog) limit() int {
	return min(max(int(b.meanBytes*aheadRequests), MinAheadBytes), maxAheadBytes)
}

// Ran notes the size of a request. The mean moves slowly, or a few short reads would make the
// backlog seem full, and live traffic pass for a stream.
func (b *Backlog) Ran(bytes int) {
	const recentRequests = 256
	b.counted = min(b.counted+1, recentRequests) // a greeting is no sign of what follows
	b.meanBytes += (float64(bytes) - b.meanBytes) / float64(b.counted)
}

// Add keeps a copy of input that has just come.
func (b *Backlog) Add(input []byte, now time.Duration) {
	if len(input) > 0 {
		b.arrivals.Push(arrival{bytes.Clone(input), now})
		b.bytes += len(input)
		b.count(len(input), now)
	}
}

// paused notes how an arrival ended.
func (b *Backlog) paused(ragged bool) {
	if ragged {
		b.ragged = min(b.ragged+1, recentArrivals)
	} else {
		b.ragged = max(b.ragged-1, 0)
	}
}

func (b *Backlog) count(bytes int, now time.Duration) {
	if b.BusyBytes, b.NewestAt = b.BusyBytes+bytes, now; b.Deep {
		b.freshAt = now
	}
}

// HeardAt returns when the newest input came, though a stall may have left it unseen.
func (b *Backlog) HeardAt() time.Duration { return b.NewestAt - b.Unseen }

// Bulk reports whether the client is a batch of ReadBytes or more, or a stream. A batch may
// arrive slowly enough never to be deep.
func (b *Backlog) Bulk(now time.Duration) bool {
	return !b.Shedding(now) && (b.Deep || b.BusyBytes >= ReadBytes && (b.Waits || b.NewestAt-b.freshAt <= FloodTime))
}

// SeatedInBulk reports whether its calls must leave part of a window to others.
func (b *Backlog) SeatedInBulk(now time.Duration) bool { return b.Deep || b.Bulk(now) }

// Lag returns how far the connection is behind live traffic.
func (b *Backlog) Lag() time.Duration {
	if last := b.arrivals.Back(); last != nil && !b.Stream && !b.Waits && b.ragged == 0 {
		return max(last.at-b.Arrived, 0)
	}
	return 0
}

// Overtime lengthens the turns of a connection that lags. It may carry thousands of callers, and
// would otherwise get no more of a busy reactor than one that carries a single request.
func (b *Backlog) Overtime(wrote bool) time.Duration {
	lag := min(b.Lag(), graceTime)
	if wrote {
		return lag / (graceTime / writersOvertime)
	}
	return lag / (graceTime / readersOvertime)
}

// Judge decides what kind of client this is.
func (b *Backlog) Judge(full bool, now time.Duration) {
	b.Deep = b.Deep || b.bytes >= ReadBytes
	patience := StallTime
	if b.Flooded {
		patience = graceTime
	} else if full { // so it can learn no more
		patience = FloodTime
	}
	if b.Lag() > patience {
		b.Shed(now)
	}
	b.Stream = b.Stream || full && !b.Shedding(now)
}

// Excuse has all input so far count as arriving now.
func (b *Backlog) Excuse(now time.Duration) { b.Arrived, b.Excused, b.Unseen = now, now, 0 }

// Shed begins or prolongs the shedding of load.
func (b *Backlog) Shed(now time.Duration) { b.shedUntil = now + sheddingTime }

// Shedding reports whether that lasts.
func (b *Backlog) Shedding(now time.Duration) bool { return now < b.shedUntil }

// Live reports that the running requests are of no batch, as the client has long gone on sending.
func (b *Backlog) Live() bool {
	last := b.arrivals.Back()
	return last != nil && last.at-b.Arrived > FloodTime
}

// Stale reports whether the running requests are to be refused without a look, unless they only read memory.
func (b *Backlog) Stale(now time.Duration) bool {
	waited := now - b.Arrived
	return b.Shedding(now) && !b.Stream && (waited > staleTime || b.Flooded && waited > floodStaleTime)
}

// ShedCold is Shed for only the reads that need the disk.
func (b *Backlog) ShedCold(now time.Duration) { b.shedColdUntil = now + sheddingTime }

// MayWait reports whether the running requests may still wait for room in a window.
func (b *Backlog) MayWait(cold bool, now time.Duration) bool {
	return (!b.Shedding(now) || now < b.GraceEnd() && !b.Flooded) && (!cold || now >= b.shedColdUntil)
}

// GraceEnd returns until when they may while load is shed.
func (b *Backlog) GraceEnd() time.Duration { return b.Arrived + graceTime }

// YieldsSeats reports whether the connection's calls must leave part of a window to others. Live traffic looks like a
// batch after any stall, and would never catch up in that part. So one that has lately been seen to be live need not.
func (b *Backlog) YieldsSeats(hasCalls bool, now time.Duration) bool {
	const liveTime = 2 * time.Second
	if b.Shedding(now) || !b.Deep && hasCalls && (now < b.liveUntil || b.NewestAt-b.freshAt > FloodTime) {
		b.liveUntil = now + liveTime
	}
	return b.SeatedInBulk(now) && (b.Stream || b.Waits || now >= b.liveUntil)
}

// Backdate makes all input older, for tests.
func (b *Backlog) Backdate(by time.Duration) {
	b.Arrived, b.Excused = b.Arrived-by, b.Excused-by
	for i := range b.arrivals.All() {
		b.arrivals.At(i).at -= by
	}
}
