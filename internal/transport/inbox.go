package transport

import "sync"

// An inbox delivers a channel's incoming frames in order, once each.
type inbox struct {
	receive func(frame []byte)

	mu          sync.Mutex // held while receive runs
	incarnation uint64     // of the sender's channel
	delivered   uint64     // number of the last frame
}

// deliver takes a frame from a connection's stream.
func (in *inbox) deliver(c *connection, sequence uint64, frame []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if c.isClosed() {
		return
	}
	if in.incarnation != c.peer.Incarnation {
		in.incarnation, in.delivered = c.peer.Incarnation, 0
	}
	if sequence > in.delivered {
		in.delivered = sequence
		in.receive(frame)
	}
}
