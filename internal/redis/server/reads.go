package server

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// tryRead answers the workspace's call from this node's own data, if that needs no waiting for
// other nodes or for the disk.
func (c *conn) tryRead(s shape) bool {
	w := c.work
	k, plain := &w.call, s.plain()
	if k.Reply, k.Brief = w.reply[:0], true; plain {
		k.Reply = w.out
	}
	start := len(k.Reply)
	answered := c.server.options.Backend.TryRead(k)
	switch k.Brief = false; {
	case !answered:
		return k.Expensive && !c.input.Stale(c.now) && c.tryExpensiveRead(s)
	case c.server.budget.Refuses(len(k.Reply) - start):
		k.Result = c.server.overBudget()
	case plain && !c.staysOn(s.slot, k.Branch):
		k.Reply = k.Reply[start:]
	case plain:
		w.out = k.Reply
		return true
	default:
		w.reply = k.Reply
	}
	w.out = c.appendReply(w.out, s, &w.session, &k.Result)
	return true
}

// A expensiveRead runs on a goroutine and in memory of its own, so that its connection can give up on it.
// It looks at the clock only between steps, and may be sorting, or waiting for the disk.
type expensiveRead struct {
	call.Call
	answered bool
	charge   budget.Account
	// Whichever of the run and its connection is done with it first sets parted. The other settles the charge.
	parted atomic.Bool
}

// tryExpensiveRead waits for the backend to give the read a turn, and charges its reply at once.
func (c *conn) tryExpensiveRead(s shape) (answered bool) {
	w, b := c.work, &c.input
	k, arrived, since := &w.call, b.Arrived, max(c.since(), poll.Now()-c.server.limits.roomTimeout)
	k.Reply, k.Expensive = nil, false
	c.leaveLoop(k.Program.Size())
	c.flush()
	r, deadline := c.startExpensiveRead(k, poll.Now()-since), since+c.server.limits.expensiveTime
	timer := time.AfterFunc(deadline-poll.Now(), c.task.Wake)
	c.await(func() bool { return r.parted.Load() || poll.Now() >= deadline })
	timer.Stop()
	ended := r.parted.Swap(true)
	if ended {
		defer r.charge.Settle(c.server.budget, 0)
	}
	switch now := poll.Now(); {
	case ended && r.answered:
		c.noteWait(w.spec, k, now-since)
		c.appendLargeReply(s, &w.session, &r.Result, c.output.Places() == 0)
	case now >= deadline:
		c.noteWait(w.spec, k, now-since)
		c.refuse(s, []byte(call.TooExpensive))
	default: // so it is submitted, with what is left of its time
		b.Arrived, k.Waited = arrived, now-since
		return false
	}
	c.flush()
	return true
}

func (c *conn) startExpensiveRead(k *call.Call, waited time.Duration) *expensiveRead {
	server, task := c.server, c.task
	r := &expensiveRead{Call: call.Call{Request: *k.Clone(), Waited: waited}}
	r.charge.Settle(server.budget, r.Program.Size())
	server.running.Go(func() {
		r.answered = server.options.Backend.TryRead(&r.Call)
		if r.charge.Settle(server.budget, 0); r.answered && server.budget.Refuses(len(r.Reply)) {
			r.Result = server.overBudget()
		}
		if r.charge.Settle(server.budget, len(r.Reply)); r.parted.Swap(true) {
			r.charge.Settle(server.budget, 0)
		} else {
			task.Wake()
		}
	})
	return r
}
