package server

import (
	"errors"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/sys/fiber"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Application servers mostly send one request and wait, on each of thousands of connections. Those that have nothing under
// way are served together, in steps: all are read, all their keys are looked up, all are answered, and all the replies are
// sent. A batch that is passed on waits without a stack, and rejoins at the second step.
//
// Only plain reads are answered so. Any other input is left to its connection's task, which goes next.

const (
	// A few requests have at most fewBytes, and are at most fewRequests.
	fewBytes, fewRequests = 1 << 10, 8
	// After more than that, a connection's task gets so many inputs before it is tried again.
	pipelinedInputs = 4
)

// ownedBatches keep their input, as they may outlast a workspace.
var ownedBatches = sync.Pool{New: func() any { return &batch{input: make([]byte, 0, fewBytes)} }}

// A member is a connection that is being served with others. Its replies end at an index of the workspace's.
type member struct {
	*conn
	batch *batch
	end   int
}

// serveTogether implements fiber.Together.
func (s *Server) serveTogether(tasks []*fiber.Task) (waiting int) {
	w, now := borrowWorkspace(), poll.Now()
	members := w.members[:0]
	for i, t := range tasks {
		c := t.Owner.(*conn)
		if i == 0 {
			c.prefetch()
		}
		if i+1 < len(tasks) { // while this one is read
			tasks[i+1].Owner.(*conn).prefetch()
		}
		c.mu.Lock()
		c.work, c.now = w, now
		switch b := c.nextBatch(); b {
		case nil:
			c.leave()
		case c.passed:
			c.leave()
			waiting++
		default:
			members = append(members, member{conn: c, batch: b})
		}
	}
	for rest := members; len(rest) > 0; {
		rest = rest[s.answerTogether(w, rest):]
	}
	clear(members)
	w.members, w.batch = members, &w.ownBatch
	w.release()
	return waiting
}

func (c *conn) prefetch() {
	prefetch.SpanUpTo(c, &c.guard).Now()
	prefetch.Now(c.socket)
	if c.expectRecords(); c.routing != nil {
		prefetch.Now(c.routing)
	}
}

// leave ends a connection's part in that.
func (c *conn) leave() {
	c.work = nil
	c.mu.Unlock()
}

// atRest reports whether a connection has nothing to do but to answer its next input, and nothing stands in the way of that.
func (c *conn) atRest() bool {
	in, out := &c.input, &c.output
	return !c.closed && !c.stopped.Load() && c.parting.Stage == closing.Serving && !c.parting.Held &&
		c.right != 0 && c.leaveLobby == nil && c.tx == nil && c.subscriber == nil && c.place == nil && !c.crowded &&
		in.Bytes()+len(in.Partial) == 0 && !in.Deep && c.skipper == nil && out.Places()+out.Waiting()+out.Withheld() == 0 &&
		!c.late() && (c.routing == nil || !c.routing.Skips())
}

// nextBatch returns the plain reads that have come, or whose replies have. New ones that have to be passed on then are.
func (c *conn) nextBatch() *batch {
	c.lateness.askedAt = c.now
	b := c.passed
	switch c.followUsers(); {
	case !c.atRest(), b != nil && b.passed.awaited.Load() > 0:
		c.pipelined.Store(pipelinedInputs)
		c.task.Resume()
		return nil
	case b == nil:
		return c.receiveBatch()
	}
	c.passed = nil
	c.server.activity.ReadWait.Observe(c.now - c.input.Arrived)
	return b
}

func (c *conn) receiveBatch() *batch {
	w := c.work
	prefetch.SpanOfSlice(c.queue.branches[:min(len(c.queue.branches), 16)]).Now()
	c.socket.Follow(c.task.Loop())
	n, err := c.receive(w.in[:cap(w.in)])
	switch blocked := errors.Is(err, poll.ErrWouldBlock); {
	case n == 0 && blocked:
		return nil
	case n > fewBytes || !blocked:
		c.leaveToTask(w.in[:n])
		return nil
	}
	b := ownedBatches.Get().(*batch)
	w.batch, b.input = b, append(b.input, w.in[:n]...)
	if c.parseBatch(b.input) < n || slices.ContainsFunc(b.requests, func(r request) bool { return r.spec == nil && r.parts == 0 }) {
		c.leaveToTask(b.input)
		b.release()
		return nil
	}
	if len(b.passed.batches) > 0 {
		c.passed, b.passed.offers = b, true
		c.startPassing()
	}
	return b
}

// leaveToTask keeps input that has been received.
func (c *conn) leaveToTask(input []byte) {
	c.input.Keep(input)
	c.unrun = len(input) > 0
	c.task.Resume()
}

// runLeftInput begins the task's turn. It does not wait for reads that were passed on, but asks again.
func (c *conn) runLeftInput() {
	if b := c.passed; b != nil {
		c.input.Keep(b.input)
		c.passed, c.unrun = nil, true
	}
	if c.unrun {
		if c.unrun = false; c.input.Deep {
			c.task.Wake() // again, as in receive
		}
		input := append(c.work.in, c.input.Partial...)
		c.input.Keep(nil)
		c.runInput(input)
		c.declined = false
	}
}

// running reports whether it is amid its input.
func (c *conn) running() bool { return c.work != nil || c.unrun || c.passed != nil }

// answerTogether serves as many members as can share a lookup and a buffer, and returns how many that were.
func (s *Server) answerTogether(w *workspace, members []member) (served int) {
	w.lookups.Reset()
	for ; served < len(members) && len(w.lookups.Keys) < call.MaxLookups; served++ {
		w.addLookups(members[served].batch.requests)
	}
	if len(w.lookups.Keys) > 0 {
		s.options.Backend.LookUp(&w.lookups)
	}
	for i, sent := 0, 0; i < served; i++ {
		if members[i].answer(); len(w.out) >= flushBytes || i+1 == served {
			s.sendTogether(w, members[sent:i+1])
			sent = i + 1
		}
	}
	w.lookups.Reset()
	return served
}

// answer adds the replies to a member's reads, up to the first that needs a call.
func (m *member) answer() {
	w, b, ran := m.work, m.batch, m.work.ran
	w.batch = b
	rest := b.input
	for i := 0; i < len(b.requests) && len(w.out) < 2*flushBytes; i += 1 + b.requests[i].parts {
		r := &b.requests[i]
		if !m.readWithoutCall(b.requests[i:]) {
			m.declined = len(b.passed.batches) > 0
			break
		}
		m.count(r.size)
		rest = rest[r.size:]
	}
	m.requests.Add(w.ran - ran)
	if m.notePipeline(w.ran - ran); len(rest) > 0 {
		m.leaveToTask(rest)
	} else if b.passed.offers && m.socket.Readable() { // which was announced while it waited
		m.task.Offer()
	}
	m.end = len(w.out)
	b.release()
}

func (s *Server) sendTogether(w *workspace, members []member) {
	s.commands.Add(w.ran)
	s.activity.Take(&w.tally, members[0].id)
	out, start := w.out, 0
	w.ran, w.out = 0, out[:0]
	for _, m := range members {
		if m.end > start && m.output.Send(out[start:m.end:m.end], false, m.now) == nil { // which has kept them
			w.out = nil
		}
		m.output.Pump(m.now)
		start = m.end
		m.leave()
	}
}

// notePipeline is told how many requests one input had.
func (c *conn) notePipeline(requests uint64) {
	if left := c.pipelined.Load(); requests > fewRequests {
		c.pipelined.Store(pipelinedInputs)
	} else if left > 0 {
		c.pipelined.Store(left - 1)
	}
}

func (b *batch) release() {
	b.reset()
	b.input, b.passed.offers = b.input[:0], false
	ownedBatches.Put(b)
}
