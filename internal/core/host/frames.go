package host

import (
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/transport"
)

// frameBytes is the size at which a frame leaves without waiting for more.
const frameBytes = 1 << 20

// messages are all that nodes say to each other.
var messages = wire.NewUnion(
	&group.Raft{}, &group.Heartbeat{}, &group.Pulse{}, &group.Hello{}, &group.Welcome{},
	&cell.Letter{}, &snapshot.Request{}, &snapshot.Chunk{}, &cell.Announcement{},
	&router.Dispatch{}, &router.Outcome{}, &router.Locate{},
	&directory.Ping{}, &directory.Fetch{}, &directory.Record{}, &directory.News{}, &group.Bootstrap{},
	&clock.Query{}, &clock.Answer{}, &cell.ReadIndex{}, &cell.Shortage{}, &flow.Probe{}, &flow.Echo{},
	&flow.TurnRequest{}, &flow.TurnGrant{}, &router.Inquiry{}, &group.EntryRequest{}, &group.EntryResponse{},
)

// codeMessage codes one element of a frame, which is a stamp and then a plain run
// of them.
func codeMessage(c *wire.Codec, shard *topology.Shard, message *wire.Value) {
	wire.Int(c, shard)
	messages.Code(c, message)
}

// Accept appends the events in a frame from another process, and keeps the
// frame. It answers that process's reads on the spot where it can. Any goroutine
// may call it, but one sender's frames of one class must come in order.
func (h *Host) Accept(from topology.NodeID, frame []byte, events []Event) ([]Event, error) {
	first, c := len(events), wire.Decoder(frame)
	c.Stamp()
	if c.Require(c.Since(wire.Oldest)); c.Err() != nil {
		return events, c.Err()
	}
	h.format.Raise(c.Version())
	for c.More() {
		events = append(events, Event{from: from})
		e := &events[len(events)-1]
		codeMessage(&c, &e.shard, &e.message)
		if c.Require(int(e.shard) < len(h.byShard)); c.Err() != nil {
			events = events[:len(events)-1]
			break
		}
		h.clockProbe(e)
	}
	if slices.ContainsFunc(events[first:], Event.IsCall) {
		events = events[:first+len(h.intercept(from, events[first:]))]
	}
	return events, c.Err()
}

// lookaheadCalls are announced to the router at a time.
const lookaheadCalls = 32

// An interception is the memory for answering one frame's reads.
type interception struct {
	replies frame
	outcome router.Outcome
	message wire.Value
	keys    [][]byte
}

var interceptions = sync.Pool{New: func() any { return new(interception) }}

// intercept answers the reads that need no waiting, and returns the other events.
func (h *Host) intercept(from topology.NodeID, events []Event) (rest []Event) {
	s := interceptions.Get().(*interception)
	rest, s.message, s.replies.address = events[:0], &s.outcome, address{from, transport.Calls}
	for some := range slices.Chunk(events, lookaheadCalls) {
		h.Expect(s.firstKeys(some))
		for _, e := range some {
			if m, ok := e.message.(*router.Dispatch); !ok || !h.router.Intercept(e.shard, m, &s.outcome) {
				rest = append(rest, e)
			} else if h.outbox.put(&s.replies, &e.shard, &s.message) {
				s.outcome = router.Outcome{}
			}
		}
	}
	h.outbox.send(&s.replies)
	clear(s.keys[:cap(s.keys)])
	interceptions.Put(s)
	return rest
}

// firstKeys returns the first argument of each call's first command.
func (s *interception) firstKeys(events []Event) [][]byte {
	s.keys = s.keys[:0]
	for _, e := range events {
		if m, ok := e.message.(*router.Dispatch); ok && len(m.Call.Program.Commands) > 0 && len(m.Call.Program.Commands[0]) > 1 {
			s.keys = append(s.keys, m.Call.Program.Commands[0][1])
		}
	}
	return s.keys
}

// outbox gathers all cells' messages into one frame for each peer and class.
type outbox struct {
	env    Env
	format *wire.Format
	reads  func(topology.NodeID, transport.Class) wire.Version // or nil
	frames map[address]*frame
	filled []*frame
	local  []Event // this node's messages to itself

	gauges    *flow.Gauges
	convoys   map[convoy]time.Duration // and when each ends
	disbandAt time.Duration            // those that have
}

type address struct {
	node  topology.NodeID
	class transport.Class
}

type frame struct {
	address
	wire.Codec
	format wire.Version // the cluster's, when the frame was begun
	listed bool
}

func (o *outbox) init(cfg Config, format *wire.Format) {
	*o = outbox{env: cfg.Env, format: format, reads: cfg.PeerReads, frames: make(map[address]*frame)}
	o.gauges, o.convoys = flow.NewGauges(gaugeEnv{cfg.Env, o}), make(map[convoy]time.Duration)
}

func (o *outbox) add(to topology.NodeID, class transport.Class, shard topology.Shard, message wire.Value) {
	f := o.frames[address{to, class}]
	if f == nil {
		f = &frame{address: address{to, class}}
		o.frames[f.address] = f
	}
	if !f.listed {
		f.listed, o.filled = true, append(o.filled, f)
	}
	o.put(f, &shard, &message)
}

// put adds a message to a frame, and reports whether that filled and sent it. Any
// goroutine may call it, and send, with a frame of its own.
func (o *outbox) put(f *frame, shard *topology.Shard, message *wire.Value) (filled bool) {
	if format := o.format.Version(); len(f.Buffer()) == 0 || format != f.format {
		o.begin(f, format)
	}
	if f.Version() < f.format && !messages.Has(f.Version(), *message) {
		return false // a gateway of the previous release does without it
	}
	codeMessage(&f.Codec, shard, message)
	if filled = len(f.Buffer()) >= frameBytes; filled {
		o.send(f)
		f.Codec = wire.Codec{}
	}
	return filled
}

// begin starts a frame in the cluster's format, or in the last that its peer reads.
func (o *outbox) begin(f *frame, format wire.Version) {
	o.send(f)
	version := format
	if format > wire.Oldest && o.reads != nil {
		version = min(format, o.reads(f.node, f.class))
	}
	f.format, f.Codec = format, version.Encoder(f.Buffer())
	f.Stamp()
}

func (o *outbox) send(f *frame) {
	if len(f.Buffer()) > 0 {
		o.env.Send(f.node, f.class, f.Buffer())
		f.Reset()
	}
}

func (o *outbox) loopBack(e Event) { o.local = append(o.local, e) }

// flush sends all frames. It hands this node's own messages to handle, and
// reports whether there were any.
func (o *outbox) flush(handle func(Event)) bool {
	for _, f := range o.filled {
		o.send(f)
		f.listed = false
	}
	o.filled = o.filled[:0]
	if len(o.frames) > maxIdleFrames {
		clear(o.frames)
	}
	local := o.local
	o.local = nil
	for _, e := range local {
		handle(e)
	}
	return len(local) > 0
}

// maxIdleFrames bounds the buffers kept for peers, as gateways come and go.
const maxIdleFrames = 1024
