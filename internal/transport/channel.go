package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

// holdTime is how long a frame waits for a connection.
const holdTime = time.Second

type channelKey struct {
	peer  topology.NodeID
	class Class
}

// A channel is the traffic of one class with one peer, in both directions.
//
// It has two connections when both ends dialled at once. Each end sends on its
// oldest one until that fails. Frames are numbered, so that the receiver can
// discard what a failed connection still yields after its successor has begun.
type channel struct {
	transport *Transport
	channelKey
	// incarnation tells the peer when the numbering has started again.
	incarnation uint64
	used        atomic.Bool // since the last sweep
	inbox       inbox

	mu          sync.Mutex
	connections []*connection // oldest first
	sequence    uint64        // of the last frame sent
	held        []heldFrame   // waiting for a connection, oldest first
	heldBytes   int
	dialling    bool
	unreachable bool // the last dial failed, and the log says so
	idleSince   time.Duration
	closed      bool
}

type heldFrame struct {
	frame []byte
	since time.Duration
}

func newChannel(t *Transport, key channelKey) *channel {
	ch := &channel{transport: t, channelKey: key, incarnation: rand.Uint64(), idleSince: clock()}
	ch.inbox.receive = func(frame []byte) {
		ch.markUsed()
		t.framesReceived.Add(1)
		t.bytesReceived.Add(uint64(len(frame)))
		t.options.Receive(key.peer, key.class, frame)
	}
	return ch
}

func (ch *channel) markUsed() {
	if !ch.used.Load() {
		ch.used.Store(true)
	}
}

// send reports whether the frame was written or queued.
func (ch *channel) send(frame []byte) bool {
	ch.markUsed()
	ch.mu.Lock()
	if len(ch.connections) == 0 {
		defer ch.mu.Unlock()
		return ch.hold(frame)
	}
	c := ch.connections[0]
	queued := ch.enqueue(c, frame)
	sequence := ch.sequence
	ch.mu.Unlock()
	c.socket.flush()
	// Loss must be noticed even while it keeps the queue full.
	if c.repeater != nil && c.repeater.isNeeded() && queued && c.repeater.repeat(sequence, frame) {
		ch.transport.framesRepeated.Add(1)
	}
	return queued
}

// enqueue numbers a frame and queues it on a connection. The caller holds mu.
func (ch *channel) enqueue(c *connection, frame []byte) bool {
	if !c.enqueue(ch.sequence+1, frame) {
		return false
	}
	ch.sequence++
	return true
}

// hold keeps a frame until there is a connection. The caller holds mu.
func (ch *channel) hold(frame []byte) bool {
	if ch.closed || ch.peer >= FirstGatewayID {
		return false
	}
	if !ch.dialling {
		ch.dialling = true
		ch.transport.workers.Go(ch.dialLoop)
	}
	now := clock()
	ch.dropHeldBefore(now - holdTime)
	if ch.heldBytes+len(frame) > maxQueuedBytes {
		return false
	}
	ch.held = append(ch.held, heldFrame{bytes.Clone(frame), now})
	ch.heldBytes += len(frame)
	return true
}

func (ch *channel) dropHeldBefore(limit time.Duration) {
	for len(ch.held) > 0 && ch.held[0].since < limit {
		ch.heldBytes -= len(ch.held[0].frame)
		ch.held[0] = heldFrame{}
		ch.held = ch.held[1:]
		ch.transport.framesDropped.Add(1)
	}
}

// attach starts using a connection whose handshake is complete.
func (ch *channel) attach(c *connection) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.closed {
		c.close()
		return
	}
	// The peer dials only when it has no connection, so others that we have are
	// dead, unless they are so new that it had not seen them yet.
	ch.connections = slices.DeleteFunc(ch.connections, func(old *connection) bool {
		dead := old.peer.Incarnation != c.peer.Incarnation ||
			c.accepted && (old.accepted || c.opened-old.opened > ch.class.patience())
		if dead {
			old.close()
		}
		return dead
	})
	ch.connections = append(ch.connections, c)
	c.inbox = &ch.inbox
	if ch.unreachable {
		ch.unreachable = false
		ch.transport.options.Logger.Info("reached peer", "peer", ch.peer, "class", ch.class)
	}

	ch.dropHeldBefore(clock() - holdTime)
	for _, h := range ch.held {
		ch.enqueue(c, h.frame)
	}
	ch.held, ch.heldBytes = nil, 0
	c.socket.flush()

	ch.transport.connections.Add(1)
	ch.transport.workers.Go(func() {
		err := c.readLoop()
		ch.transport.options.Logger.Debug("connection ended", "peer", ch.peer, "class", ch.class, "error", err)
		ch.detach(c)
	})
}

func (ch *channel) detach(c *connection) {
	c.close()
	ch.mu.Lock()
	ch.connections = slices.DeleteFunc(ch.connections, func(other *connection) bool { return other == c })
	ch.mu.Unlock()
	ch.transport.connections.Add(-1)
}

// closeIfIdle closes the connections of a channel that has carried nothing for
// the given time, and reports whether that was so.
func (ch *channel) closeIfIdle(idle time.Duration) bool {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.used.Swap(false) {
		ch.idleSince = clock()
		return false
	}
	if clock()-ch.idleSince < idle {
		return false
	}
	ch.disconnect()
	return true
}

func (ch *channel) close() {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	ch.closed = true
	ch.disconnect()
}

func (ch *channel) disconnect() {
	for _, c := range ch.connections {
		c.close()
	}
	ch.connections = nil
}
