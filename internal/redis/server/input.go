package server

import (
	"errors"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/outbound"
	"github.com/homestead-db/homestead/internal/redis/session"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	// flushBytes of replies are sent without waiting for the end of their batch.
	flushBytes = 64 << 10
	// briefBytes are the most that one step handles on the node's loop.
	briefBytes = 128 << 10
)

// A workspace is the memory for running one batch of requests. Connections
// borrow one only while they have work, so an idle one costs little.
type workspace struct {
	in []byte
	// out gathers replies for the connection's output.
	out       []byte
	submitted bool // since the last flush
	untimed   int  // requests since the clock was read

	ran uint64 // requests since the connection's count was brought up to date

	batch    *batch // its own, unless it has borrowed a long one
	ownBatch batch
	lookups  call.Lookups
	runner   command.Runner
	members  []member

	// The request in hand.
	spec     *command.Spec
	call     call.Call
	session  session.Session
	commands [][][]byte
	keys     [][]byte
	reply    []byte

	pendings [2]*pending // for its next calls

	tally activity.Tally
}

var workspaces = sync.Pool{New: func() any {
	w := &workspace{in: make([]byte, 0, inbound.ReadBytes)}
	w.batch = &w.ownBatch
	return w
}}

func borrowWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() {
	const maxRetainedWords = 4096
	if max(cap(w.out), cap(w.reply)) <= outbound.ReusedBytes && max(cap(w.commands), cap(w.keys)) <= maxRetainedWords {
		workspaces.Put(w)
	}
}

// readRequests runs requests until no more have arrived, or the connection is stopped.
func (c *conn) readRequests() {
	for !c.stopped.Load() {
		if c.input.Deep || c.input.Bytes() > 0 {
			c.noticeCut()
		}
		buf := c.inputBuffer()
		c.late() // before the read, which then counts as one after the pause
		resumedAt := c.lateness.resumedAt
		n, err := c.receive(buf[len(buf):cap(buf)])
		if n > 0 || len(buf) > 0 && c.dawdling.Load() {
			c.runInput(buf[:len(buf)+n])
		}
		switch blocked := errors.Is(err, poll.ErrWouldBlock); {
		case err != nil && !blocked, c.input.Bytes() > 0 && c.socket.Failed(): // its client may be sending it all again
			c.stopReading()
		case blocked && c.input.Bytes() == 0:
			c.catchUp(resumedAt)
			if c.routing != nil {
				c.routing.CaughtUp(c.socket.Unread)
			}
			return
		default:
			c.work.untimed = requestsPerReading
			c.throttle()
		}
	}
}

// inputBuffer returns the start of an incomplete request, if there is one, with room behind it.
func (c *conn) inputBuffer() []byte {
	if !c.input.Large() {
		return append(c.work.in, c.input.Partial...)
	}
	if c.leaveLoop(len(c.input.Partial)); c.input.Grow() {
		c.settle()
	}
	return c.input.Partial
}

// runInput runs the whole requests in buf, and keeps the rest for later.
func (c *conn) runInput(buf []byte) {
	if c.parting.EndsBeforeInput(c.asClient()) {
		c.stopReading()
	}
	for size := 1; size > 0 && len(buf) > 0 && !c.stopped.Load(); buf = buf[size:] {
		if size = 0; c.skipper == nil && c.right != 0 && !c.onlySubscribes() {
			size = c.runBatch(buf)
		}
		if size == 0 && !c.stopped.Load() {
			buf, size = c.runAlone(buf)
		}
	}
	c.requests.Add(c.work.ran)
	c.notePipeline(c.work.ran)
	c.server.commands.Add(c.work.ran)
	c.server.activity.Take(&c.work.tally, c.id)
	c.work.ran = 0
	c.parser.Release()
	if c.input.Keep(buf); len(buf) > 0 || c.skipper != nil {
		c.midRequest.Store(true)
	}
}

// runAlone runs or skips the first request in buf, if that is whole, and returns its size.
func (c *conn) runAlone(buf []byte) (rest []byte, size int) {
	var args [][]byte
	if c.skipper == nil {
		var err error
		if args, size, err = c.parser.Parse(buf); size == 0 {
			c.vet(buf, err)
		}
	}
	if c.skipper != nil {
		buf, size = c.skip(buf)
	}
	if size > 0 {
		c.count(size)
		c.work.batch.behind = buf[size:]
		c.run(args)
		c.work.batch.behind = nil
	}
	return buf, size
}

// count notes that a whole request has been taken.
func (c *conn) count(size int) {
	if c.work.ran++; c.midRequest.Load() {
		c.midRequest.Store(false)
		c.dawdling.Store(false)
	}
	if c.input.Ran(size); c.routing != nil {
		c.routing.Took(size)
	}
}

func (c *conn) run(args [][]byte) {
	if len(args) > 0 && (c.leaveLobby == nil || c.mayRunFromLobby(args)) && (!c.held() || c.awaitRelease(args)) {
		if c.settles() && c.putsOff(args) {
			c.work.out = resp.AppendError(c.work.out, errPutOff.Error())
		} else if c.crowded && !c.hasRoom() && !c.inMulti() && describesServer(args[0]) {
			c.refuse(shape{readOnly: true}, admission.CauseUnread)
		} else {
			c.execute(args)
			c.guard.Follow(c.work.spec)
		}
		c.throttle()
	}
}

// describesServer reports whether a command makes no call, and may have a reply far larger than itself.
func describesServer(name []byte) bool {
	return slices.Contains([]string{"client", "cluster", "command", "config", "info", "slowlog"}, lower(name))
}

// vet refuses the unparsed request in buf if it is malformed, or too large to wait for or to keep.
//
// It is then skipped if it can be. Closing the connection would make stock clients
// resend the whole pipeline, with the requests that have already run.
func (c *conn) vet(buf []byte, parseErr error) {
	var why error
	switch budget := c.server.budget; {
	case parseErr != nil:
		why = refusal("ERR " + parseErr.Error())
	case budget.Refuses(len(buf) + 1):
		why = c.server.errOverBudget()
	case c.dawdling.Swap(false) && len(buf) > allowanceBytes && buf[0] == '*':
		why = refusalf("%srequest not completed within the limit of %v", tryAgain, c.server.limits.patience)
	default:
		return
	}
	_, tooLarge := errors.AsType[resp.LimitError](parseErr)
	if parseErr != nil && !tooLarge || buf[0] != '*' || c.anonymous() {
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
		c.transaction().Obstacle = why
	case parseErr == nil && spec != nil && spec.Flags&command.Write == 0:
		why = c.asRefusedRead(why)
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
