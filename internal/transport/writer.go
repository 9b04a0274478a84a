package transport

import (
	"slices"
	"sync"
)

const (
	// directBytes is the most that the caller of Send encrypts and writes itself.
	directBytes = 256 << 10
	// firstWriteBytes is how much of a frame shares a write, and so a TLS record,
	// with its header.
	firstWriteBytes = 16<<10 - frameHeaderBytes
)

// writer is the sending side of a connection.
//
// A small frame on an idle connection is written by the caller of Send, with one
// system call that cannot block, so that no other goroutine has to wake. Any other
// is queued, for a goroutine that lasts until the queue is empty. So a caller waits
// neither for the peer nor for another caller's large frame.
type writer struct {
	mu      sync.Mutex
	queue   queue // a frame stays here until it is written
	writing bool  // some goroutine has the turn to write

	scratch []byte // belongs to whoever has the turn
}

// enqueue accepts a numbered frame if there is room. If the frame is to be written
// directly, the caller has the turn, and must call writeDirectly.
func (c *connection) enqueue(f *outgoing) (accepted, direct bool) {
	w := &c.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if !c.hasRoom(len(f.frame)) || !c.emulate(f) {
		return false, false
	}
	idle := !w.writing
	w.writing = true
	if idle && !f.kept {
		return true, true
	}
	w.queue.push(*f)
	if idle {
		go c.drain()
	}
	return true, false
}

// hasRoom reports whether the queue is short enough, in bytes and in time, to
// take more. The caller holds the writer's mutex.
func (c *connection) hasRoom(frameBytes int) bool {
	q := &c.writer.queue
	return q.hasRoom(frameBytes) && !q.waitedOver(c.peer.Class.patience())
}

func (c *connection) isOverflowing() bool {
	c.writer.mu.Lock()
	defer c.writer.mu.Unlock()
	return !c.hasRoom(0)
}

// emulate puts a frame on the emulated link, if there is one, and reports whether
// it will cross.
func (c *connection) emulate(f *outgoing) bool {
	if c.outward == nil {
		return true
	} else if c.outward.IsCut() {
		return false
	}
	var packets packetCounts
	f.due, packets = c.outward.streamArrival(len(f.frame))
	c.emulatedSent.Add(packets.sent)
	c.emulatedLost.Add(packets.retransmitted)
	return true
}

func (c *connection) writeDirectly(f *outgoing) {
	c.write(c.writeHead(f))
	if !c.socket.tryFlush() || !c.writer.endTurn() {
		go c.drain()
	}
}

// drain writes all that is waiting, at the peer's pace.
func (c *connection) drain() {
	for done := false; !done; done = c.writer.endTurn() {
		for f, ok := c.writer.oldest(); ok; f, ok = c.writer.oldest() {
			for piece := range slices.Chunk(c.writeHead(&f), directBytes) {
				c.closeOn(c.socket.flushBeyond(directBytes))
				c.write(piece)
			}
			c.closeOn(c.socket.flushBeyond(directBytes))
			c.writer.dropOldest()
		}
		c.closeOn(c.socket.flushBeyond(0))
	}
}

// writeHead writes a frame's header and its start, and returns the rest.
func (c *connection) writeHead(f *outgoing) (rest []byte) {
	w, first := &c.writer, min(len(f.frame), firstWriteBytes)
	w.scratch = append(f.append(w.scratch[:0]), f.frame[:first]...)
	c.write(w.scratch)
	return f.frame[first:]
}

// write adds to the socket's buffer.
func (c *connection) write(b []byte) {
	if len(b) > 0 && !c.isClosed() {
		_, err := c.stream.Write(b)
		c.closeOn(err)
	}
}

func (c *connection) closeOn(err error) {
	if err != nil {
		c.close()
	}
}

func (w *writer) oldest() (f outgoing, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue.frames) == 0 {
		return f, false
	}
	return w.queue.frames[0], true
}

func (w *writer) dropOldest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue.pop()
}

// endTurn gives up the turn and reports true, unless frames are waiting.
func (w *writer) endTurn() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = len(w.queue.frames) > 0
	return !w.writing
}
