package host

import (
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/dispute"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/core/quiescence"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/transport"
)

// messages are all that nodes say to each other.
var messages = wire.NewUnion(
	&group.Raft{}, &group.Heartbeat{}, &group.HeartbeatResponse{}, &group.RejoinRequest{}, &group.RejoinResponse{},
	&relay.Envelope{}, &snapshot.Request{}, &snapshot.Chunk{}, &cell.Announcement{},
	&router.Dispatch{}, &router.Outcome{}, &router.Locate{},
	&directory.Ping{}, &directory.Fetch{}, &directory.Record{}, &directory.News{}, &group.Bootstrap{},
	&clock.Query{}, &clock.Answer{}, &cell.ReadIndex{}, &cell.Shortage{}, &flow.Probe{}, &flow.Echo{},
	&flow.Booking{}, &flow.TurnRequest{}, &flow.TurnGrant{}, &router.Inquiry{}, &router.Pull{}, &router.Piece{}, &group.EntryRequest{}, &group.EntryResponse{},
	&cell.Salvage{},
).Since(4, &founding.Query{}, &founding.Answer{}, &router.Floor{}).Since(5, &group.RemnantRequest{}, &group.RemnantResponse{}, &dispute.Statement{}, &dispute.Verdict{}).
	Since(6, &stream.Hold{}, &stream.Query{}, &stream.Watermark{}, &directory.Barrier{}, &cell.Handover{}, &relay.Passed{}, &proxy.Reads{}).
	Since(7, &watches.Question{}, &watches.Answer{}).
	From(100).Since(quiescence.Since, &quiescence.Repeats{})

// A frame is a head, and then a plain run of messages.
const headBytes = wire.StampBytes + wire.FixedBytes

// codeHead codes a stamp, and the founding that the sender is of.
func codeHead(c *wire.Codec, id *founding.ID) {
	c.Stamp()
	wire.Fixed(c, id)
}

// codeMessage codes one message of a frame.
func codeMessage(c *wire.Codec, shard *topology.Shard, message *wire.Value) {
	wire.Int(c, shard)
	messages.Code(c, message)
}

// Accept appends the events in a frame from another process, and takes over the
// frame, up to its capacity. It answers that process's reads on the spot where it can. Any goroutine
// may call it, but one sender's frames of one class must come in order.
func (h *Host) Accept(from topology.NodeID, class transport.Class, frame []byte, events []Event) ([]Event, error) {
	var ref *pool.Ref
	if class.Pooled() {
		ref = pool.Share(frame)
		defer ref.Release()
	}
	first, c := len(events), wire.DecoderOf(frame, ref)
	var id founding.ID
	codeHead(&c, &id)
	if c.Require(c.Since(wire.Oldest)); c.Err() != nil {
		return events, c.Err()
	}
	ours := id == h.founding.ID()
	if ours {
		h.format.Raise(c.Version())
	} else if h.founding.ID() == 0 && id != 0 {
		if c.Version() < wire.Floor { // to join would be to raise it
			return events, transport.UnfinishedUpgrade(from, c.Version())
		}
		h.overheard.Store(&foundingFormat{id, c.Version()})
	}
	for c.More() {
		events = append(events, Event{from: from})
		e := &events[len(events)-1]
		codeMessage(&c, &e.shard, &e.message)
		if c.Require(e.shard < topology.Slots); c.Err() != nil {
			events = events[:len(events)-1]
			break
		} else if int(e.shard) >= len(h.byShard) { // this process has yet to make room for it
			events = events[:len(events)-1]
		} else if ours {
			h.clockProbe(e)
		}
	}
	if !ours {
		events = append(events[:first], fromStranger(from, id, events[first:])...)
	} else if slices.ContainsFunc(events[first:], Event.mayRead) {
		events = events[:first+len(h.intercept(from, events[first:]))]
	}
	return events, c.Err()
}

// replyFrameBytes of replies leave without waiting for more. So their buffer is used again, and stays in the processor's cache.
const replyFrameBytes = 64 << 10

// An interception is the memory for answering one frame's reads.
type interception struct {
	encoder
	replies   frame
	outcome   router.Outcome
	batches   proxy.Answerer
	questions []*proxy.Reads
}

var interceptions = sync.Pool{New: func() any { return new(interception) }}

// intercept answers the reads that need no waiting, and returns the other events.
func (h *Host) intercept(from topology.NodeID, events []Event) (rest []Event) {
	s := interceptions.Get().(*interception)
	rest, s.encoder, s.replies.address = events[:0], h.newEncoder(), address{from, transport.Calls}
	reply := func(shard topology.Shard, message wire.Value) {
		if s.put(&s.replies, shard, message); len(s.full) > 0 || len(s.replies.bytes) >= replyFrameBytes {
			s.send(&s.replies)
		}
	}
	for _, e := range events {
		if m, ok := e.message.(*proxy.Reads); ok && !m.Answer {
			s.questions = append(s.questions, m)
		} else if m, ok := e.message.(*router.Dispatch); !ok || !h.router.Intercept(e.shard, m, &s.outcome) {
			rest = append(rest, e)
		} else if reply(e.shard, &s.outcome); len(s.outcome.Result.Reply) >= frameBytes {
			s.outcome = router.Outcome{}
		}
	}
	s.batches.Answer(s.questions, h, h.env.Now, func(m *proxy.Reads) {
		reply(0, m)
		m.Release()
	})
	clear(s.questions)
	s.questions = s.questions[:0]
	s.send(&s.replies)
	interceptions.Put(s)
	return rest
}

func (e Event) mayRead() bool {
	m, batch := e.message.(*proxy.Reads)
	return batch && !m.Answer || e.IsCall()
}
