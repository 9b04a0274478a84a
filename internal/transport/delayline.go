package transport

import (
	"time"

	"github.com/homestead-db/homestead/internal/sys/alarm"
)

const (
	// wakeInterval is the grid on which emulated frames arrive, so that those of
	// all connections share wake-ups.
	wakeInterval = 250 * time.Microsecond
	// turnTime is how long a connection has a capped link before the next one.
	turnTime = 2 * time.Millisecond
)

// A delayLine makes a connection's reader wait as an emulated link demands.
// Later frames stay in the socket meanwhile, so they keep their order, survive
// their sender's death, and push back on it, all as on a real network.
type delayLine struct {
	connection *connection
	link       *Link
	alarm      *alarm.Alarm
	crossed    time.Duration // when the last bytes left a capped link
}

func newDelayLine(c *connection) (*delayLine, error) {
	a, err := alarm.New()
	if err != nil {
		return nil, err
	}
	// A frame should wake the process once, when it is due, and not also when it
	// reaches the socket.
	c.socket.aroundWait = func(fd int, waiting bool) { muteArrivals(fd, !waiting) }
	return &delayLine{connection: c, link: c.inward, alarm: a}, nil
}

func (d *delayLine) close() { d.alarm.Close() }

// await waits for a frame to cross the link, and reports whether it did.
func (d *delayLine) await(h frameHeader) bool {
	bytes := int64(frameHeaderBytes + h.length)
	if !d.sleepUntil(h.due) || !d.awaitCapacity(bytes, h.due) || d.link.IsCut() {
		return false
	}
	d.link.bytes.Add(uint64(bytes))
	return true
}

// awaitCapacity takes turns with the link's other connections until the bytes
// have crossed. It gives up on a frame that has queued for longer than a
// sender's queue would have let it.
func (d *delayLine) awaitCapacity(bytes int64, due time.Duration) bool {
	if d.link.capacity.Load() > 0 && clock()-due > d.connection.peer.Class.patience() {
		return false
	}
	for bytes > 0 {
		capacity := d.link.capacity.Load()
		if capacity == 0 {
			break
		}
		turn := min(bytes, max(packetBytes, capacity/int64(time.Second/turnTime)))
		// Waking late wastes no capacity, but a long pause earns no burst.
		d.crossed = d.link.reserve(turn, capacity, max(due, d.crossed, clock()-turnTime))
		if !d.sleepUntil(d.crossed) {
			return false
		}
		bytes -= turn
	}
	return true
}

// sleepUntil reports whether the connection is still open at the given time.
func (d *delayLine) sleepUntil(t time.Duration) bool {
	const longestSleep = 100 * time.Millisecond
	for now := clock(); now < t; now = clock() {
		if d.connection.isClosed() {
			return false
		}
		d.alarm.Set(min(t, now+longestSleep).Truncate(wakeInterval) + wakeInterval - now)
		d.alarm.Wait()
	}
	return true
}
