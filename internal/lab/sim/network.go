package sim

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/transport"
)

// A network is the links between all processes.
type network struct {
	links [][]link // by sender and receiver
	pipes [topology.MaxRegions][topology.MaxRegions]pipe
	weather
	// jitter is the most that is added to a crossing between regions.
	jitter time.Duration
	// fingerprint covers every frame and its time, to show that runs repeat.
	fingerprint uint64
	// eavesdrop, if set, gets a copy of every frame, even one that is lost.
	eavesdrop func(from, to *process, frame []byte)
	// pooled is shown the buffers that frames are received in.
	pooled func(frame []byte)
}

// A link is one direction between two processes.
type link struct {
	// packetLoss is the share of packets that TCP has to send again.
	packetLoss float64
	cuts       int
	sockets    [transport.Classes]socket
}

// weather is the chance of each accident that a frame can have. The real
// transport only loses frames, but relays and reconnections can do the rest,
// so all classes but Calls must put up with it.
type weather struct {
	loss, repeat, straggle float64
	// delay is the longest that a straggler or a repeat is held up.
	delay time.Duration
}

func (n *network) init(processes int) {
	for range processes {
		n.links = append(n.links, make([]link, processes))
	}
}

func (n *network) link(from, to *process) *link { return &n.links[from.node.ID-1][to.node.ID-1] }

func (w *world) transmit(from, to *process, class transport.Class, frame []byte) {
	n := &w.network
	n.fingerprint = n.fingerprint*31 + xxhash.Sum64(frame) + uint64(w.now)
	if n.eavesdrop != nil {
		n.eavesdrop(from, to, bytes.Clone(frame))
	}
	link := n.link(from, to)
	if link.cuts > 0 || w.chance(n.loss) {
		return
	}
	frame = bytes.Clone(frame)
	patience, receiver := second, to.life
	if class == transport.Bulk {
		patience *= 10
	}
	w.carry(w.pipe(from.node.Region, to.node.Region), &link.sockets[class], len(frame), patience, func() {
		if link.cuts == 0 {
			w.propagate(from, to, receiver, class, frame)
		}
	})
}

// propagate takes a frame that has left its sender to the life that it is meant for.
func (w *world) propagate(from, to *process, receiver *life, class transport.Class, frame []byte) {
	n := &w.network
	latency := w.cluster.RTT[from.node.Region][to.node.Region]/2 + w.between(50*microsecond, 250*microsecond)
	if n.jitter > 0 && from.node.Region != to.node.Region {
		latency += w.between(0, n.jitter)
	}
	if class != transport.Calls {
		straggles := w.chance(n.straggle)
		if straggles || w.chance(n.repeat) {
			// It may well reach a later start of the process than it was meant for.
			w.after(latency+w.between(0, n.delay), func() { to.life.arrive(from, class, bytes.Clone(frame)) })
		}
		if straggles {
			return
		}
	}
	link := n.link(from, to)
	for wait := 3 * latency; link.packetLoss > 0 && wait < 5*second && w.chance(link.packetLoss); wait = 2*wait + 200*millisecond {
		latency += wait // and all that follows on the connection waits too
	}
	s := &link.sockets[class]
	s.arrives = max(s.arrives, w.now+latency)
	w.queue.push(s.arrives, func() { receiver.arrive(from, class, frame) })
}

func (l *life) arrive(from *process, class transport.Class, frame []byte) {
	if l != nil {
		l.do(func() { l.receive(from, class, frame) })
	}
}
