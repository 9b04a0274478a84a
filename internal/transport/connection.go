package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// frameHeaderBytes is the size of a frameHeader on the wire.
const frameHeaderBytes = 20

// A frameHeader precedes each frame in a connection's stream.
type frameHeader struct {
	length   uint32
	sequence uint64
	due      time.Duration // when an emulated link lets the frame arrive; else 0
}

func (h frameHeader) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, h.length)
	b = binary.BigEndian.AppendUint64(b, h.sequence)
	return binary.BigEndian.AppendUint64(b, uint64(h.due))
}

func parseFrameHeader(b []byte) frameHeader {
	return frameHeader{binary.BigEndian.Uint32(b), binary.BigEndian.Uint64(b[4:]), time.Duration(binary.BigEndian.Uint64(b[12:]))}
}

// readFrame reads a frame into new memory, using scratch for its header.
func readFrame(r io.Reader, scratch *[frameHeaderBytes]byte) (frameHeader, []byte, error) {
	if _, err := io.ReadFull(r, scratch[:]); err != nil {
		return frameHeader{}, nil, err
	}
	h := parseFrameHeader(scratch[:])
	if h.length > MaxFrameBytes {
		return frameHeader{}, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", h.length, MaxFrameBytes)
	}
	frame := make([]byte, h.length)
	_, err := io.ReadFull(r, frame)
	return h, frame, err
}

// A connection is a stream of frames in each direction.
type connection struct {
	socket   *socket
	stream   io.ReadWriter // the socket, or TLS over it
	peer     hello
	accepted bool // the peer dialled
	opened   time.Duration
	inbox    *inbox
	writer   writer

	token    uint64    // that the peer's datagrams must bear, or 0
	repeater *repeater // or nil

	// Set if the peer is in another region of an emulated network.
	outward, inward            *Link
	emulatedSent, emulatedLost atomic.Uint32 // packets

	closeOnce sync.Once
	closed    chan struct{}
}

// prepare sets the connection up for its peer and class, after the handshake.
func (c *connection) prepare(t *Transport) (err error) {
	o := &t.options
	distant := c.peer.Region != o.Region
	if distant && o.Links != nil {
		c.outward = o.Links.Between(o.Region, c.peer.Region)
		c.inward = o.Links.Between(c.peer.Region, o.Region)
	}
	if distant && !c.peer.Class.wantsThroughput() {
		if c.repeater, err = newRepeater(t, c); err != nil {
			return err
		}
	}
	c.writer.queue.classBytes = &t.queuedBytes[c.peer.Class]
	c.socket.startBuffering()
	return c.socket.control(func(fd int) {
		giveUpAfter(fd, c.peer.Class.patience())
		tolerateLoss(fd, distant && c.outward == nil && c.peer.Class.wantsThroughput())
		if distant && c.outward == nil {
			sizeForDistance(fd)
		}
	})
}

func (c *connection) countPackets() (counts packetCounts) {
	if c.outward != nil {
		return packetCounts{c.emulatedSent.Load(), c.emulatedLost.Load()}
	}
	_ = c.socket.control(func(fd int) { counts = countPackets(fd) })
	return counts
}

// readLoop delivers frames until the connection fails.
func (c *connection) readLoop() error {
	if r := c.repeater; r != nil && r.endpoint != nil {
		r.endpoint.repeaters.Store(c.token, r)
		defer r.endpoint.repeaters.Delete(c.token)
		r.endpoint.transport.workers.Go(r.deliverLoop)
	}
	var line *delayLine
	if c.inward != nil {
		var err error
		if line, err = newDelayLine(c); err != nil {
			return err
		}
		defer line.close()
	}
	var scratch [frameHeaderBytes]byte
	for {
		header, frame, err := readFrame(c.stream, &scratch)
		if err != nil {
			return err
		}
		if line == nil || line.await(header) {
			c.inbox.deliver(c, header.sequence, frame)
		}
	}
}

func (c *connection) close() {
	c.closeOnce.Do(func() {
		close(c.closed)
		_ = c.socket.Close()
	})
}

func (c *connection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}
