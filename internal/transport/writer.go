package transport

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/pool"
)

const (
	// directBytes is the most that the caller of Send encrypts and writes itself.
	directBytes = 256 << 10
	// passBytes is about the most that a loop reads or writes for one connection in a pass.
	// A busy node's passes take milliseconds, and less would cap its links.
	passBytes = 2 << 20
	// firstWriteBytes is how much of a frame shares a write, and so a TLS record,
	// with its header.
	firstWriteBytes = 16<<10 - frameHeaderBytes
)

// writer is the sending side of a connection.
//
// A small frame on an idle connection is written by the caller of Send, with one
// system call that cannot block, so that no other goroutine has to wake. Any other
// is queued, for the connection's loop. So a caller waits
// neither for the peer nor for another caller's large frame.
type writer struct {
	mu      sync.Mutex
	queue   queue // a frame stays here until it is written
	writing bool  // some goroutine has the turn to write

	scratch []byte // belongs to whoever has the turn

	// These belong to the loop.
	draining bool   // it has the turn
	begun    bool   // the oldest frame's head is written
	rest     []byte // and this is not
}

// enqueue accepts a numbered frame if there is room. If the frame is to be written
// directly, the caller has the turn, and must call writeDirectly.
func (c *connection) enqueue(f *outgoing) (accepted, direct bool) {
	w := &c.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.isClosed() || !c.hasRoom(len(f.frame)) || !c.depart(f) {
		return false, false
	}
	idle := !w.writing
	w.writing = true
	if idle && !f.kept {
		return true, true
	}
	w.queue.push(*f)
	if idle {
		c.passTurn()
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

// depart reports whether a frame will cross.
func (c *connection) depart(f *outgoing) (ok bool) {
	if c.path == nil {
		return true
	}
	f.stamp, ok = c.path.Depart(frameHeaderBytes + len(f.frame))
	return ok
}

func (c *connection) writeDirectly(f *outgoing) {
	var unsent int
	if w := &c.writer; c.isSecure() {
		c.write(c.writeHead(f))
		unsent = c.socket.Flush()
	} else {
		w.scratch = f.append(w.scratch[:0])
		unsent = c.socket.SendBoth(w.scratch, f.frame)
	}
	if unsent > 0 || !c.writer.endTurn() {
		c.passTurn()
	}
}

// passTurn gives the loop the turn to write.
func (c *connection) passTurn() {
	c.loop.Post(func() {
		c.writer.draining = true
		c.socket.Again()
	})
}

// drain writes some of what is waiting, if the loop has the turn and the peer keeps up.
func (c *connection) drain() {
	w := &c.writer
	if !w.draining || c.socket.Unsent() > 0 {
		return
	}
	for budget := passBytes; budget > 0; {
		f, ok := w.oldest()
		if !ok {
			break
		}
		if !w.begun {
			w.begun, w.rest = true, c.writeHead(&f)
			budget -= len(w.scratch)
		}
		piece := w.rest[:min(len(w.rest), max(budget, 0))]
		c.write(piece)
		if w.rest, budget = w.rest[len(piece):], budget-len(piece); len(w.rest) == 0 {
			w.begun, w.rest = false, nil
			w.dropOldest()
		}
	}
	if c.socket.Flush() == 0 {
		if w.draining = !w.endTurn(); w.draining {
			c.socket.Again()
		}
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
		if _, err := c.stream.Write(b); err != nil {
			c.close()
		}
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
	if len(w.queue.frames) > 0 { // unless discarded
		pool.Put(w.queue.pop().frame)
	}
}

// discard empties the queue of a connection that is closed.
func (w *writer) discard() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue.frames) > 0 {
		w.queue.pop()
	}
}

// isIdle reports whether the kernel has taken all that was sent.
func (w *writer) isIdle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.writing
}

// endTurn gives up the turn and reports true, unless frames are waiting.
func (w *writer) endTurn() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = len(w.queue.frames) > 0
	return !w.writing
}
