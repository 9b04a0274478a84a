package server

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/redis/session"
)

const (
	// readBytes is the most that is read at once, outside a large request.
	readBytes = 32 << 10
	// idleInputBytes is the input buffer that a connection may keep while idle.
	idleInputBytes = 4 << 10
	// flushBytes of replies are sent without waiting for the end of their batch.
	flushBytes = 64 << 10
	// After yieldRequests in a row, a reader lets others run. Go would give each busy
	// one 10 ms, and the node's heartbeats would wait behind them all.
	yieldRequests = 128
)

var errWouldBlock = errors.New("the socket is not ready")

// A workspace is the memory for running one batch of requests. Connections
// borrow one only while they have work, so an idle one costs little.
type workspace struct {
	in []byte
	// out holds replies. Those up to sendable come before any call in the queue.
	out       []byte
	sendable  int
	submitted bool // since the last flush

	scout resp.RequestParser // see lookAhead

	// The request in hand.
	call     call.Call
	session  session.Session
	commands [][][]byte
	keys     [][]byte
	reply    []byte
}

var workspaces = sync.Pool{New: func() any { return &workspace{in: make([]byte, 0, readBytes)} }}

func borrowWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() {
	const maxRetainedBytes, maxRetainedWords = 4 * flushBytes, 4096
	if max(cap(w.out), cap(w.reply)) <= maxRetainedBytes && max(cap(w.commands), cap(w.keys)) <= maxRetainedWords {
		workspaces.Put(w)
	}
}

func (c *conn) readsDirectly() bool { return c.socket.direct != nil && c.server.options.TLS == nil }

// readRequests runs requests until the stream ends or the reader is stopped.
func (c *conn) readRequests() {
	if !c.readsDirectly() {
		c.readStream()
		return
	}
	for !c.stopped.Load() && errors.Is(c.socket.direct.Read(c.readReady), os.ErrDeadlineExceeded) {
		_ = c.socket.SetReadDeadline(time.Time{}) // set by wakeReader
	}
}

// readReady runs what the socket holds. It returns false to be called again
// when more arrives.
//
// A read that leaves room in the buffer has emptied the socket, so the usual
// second read, which only finds that out, is skipped. No later arrival is
// missed, because the runtime remembers readiness for as long as one
// RawConn.Read lasts. An end of stream that came with the data can be, and is
// left for the patrol to find.
func (c *conn) readReady(fd uintptr) (done bool) {
	w := borrowWorkspace()
	defer w.release()
	for !c.stopped.Load() {
		var buf []byte
		if len(c.input) <= readBytes/2 {
			buf = append(w.in, c.input...)
		} else {
			buf = c.growInput()
		}
		n, err := c.socket.direct.read(fd, buf[len(buf):cap(buf)])
		if n == 0 {
			return err != errWouldBlock
		}
		buf = buf[:len(buf)+n]
		c.runBatch(w, buf)
		if len(buf) < cap(buf) && len(c.input) == 0 {
			return c.stopped.Load()
		}
	}
	return true
}

// readStream serves a connection whose reads block, such as one with TLS.
func (c *conn) readStream() {
	for !c.stopped.Load() {
		buf := c.growInput()
		n, err := c.stream.Read(buf[len(buf):cap(buf)])
		if n > 0 {
			w := borrowWorkspace()
			c.runBatch(w, buf[:len(buf)+n])
			w.release()
		}
		if err != nil {
			return
		}
	}
}

// growInput returns the connection's own buffer with room for more.
func (c *conn) growInput() []byte {
	if len(c.input) < cap(c.input) {
		return c.input
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.input = slices.Grow(c.input, max(len(c.input), idleInputBytes))
	c.settle()
	return c.input
}

// runBatch runs the whole requests in buf, and keeps the rest for later.
func (c *conn) runBatch(w *workspace, buf []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismissal.due && c.tx == nil {
		c.stopReading()
	}
	c.work = w
	var requests uint64
	for announced := 0; len(buf) > 0 && !c.stopped.Load(); {
		var args [][]byte
		var size int
		if c.skipper == nil {
			if announced <= 0 && c.right != 0 {
				announced = c.lookAhead(w, buf)
			}
			var err error
			if args, size, err = c.parser.Parse(buf); size == 0 {
				c.vet(buf, err)
			}
		}
		if c.skipper != nil {
			buf, size = c.skip(buf)
		}
		if size == 0 {
			break
		}
		if requests++; requests == 1 && c.midRequest.Load() {
			c.midRequest.Store(false)
		}
		announced -= size
		if buf = buf[size:]; len(args) > 0 && (c.leaveLobby == nil || c.mayRunFromLobby(args)) {
			c.execute(args)
			c.throttle()
		}
		if requests%yieldRequests == 0 {
			runtime.Gosched()
		}
	}
	c.requests.Add(requests)
	c.parser.Release()
	w.scout.Release()

	c.keepInput(buf)
	c.flush()
	c.work = nil
}

// vet refuses the unparsed request in buf if it is malformed or too large to wait for.
//
// It is then skipped if it can be. Closing the connection would make stock clients
// resend the whole pipeline, with the requests that have already run.
func (c *conn) vet(buf []byte, parseErr error) {
	var why error
	switch budget := c.server.budget; {
	case parseErr != nil:
		why = refusal("ERR " + parseErr.Error())
	case budget.refuses(len(buf) + 1):
		why = budget.refusal()
	default:
		return
	}
	_, tooLarge := errors.AsType[resp.LimitError](parseErr)
	if parseErr != nil && !tooLarge || buf[0] != '*' || c.right == 0 {
		c.drop(why.Error())
		return
	}
	c.parser.Reset(c.parser.Limits)
	c.skipper = new(resp.Skipper)

	name := resp.FirstWord(buf)
	switch spec := command.Lookup(name); {
	case c.inMulti():
		why = c.leaveOut(why)
	case name == nil || is(name, "watch"):
		c.transaction().obstacle = why
	case parseErr == nil && spec != nil && spec.Flags&command.Write == 0 && c.refusedRead() == call.Unknown:
		why = refusal(unknown + c.server.budget.cause())
	}
	if why != nil {
		c.work.out = resp.AppendError(c.work.out, why.Error())
	}
}

// skip passes over a refused request. If it ends in buf, skip returns buf and the size
// up to there, as if of a blank request. Otherwise it returns what must be kept.
func (c *conn) skip(buf []byte) (rest []byte, size int) {
	size, done, err := c.skipper.Skip(buf)
	if err != nil {
		c.drop("ERR " + err.Error())
	}
	if !done {
		return buf[size:], 0
	}
	c.skipper = nil
	return buf, size
}

func (c *conn) keepInput(rest []byte) {
	switch {
	case len(rest) > 0 && len(c.input) > 0 && &rest[0] == &c.input[0]: // read in place
		c.input = rest
	case cap(c.input) > idleInputBytes && len(rest) < cap(c.input)/4:
		c.input = append([]byte(nil), rest...)
	default:
		c.input = append(c.input[:0], rest...)
	}
	if len(rest) > 0 || c.skipper != nil {
		c.midRequest.Store(true)
	}
}
