package netem

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// wakeInterval is the grid on which frames arrive, so that those of all connections
	// share wake-ups.
	wakeInterval = 250 * time.Microsecond
	// turnTime is how long a connection has a capped link before the next one.
	turnTime = 2 * time.Millisecond
)

// A Path is one connection's use of the links to and from its peer, as a transport.Path.
//
// The sender stamps each frame with the time at which it is due, and the receiver holds it
// until then. So frames keep their order and survive their sender's death, as on a real
// network.
type Path struct {
	links           *Links
	self            topology.Region
	outward, inward *Link
	timeout         time.Duration
	sent, lost      atomic.Uint32 // packets

	// These belong to the connection's loop.
	stream, repeats line
}

// Path returns the way between this process's region and a peer's, or nil if they are the
// same and the link inside it has no delay. A frame that queues for longer than the timeout
// is lost, as it would have been in its sender's queue.
func (l *Links) Path(self, peer topology.Region, timeout time.Duration) *Path {
	if self == peer && l.Between(self, self).delay.Load() == 0 {
		return nil
	}
	return &Path{links: l, self: self, outward: l.Between(self, peer), inward: l.Between(peer, self), timeout: timeout}
}

// Depart implements transport.Path.
func (p *Path) Depart(bytes int) (due time.Duration, ok bool) {
	if p.outward.IsCut() {
		return 0, false
	}
	due, sent, lost := p.outward.streamArrival(bytes)
	p.sent.Add(sent)
	p.lost.Add(lost)
	return due, true
}

// DepartRepeat implements transport.Path.
func (p *Path) DepartRepeat(bytes int) (due time.Duration, ok bool) {
	return p.outward.datagramArrival(bytes)
}

// Loses implements transport.Path.
func (p *Path) Loses() bool { return p.outward.loses() }

// Packets implements transport.Path.
func (p *Path) Packets() (sent, retransmitted uint32) { return p.sent.Load(), p.lost.Load() }

// Open implements transport.Path.
func (p *Path) Open(loop *poll.Loop, arrive, arriveRepeat func(sequence uint64, frame []byte), shrunk func()) {
	p.stream = line{path: p, arrive: arrive, shrunk: shrunk, timer: loop.NewTimer(p.stream.advance)}
	p.repeats = line{path: p, arrive: arriveRepeat, shrunk: shrunk, timer: loop.NewTimer(p.repeats.advance)}
}

// LeastDelay implements transport.Path.
func (p *Path) LeastDelay() (least time.Duration) {
	for from := range topology.Region(topology.MaxRegions) {
		if delay := time.Duration(p.links.Between(from, p.self).delay.Load()); from != p.self && delay > 0 && (least == 0 || delay < least) {
			least = delay
		}
	}
	return least
}

// Overtakes implements transport.Path. On a capped link, a frame of the stream may be later than its stamp.
func (p *Path) Overtakes(due time.Duration, sequence uint64) bool {
	frames := p.stream.frames
	i, found := slices.BinarySearchFunc(frames, sequence, func(f held, s uint64) int { return cmp.Compare(f.sequence, s) })
	return !found || onGrid(due) < onGrid(frames[i].due) || p.inward.capacity.Load() > 0
}

// Forget implements transport.Path. On a capped link those frames still have to take their turns.
func (p *Path) Forget(upTo uint64) {
	l := &p.stream
	for len(l.frames) > 0 && l.frames[0].sequence <= upTo && p.inward.capacity.Load() == 0 {
		f := l.shift()
		p.inward.bytes.Add(uint64(f.bytes))
		pool.Put(f.frame)
		if l.timer.Stop(); len(l.frames) > 0 {
			l.timer.Set(onGrid(l.frames[0].due))
		}
	}
}

// Carry implements transport.Path.
func (p *Path) Carry(due time.Duration, sequence uint64, frame []byte, bytes int) {
	p.stream.add(held{due, sequence, frame, int64(bytes)})
}

// CarryRepeat implements transport.Path. A repeat has had its share of the capacity.
func (p *Path) CarryRepeat(due time.Duration, sequence uint64, frame []byte) {
	p.repeats.add(held{due, sequence, frame, 0})
}

// Held implements transport.Path.
func (p *Path) Held() (bytes int) { return int(p.stream.bytes) }

// Close implements transport.Path.
func (p *Path) Close() {
	p.stream.timer.Stop()
	p.repeats.timer.Stop()
}

type held struct {
	due      time.Duration
	sequence uint64
	frame    []byte
	bytes    int64 // on the link
}

// A line is the frames that are on their way, in order.
type line struct {
	path   *Path
	arrive func(sequence uint64, frame []byte)
	shrunk func()
	timer  *poll.Timer

	frames   []held
	bytes    int64
	reserved int64         // of the first frame's bytes, on a capped link
	crossed  time.Duration // when those will have left it
	lastDue  time.Duration
}

func (l *line) add(f held) {
	f.due = max(f.due, l.lastDue)
	l.lastDue = f.due
	if l.frames, l.bytes = append(l.frames, f), l.bytes+f.bytes; len(l.frames) == 1 {
		l.timer.Set(onGrid(f.due))
	}
}

func (l *line) shift() held {
	f := l.frames[0]
	l.frames[0] = held{}
	l.frames, l.bytes, l.reserved = l.frames[1:], l.bytes-f.bytes, 0
	return f
}

func onGrid(t time.Duration) time.Duration { return t.Truncate(wakeInterval) + wakeInterval }

func (l *line) advance() {
	defer l.shrunk()
	for link, now := l.path.inward, poll.Now(); len(l.frames) > 0; {
		f := l.frames[0]
		if at := max(f.due, l.crossed); now < at {
			l.timer.Set(onGrid(at))
			return
		}
		capacity := link.capacity.Load()
		stale := capacity > 0 && l.reserved == 0 && now-f.due > l.path.timeout
		if capacity > 0 && l.reserved < f.bytes && !stale {
			// It takes turns with the link's other connections. Waking late wastes no
			// capacity, but a long pause earns no burst.
			turn := min(f.bytes-l.reserved, max(packetBytes, capacity/int64(time.Second/turnTime)))
			l.crossed = link.reserve(turn, capacity, max(f.due, l.crossed, now-turnTime))
			l.reserved += turn
			continue
		}
		if l.shift(); !stale && !link.IsCut() {
			link.bytes.Add(uint64(f.bytes))
			l.arrive(f.sequence, f.frame)
		}
	}
}
