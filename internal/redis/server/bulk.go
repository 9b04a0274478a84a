package server

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
)

// Nothing at a socket can tell what a call will cost: a few bytes may copy megabytes, or read the
// disk. So a window may let in more of a bulk load than can be done in time. The excess is
// refused inside, with no effect, and its connection sends it again.
//
// That must not break the order of a partition's calls. So after a refusal for overload, the
// connection starts no call until all have ended. It then sends those again that no later one
// has overtaken, which is nearly all: see call.Round. It stops once a round has had no answer,
// or the client is gone, and gives up a call whose client cannot wait for another round.
//
// A round has only the first of them whose replies are likely to fit in the connection's share.

// A resender is a connection's part in that.
type resender struct {
	round call.Round
	// The ends of calls set these.
	setback, answered atomic.Bool
	// crowded says that the next round waits for the client to take replies.
	crowded bool
	// timer ends the wait of the oldest call for its next round.
	timer *time.Timer
}

// note is told how a call has ended, before its connection can see that or take its seat. It
// reports whether the connection has to be woken.
func (r *resender) note(result *call.Result) (wake bool) {
	if result.Outcome == call.Answered && !r.answered.Load() {
		r.answered.Store(true)
	}
	return result.Overloaded() && !r.setback.Swap(true)
}

// keeps reports whether the reply of a call that has ended must wait, as it may be sent again.
func (c *conn) keeps(p *pending) bool {
	r := &c.resender
	if !p.Overloaded() || p.overtaken || !r.setback.Load() || !c.mayRepeat(p) {
		return false
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = c.wakeAt(c.now - c.waitedFor(p) + c.server.limits.roomTimeout)
	return true
}

// resend acts on any setback, and reports whether new calls may start.
func (c *conn) resend() (open bool) {
	r := &c.resender
	if !r.setback.Load() {
		return true
	}
	wanted := c.input.Bulk(c.now) && !c.output.Aborted() && (!c.stopped.Load() || c.server.stopping.Err() == nil) && c.hindrance() == nil
	if r.crowded = wanted && c.outputFull(); r.crowded || wanted && !c.allEnded() {
		return false
	}
	r.setback.Store(false)
	if r.round++; !wanted || !r.answered.Swap(false) || c.deserted() {
		return true
	}
	room := c.roomForReplies()
	for i, p := range slices.DeleteFunc(c.repeatable(), func(p *pending) bool { return !c.mayRepeat(p) }) {
		if p.returnsData {
			room -= int(c.forecast.bytes.Load())
		}
		if i > 0 && room < 0 {
			r.setback.Store(true)
			c.task.Wake() // to await those that have started
			return false
		}
		c.submitAgain(p)
	}
	return true
}

// deserted reports whether the client has reset the connection or is cut off, and so may have gone on to later writes.
// Each round asks for itself, as the input may all have been read long ago.
func (c *conn) deserted() bool { return c.socket.Failed() || c.socket.Unheard() >= pauseTime }

func (c *conn) outputFull() bool { return c.output.Waiting() >= c.server.limits.pipelineBytes }

// roomForReplies returns what is left of the connection's share. All its calls must have ended.
func (c *conn) roomForReplies() int {
	room := c.server.limits.pipelineBytes - c.output.Waiting()
	for p := c.output.First(); p != nil; p = p.place.Next() {
		room -= len(p.Reply)
	}
	return room
}

func (c *conn) submitAgain(p *pending) {
	if !c.mayStart(p.returnsData, p.shape) {
		p.Result = c.server.overBudget()
		return
	}
	p.Result, p.Waited, p.Round, p.Bulk = call.Result{Reply: p.Reply[:0]}, c.waitedFor(p), c.resender.round, true
	p.replyAccount.Settle(c.server.budget, 0)
	p.seat, _ = p.window.Enter(admission.Applicant{Slot: p.Slot, Bytes: p.Program.Size(), Again: true}, c.now)
	p.state.Store(running)
	c.server.options.Backend.Submit(&p.Call)
	c.work.submitted = true
}

// allEnded has the connection woken if it is not so.
func (c *conn) allEnded() bool {
	if last := c.output.Last(); last != nil && !last.hasEnded() { // which is likely to be the last
		return false
	}
	for p := c.output.First(); p != nil; p = p.place.Next() {
		if !p.hasEnded() {
			return false
		}
	}
	return true
}

// repeatable returns the calls that were refused for overload, and that no later call of their
// partition has overtaken. All must have ended.
func (c *conn) repeatable() (calls []*pending) {
	for p := c.output.First(); p != nil; p = p.place.Next() {
		calls = append(calls, p)
	}
	overtaken := map[string]bool{}
	for i, p := range slices.Backward(calls) {
		if p.Outcome != call.Refused {
			overtaken[string(p.Partition)] = true
		}
		if p.overtaken = p.overtaken || overtaken[string(p.Partition)]; p.overtaken || !p.Overloaded() {
			calls[i] = nil
		}
	}
	return slices.DeleteFunc(calls, func(p *pending) bool { return p == nil })
}
