package server

import (
	"bytes"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// A connection that has fallen behind reads ahead by about aheadRequests, but between these
	// bounds on their bytes.
	aheadRequests = 32 << 10
	minAheadBytes = 256 << 10
	maxAheadBytes = 8 << 20

	// A client that is still sending floodTime after its oldest request is live.
	floodTime = 500 * time.Millisecond
	// stallTime is how far a connection may fall behind such a client. That rides out an election or a
	// stall, and still leaves each request the time to be answered.
	stallTime = 900 * time.Millisecond
	// It then sheds load until it has refused nothing for sheddingTime: whatever has found no room within graceTime
	// of its arrival, and whatever has waited for staleTime. The gap lets requests through that were only
	// behind those of a full window. A read from memory costs no more than its refusal, and is never shed.
	sheddingTime = 500 * time.Millisecond
	graceTime    = 100 * time.Millisecond
	staleTime    = 300 * time.Millisecond
	// These are the most overtime, for a connection that only reads and for any other.
	readersOvertime, writersOvertime = 10 * time.Millisecond, 4 * time.Millisecond
	// Input that arrived within runTime is run together, and dated by the oldest.
	runTime = 50 * time.Millisecond

	// recentArrivals is about how many decide whether a client is waiting for its link.
	recentArrivals = 32
)

// A backlog is what a client has sent beyond the requests that are running. It is the one queue in
// which requests wait to be let in, be it for a window or for a processor.
//
// It is read ahead to learn when it arrived. That sets its deadline, and tells three kinds of load apart:
//
//   - A batch arrives at once, and its sender then waits. It needs only time.
//   - A stream, such as a file that is piped in, fills any buffer within floodTime. If its sender bears
//     that, it is read no faster than it is served. A batch on a slow link is one in the making.
//     It shows by arriving in packets that end anywhere, and not where a request does.
//   - Live traffic keeps coming at its own rate, and its senders cannot slow down. Delay would
//     grow for as long as the overload lasts, and outlast it. So this is shed.
type backlog struct {
	arrivals ring.Queue[arrival]
	bytes    int
	// arrived is when the oldest of the running requests did, and excused is the earliest that
	// any counts as having done so.
	arrived, excused time.Duration
	// unseen is how long they had at least lain in the socket by then.
	unseen time.Duration
	// These last until the connection has caught up.
	deep, stream bool
	// overflowed says that its sender can be neither held up nor kept up with. It is refused, to make room, until it is empty.
	overflowed bool
	// ended says that reading ahead has met the end of the stream.
	ended bool
	// ragged is by how many its recent arrivals that were cut short outnumber the others. Those ended inside a line
	// or a record, or where the node had no time to read on.
	ragged int
	// waits says that its library sends one pipeline at a time, and so never live traffic.
	waits bool

	shedUntil     time.Duration
	shedColdUntil time.Duration // for reads that need the disk
	liveUntil     time.Duration // see yieldsSeats
	// The connection has been sent busyBytes since it was idle. It was last idle or deep at freshAt,
	// and its newest input came at newestAt.
	busyBytes         int
	freshAt, newestAt time.Duration
	meanBytes         float64 // of its recent requests
	counted           int     // in that mean
}

type arrival struct {
	bytes []byte
	at    time.Duration
}

// receive fills buf with the next input, as far as it has arrived.
func (c *conn) receive(buf []byte) (n int, err error) {
	b := &c.backlog
	if b.bytes == 0 {
		b.overflowed = false
		if n, err = c.read(buf); n > 0 {
			if c.output.Places() == 0 && !b.deep {
				b.busyBytes, b.freshAt, b.ragged = 0, c.now, 0
				c.resender.answered.Store(false)
			}
			b.arrived, b.deep, b.stream = c.now, n == len(buf) && n >= readBytes/2, b.stream && n == len(buf)
			if b.unseen = 0; c.task.Loop().Stalled(c.now) {
				b.unseen = min(c.socket.InputAge(), c.now-b.excused)
			}
			b.count(n, c.now)
		}
		if err == nil && !c.mayHoldUp() {
			c.task.Wake() // so that a wait reads on, as the socket will not announce the rest again
		}
		return n, err
	}
	b.arrived, b.unseen = max(b.arrivals.Front().at, b.excused), 0
	for n < len(buf) && b.bytes > n && b.arrivals.Front().at-b.arrived <= runTime {
		first := b.arrivals.Front()
		size := copy(buf[n:], first.bytes)
		if n, first.bytes = n+size, first.bytes[size:]; len(first.bytes) == 0 {
			b.arrivals.Pop()
		}
	}
	b.bytes -= n
	return n, nil
}

// readAhead takes in what has arrived while the connection was waiting for its turn or for room.
func (c *conn) readAhead() {
	b := &c.backlog
	if c.anonymous() || c.stopped.Load() {
		return
	}
	scratch := borrowWorkspace()
	defer scratch.release()
	buf := scratch.in[:cap(scratch.in)]
	for enough := b.bytes + c.server.limits.turnBytes; c.mayReadAhead(); {
		n, err := c.read(buf) // an end of the stream will be read again
		if b.add(buf[:n], c.now); err != nil {
			if b.ended = !errors.Is(err, poll.ErrWouldBlock); n > 0 {
				b.paused(c.ragged(buf[n-1]))
			}
			break
		}
		if b.bytes >= enough { // for one turn
			b.paused(true)
			c.task.Wake()
			break
		}
	}
	c.settle()
	full := !c.mayReadAhead()
	if b.judge(full || b.bytes >= b.limit(), c.now); full && !c.mayHoldUp() && !b.overflowed {
		b.overflowed = true
		c.task.Wake()
	}
}

// mayReadAhead reports whether the backlog has room. That of a client which cannot be held up may have twice
// what is left of the budget, so that one gets two thirds of it and many leave some.
func (c *conn) mayReadAhead() bool {
	b, budget := &c.backlog, c.server.budget
	if c.has(library.BearsDelay) {
		return b.bytes < b.limit() && !budget.Refuses(b.bytes+readBytes)
	}
	return int64(b.bytes)/2 < budget.Free() || b.bytes < minAheadBytes && !budget.Overrun() || b.bytes <= allowanceBytes
}

func (b *backlog) limit() int {
	return min(max(int(b.meanBytes*aheadRequests), minAheadBytes), maxAheadBytes)
}

// ran notes the size of a request. The mean moves slowly, or a few short reads would make the
// backlog seem full, and live traffic pass for a stream.
func (b *backlog) ran(bytes int) {
	const recentRequests = 256
	b.counted = min(b.counted+1, recentRequests) // a greeting is no sign of what follows
	b.meanBytes += (float64(bytes) - b.meanBytes) / float64(b.counted)
}

func (b *backlog) add(input []byte, now time.Duration) {
	if len(input) > 0 {
		b.arrivals.Push(arrival{bytes.Clone(input), now})
		b.bytes += len(input)
		b.count(len(input), now)
	}
}

// paused notes how an arrival ended.
func (b *backlog) paused(ragged bool) {
	if ragged {
		b.ragged = min(b.ragged+1, recentArrivals)
	} else {
		b.ragged = max(b.ragged-1, 0)
	}
}

func (b *backlog) count(bytes int, now time.Duration) {
	if b.busyBytes, b.newestAt = b.busyBytes+bytes, now; b.deep {
		b.freshAt = now
	}
}

// bulk reports whether the client is a batch of readBytes or more, or a stream. A batch may
// arrive slowly enough never to be deep.
func (b *backlog) bulk(now time.Duration) bool {
	return !b.shedding(now) && (b.deep || b.busyBytes >= readBytes && (b.waits || b.newestAt-b.freshAt <= floodTime))
}

// seatedInBulk reports whether its calls must leave part of a window to others.
func (b *backlog) seatedInBulk(now time.Duration) bool { return b.deep || b.bulk(now) }

// lag returns how far the connection is behind live traffic.
func (b *backlog) lag() time.Duration {
	if last := b.arrivals.Back(); last != nil && !b.stream && !b.waits && b.ragged == 0 {
		return max(last.at-b.arrived, 0)
	}
	return 0
}

// overtime lengthens the turns of a connection that lags. It may carry thousands of callers, and
// would otherwise get no more of a busy reactor than one that carries a single request.
func (c *conn) overtime() time.Duration {
	lag := min(c.backlog.lag(), graceTime)
	if c.wrote.Load() {
		return lag / (graceTime / writersOvertime)
	}
	return lag / (graceTime / readersOvertime)
}

// judge decides what kind of client this is.
func (b *backlog) judge(full bool, now time.Duration) {
	b.deep = b.deep || b.bytes >= readBytes
	patience := stallTime
	if full { // so it can learn no more
		patience = floodTime
	}
	if b.lag() > patience {
		b.shed(now)
	}
	b.stream = b.stream || full && !b.shedding(now)
}

func (b *backlog) excuse(now time.Duration) { b.arrived, b.excused, b.unseen = now, now, 0 }

func (b *backlog) shed(now time.Duration) { b.shedUntil = now + sheddingTime }

func (b *backlog) shedding(now time.Duration) bool { return now < b.shedUntil }

// stale reports whether the running requests are to be refused without a look, unless they only read memory.
func (b *backlog) stale(now time.Duration) bool {
	return b.shedding(now) && !b.stream && now-b.arrived > staleTime
}
