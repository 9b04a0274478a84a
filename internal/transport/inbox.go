package transport

import (
	"sync"
	"sync/atomic"
)

// Limits on repeated frames that wait for an earlier one.
const (
	maxEarlyFrames = 4096
	maxEarlyBytes  = 16 << 20
)

// An inbox delivers a channel's incoming frames in order, once each. It merges
// the stream, which has every frame that will ever come, with repeats, which
// may be sooner.
type inbox struct {
	receive func(frame []byte)

	mu          sync.Mutex    // held while receive runs, and to change anything
	incarnation atomic.Uint64 // of the sender's channel
	delivered   atomic.Uint64 // number of the last frame
	early       map[uint64][]byte
	earlyBytes  int
}

// deliver takes a frame from a connection's stream.
func (in *inbox) deliver(c *connection, sequence uint64, frame []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if c.isClosed() {
		return
	}
	fresh := in.incarnation.Swap(c.peer.Incarnation) != c.peer.Incarnation
	if fresh || sequence > in.delivered.Load()+1 { // those between are lost
		in.early, in.earlyBytes = nil, 0
		in.delivered.Store(sequence - 1)
	}
	if sequence == in.delivered.Load()+1 {
		in.advance(frame)
	}
}

// awaits reports whether a repeat of the frame could still be of use.
func (in *inbox) awaits(c *connection, sequence uint64) bool {
	return in.incarnation.Load() == c.peer.Incarnation && sequence > in.delivered.Load()
}

// deliverRepeat takes a frame that was rebuilt from datagrams. It never skips
// one, since the stream may yet bring it.
func (in *inbox) deliverRepeat(c *connection, sequence uint64, frame []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case c.isClosed() || !in.awaits(c, sequence):
	case sequence == in.delivered.Load()+1:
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
		next := in.delivered.Add(1) + 1
		in.receive(frame)
		frame, more = in.early[next]
		delete(in.early, next)
		in.earlyBytes -= len(frame)
	}
}
