package transport

import "github.com/homestead-db/homestead/internal/base/pool"

// Limits on repeated frames that wait for an earlier one.
const (
	maxEarlyFrames = 4096
	maxEarlyBytes  = 16 << 20
)

// An inbox delivers a channel's incoming frames in order, once each. It merges
// the stream, which has every frame that will ever come, with repeats, which
// may be sooner. It belongs to the channel's loop.
type inbox struct {
	receive func(frame []byte)

	incarnation uint64 // of the sender's channel
	delivered   uint64 // number of the last frame
	early       map[uint64][]byte
	earlyBytes  int
}

// deliver takes a frame from a connection's stream.
func (in *inbox) deliver(c *connection, sequence uint64, frame []byte) {
	if c.isClosed() {
		return
	}
	if in.incarnation != c.peer.Incarnation || sequence > in.delivered+1 { // those between are lost
		in.early, in.earlyBytes = nil, 0
		in.incarnation, in.delivered = c.peer.Incarnation, sequence-1
	}
	if sequence == in.delivered+1 {
		in.advance(frame)
	} else {
		pool.Put(frame)
	}
}

// awaits reports whether a repeat of the frame could still be of use.
func (in *inbox) awaits(c *connection, sequence uint64) bool {
	return in.incarnation == c.peer.Incarnation && sequence > in.delivered
}

// deliverRepeat takes a frame that was rebuilt from datagrams. It never skips
// one, since the stream may yet bring it.
func (in *inbox) deliverRepeat(c *connection, sequence uint64, frame []byte) {
	switch {
	case c.isClosed() || !in.awaits(c, sequence):
		pool.Put(frame)
	case sequence == in.delivered+1:
		in.advance(frame)
	case len(in.early) < maxEarlyFrames && in.earlyBytes < maxEarlyBytes:
		if in.early == nil {
			in.early = map[uint64][]byte{}
		}
		in.earlyBytes += len(frame) - len(in.early[sequence])
		in.early[sequence] = frame
	}
}

// advance delivers the next frame, and the early ones that follow it.
func (in *inbox) advance(frame []byte) {
	for more := true; more; {
		in.delivered++
		next := in.delivered + 1
		in.receive(frame)
		frame, more = in.early[next]
		delete(in.early, next)
		in.earlyBytes -= len(frame)
	}
}
