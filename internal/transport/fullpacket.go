package transport

// A path with a wrong MTU carries heartbeats, and drops the full packets that entries fill.
// Leases would then outlive all progress. So such a path is made to fail altogether, which
// leaders, owners and relays know how to get round. A connection opens only once a full packet
// has crossed each way. Whenever one ends, each of Control's has to carry another each way, or
// time out. All are tried, as the fault seldom has just one path, and the lead could go to each in turn.

import "time"

const (
	// maxPacketBytes is more than a jumbo frame. Only loopback has larger packets.
	maxPacketBytes = 16 << 10
	// paddingSequence marks a frame that is not delivered. Others are numbered from 1.
	paddingSequence = 0
	// wantsReturn is the first byte of padding that asks for the same in return.
	wantsReturn = 1
	// paddingInterval is the least time between two tries of the paths.
	paddingInterval = time.Second
)

// padding returns enough to fill one of the connection's packets.
func (c *connection) padding() []byte {
	bytes := 0
	_ = c.socket.Control(func(fd int) { bytes = segmentBytes(fd) })
	return make([]byte, min(bytes, maxPacketBytes))
}

// doubtPaths has the paths to all peers tried soon. Any goroutine may call it.
func (t *Transport) doubtPaths() {
	select {
	case t.doubts <- struct{}{}:
	default:
	}
}

func (t *Transport) paddingLoop() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.doubts:
			t.tryPaths()
			t.pause(paddingInterval)
		}
	}
}

func (t *Transport) tryPaths() {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for key, ch := range t.channels {
		if key.class == Control {
			ch.sendPadding()
		}
	}
}

func (ch *channel) sendPadding() {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	for _, c := range ch.connections {
		c.pad(wantsReturn)
	}
}

func (c *connection) onPadding(frame []byte) {
	if len(frame) == 1 && frame[0] == wantsReturn { // a ping
		c.signal(0)
	} else if len(frame) > 0 && frame[0] == wantsReturn {
		c.channel.mu.Lock()
		defer c.channel.mu.Unlock()
		c.pad(0)
	}
}

// pad sends a full packet. The caller holds the channel's mu.
func (c *connection) pad(first byte) {
	if c.path == nil { // an emulated one has no packets
		c.enqueuePadding(append([]byte{first}, c.padding()...))
	}
}

func (c *connection) enqueuePadding(frame []byte) {
	f := outgoing{frame: frame, kept: true} // so the connection's loop writes it
	f.length, f.sequence = uint32(len(frame)), paddingSequence
	c.enqueue(&f)
}
