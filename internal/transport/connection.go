package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"
)

// frameHeaderBytes is the size of a frameHeader on the wire.
const frameHeaderBytes = 20

// A frameHeader precedes each frame in a connection's stream.
type frameHeader struct {
	length   int
	sequence uint64
	due      time.Duration // when an emulated link lets the frame arrive; else 0
}

func (h frameHeader) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(h.length))
	b = binary.BigEndian.AppendUint64(b, h.sequence)
	return binary.BigEndian.AppendUint64(b, uint64(h.due))
}

// readFrame reads a frame into new memory, using scratch for its header.
func readFrame(r io.Reader, scratch *[frameHeaderBytes]byte) (frameHeader, []byte, error) {
	if _, err := io.ReadFull(r, scratch[:]); err != nil {
		return frameHeader{}, nil, err
	}
	length := binary.BigEndian.Uint32(scratch[:])
	if length > MaxFrameBytes {
		return frameHeader{}, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", length, MaxFrameBytes)
	}
	h := frameHeader{int(length), binary.BigEndian.Uint64(scratch[4:]), time.Duration(binary.BigEndian.Uint64(scratch[12:]))}
	frame := make([]byte, length)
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

	// Set if the peer is in another region of an emulated network.
	outward, inward *Link

	scratch []byte // guarded by the channel's mutex

	closeOnce sync.Once
	closed    chan struct{}
}

// prepare sets the connection up for its peer and class, after the handshake.
func (c *connection) prepare(o *Options) error {
	distant := c.peer.Region != o.Region
	if distant && o.Links != nil {
		c.outward = o.Links.Between(o.Region, c.peer.Region)
		c.inward = o.Links.Between(c.peer.Region, o.Region)
	}
	patience := c.peer.Class.patience()
	c.socket.startQueueing(patience)
	return c.socket.control(func(fd int) {
		giveUpAfter(fd, patience)
		if distant && o.Links == nil {
			tuneForDistance(fd)
		}
	})
}

// firstWriteBytes is how much of a frame shares a write, and so a TLS record,
// with its header.
const firstWriteBytes = 16<<10 - frameHeaderBytes

// enqueue adds a frame to the socket's queue, if there is room.
func (c *connection) enqueue(sequence uint64, frame []byte) bool {
	if !c.socket.hasRoom(len(frame)) {
		return false
	}
	header := frameHeader{length: len(frame), sequence: sequence}
	if c.outward != nil {
		if c.outward.IsCut() {
			return false
		}
		header.due, _ = c.outward.streamArrival(len(frame))
	}
	first := min(len(frame), firstWriteBytes)
	c.scratch = append(header.append(c.scratch[:0]), frame[:first]...)
	_, err := c.stream.Write(c.scratch)
	if err == nil && first < len(frame) {
		_, err = c.stream.Write(frame[first:])
	}
	if err != nil {
		c.close()
	}
	return err == nil
}

// readLoop delivers frames until the connection fails.
func (c *connection) readLoop(in *inbox) error {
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
			in.deliver(c, header.sequence, frame)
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
