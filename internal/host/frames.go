package host

import (
	"github.com/homestead-db/homestead/internal/cell"
	"github.com/homestead-db/homestead/internal/directory"
	"github.com/homestead-db/homestead/internal/group"
	"github.com/homestead-db/homestead/internal/router"
	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/transport"
	"github.com/homestead-db/homestead/internal/wire"
)

// frameBytes is the size at which a frame leaves without waiting for more.
const frameBytes = 1 << 20

// messages are all that nodes say to each other. The transport's handshake
// carries the version of this list, and of their layouts.
var messages = wire.NewUnion(
	&group.Raft{}, &group.Heartbeat{}, &group.Pulse{}, &group.Hello{}, &group.Welcome{},
	&cell.Letter{}, &cell.Pull{}, &cell.Chunk{}, &cell.Announcement{},
	&router.Dispatch{}, &router.Outcome{}, &router.Locate{},
	&directory.Ping{}, &directory.Fetch{}, &directory.Record{}, &directory.News{},
)

// codeMessage codes one element of a frame, which is a plain run of them.
func codeMessage(c *wire.Codec, shard *topology.Shard, message *wire.Value) {
	wire.Int(c, shard)
	messages.Code(c, message)
}

// Accept appends the events in a frame from another process, and keeps the
// frame. It answers that process's reads on the spot where it can. Any goroutine
// may call it, but one sender's frames of one class must come in order.
func (h *Host) Accept(from topology.NodeID, frame []byte, events []Event) ([]Event, error) {
	var replies wire.Codec
	c := wire.Decoder(frame)
	for c.More() {
		e := Event{from: from}
		codeMessage(&c, &e.shard, &e.message)
		if c.Require(int(e.shard) < len(h.byShard)); c.Err() != nil {
			break
		}
		if m, ok := e.message.(*router.Dispatch); ok {
			if outcome := h.router.Intercept(e.shard, m); outcome != nil {
				e.message = outcome
				codeMessage(&replies, &e.shard, &e.message)
				if len(replies.Buffer()) >= frameBytes {
					h.env.Send(from, transport.Calls, replies.Buffer())
					replies.Reset()
				}
				continue
			}
		}
		events = append(events, e)
	}
	if len(replies.Buffer()) > 0 {
		h.env.Send(from, transport.Calls, replies.Buffer())
	}
	return events, c.Err()
}

// outbox gathers all cells' messages into one frame for each peer and class.
type outbox struct {
	env    Env
	frames map[address]*frame
	filled []*frame
	local  []Event // this node's messages to itself
}

type address struct {
	node  topology.NodeID
	class transport.Class
}

type frame struct {
	address
	wire.Codec
	listed bool
}

func (o *outbox) init(env Env) { o.env, o.frames = env, make(map[address]*frame) }

func (o *outbox) add(to topology.NodeID, class transport.Class, shard topology.Shard, message wire.Value) {
	f := o.frames[address{to, class}]
	if f == nil {
		f = &frame{address: address{to, class}}
		o.frames[f.address] = f
	}
	if !f.listed {
		f.listed, o.filled = true, append(o.filled, f)
	}
	codeMessage(&f.Codec, &shard, &message)
	if len(f.Buffer()) >= frameBytes {
		o.env.Send(to, class, f.Buffer())
		f.Codec = wire.Codec{}
	}
}

func (o *outbox) loopBack(e Event) { o.local = append(o.local, e) }

// flush sends all frames. It hands this node's own messages to handle, and
// reports whether there were any.
func (o *outbox) flush(handle func(Event)) bool {
	for _, f := range o.filled {
		if len(f.Buffer()) > 0 {
			o.env.Send(f.node, f.class, f.Buffer())
		}
		f.Reset()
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
