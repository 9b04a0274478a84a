package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	packetBytes = 1500
	// frameHeaderBytes are charged for each frame, as on a real connection.
	frameHeaderBytes = 20
	// turnTime is how long a connection has a pipe before the next one.
	turnTime = 2 * millisecond
)

// A pipe is the bandwidth from one region to another, or within one. The connections
// that have something to send take turns at it, as TCP's roughly do.
type pipe struct {
	caps []int // in bytes a second; the least holds, and with none there is no limit
	busy []*socket
	// carried counts the bytes that have crossed, with or without a cap.
	carried int
}

// A socket is the sending side of one class on a link.
type socket struct {
	queue   []queuedFrame
	arrives time.Duration // the last frame that kept its order
}

type queuedFrame struct {
	bytesLeft int
	dropAt    time.Duration // unless it has begun by then
	crossed   func()
}

func (w *world) pipe(from, to topology.Region) *pipe { return &w.network.pipes[from][to] }

// layPipes gives the links between regions the layout's bandwidth.
func (w *world) layPipes() {
	for from := range topology.Region(w.regions) {
		for to := range topology.Region(w.regions) {
			if from != to && w.bandwidth > 0 {
				w.pipe(from, to).caps = []int{w.bandwidth}
			}
		}
	}
}

// throttle caps each direction between two regions. Given one twice, it caps all
// that its processes send each other.
func (w *world) throttle(a, b topology.Region, bytesPerSecond int) (lift func()) {
	pipes := slices.Compact([]*pipe{w.pipe(a, b), w.pipe(b, a)})
	for _, p := range pipes {
		p.caps = append(p.caps, bytesPerSecond)
	}
	name := fmt.Sprintf("cap %s and %s at %d B/s", w.cluster.Regions[a], w.cluster.Regions[b], bytesPerSecond)
	return w.record(history.Fault{Name: name}, func() {
		for _, p := range pipes {
			i := slices.Index(p.caps, bytesPerSecond)
			p.caps = slices.Delete(p.caps, i, i+1)
		}
	})
}

// throttleAll caps every link between two regions.
func (w *world) throttleAll(bytesPerSecond int) (lift func()) {
	var lifts []func()
	for a := range topology.Region(w.regions) {
		for b := range a {
			lifts = append(lifts, w.throttle(a, b, bytesPerSecond))
		}
	}
	return func() {
		for _, lift := range lifts {
			lift()
		}
	}
}

// carry calls crossed once a frame has had its share of a pipe, or never if it has
// had to queue for longer than patience.
func (w *world) carry(p *pipe, s *socket, bytes int, patience time.Duration, crossed func()) {
	if bytes += frameHeaderBytes; len(p.caps) == 0 && len(s.queue) == 0 {
		p.carried += bytes
		crossed()
		return
	}
	if s.queue = append(s.queue, queuedFrame{bytes, w.now + patience, crossed}); len(s.queue) == 1 {
		if p.busy = append(p.busy, s); len(p.busy) == 1 {
			w.takeTurn(p)
		}
	}
}

// takeTurn lets the first of a pipe's busy sockets send, and then puts it last.
func (w *world) takeTurn(p *pipe) {
	s := p.busy[0]
	bytes, took := 0, time.Duration(0)
	for _, f := range s.queue {
		bytes += f.bytesLeft
	}
	if len(p.caps) > 0 {
		rate := slices.Min(p.caps)
		bytes = min(bytes, max(packetBytes, rate/int(second/turnTime)))
		took = time.Duration(bytes) * second / time.Duration(rate)
	}
	w.after(took, func() {
		p.carried += bytes
		s.advance(bytes, w.now)
		if p.busy = p.busy[1:]; len(s.queue) > 0 {
			p.busy = append(p.busy, s)
		}
		if len(p.busy) > 0 {
			w.takeTurn(p)
		}
	})
}

func (s *socket) advance(bytes int, now time.Duration) {
	for len(s.queue) > 0 {
		f := &s.queue[0]
		if f.bytesLeft > bytes {
			f.bytesLeft -= bytes
			return
		}
		bytes -= f.bytesLeft
		f.crossed()
		s.queue = s.queue[1:]
		for len(s.queue) > 0 && now > s.queue[0].dropAt {
			s.queue = s.queue[1:]
		}
	}
}
