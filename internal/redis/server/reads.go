package server

import "github.com/homestead-db/homestead/internal/base/budget"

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
		return k.Dear && c.tryDearRead(s)
	case c.server.budget.Refuses(len(k.Reply) - start):
		k.Result = c.server.overBudget()
	case plain:
		w.out = k.Reply
		return true
	default:
		w.reply = k.Reply
	}
	w.out = c.appendReply(w.out, s, &w.session, &k.Result)
	return true
}

// tryDearRead waits for the backend to give the read a turn, and charges its reply at once.
func (c *conn) tryDearRead(s shape) (answered bool) {
	w, buffers := c.work, c.server.budget
	k := &w.call
	k.Reply, k.Dear = nil, false
	var charge budget.Account
	defer charge.Settle(buffers, 0)
	arrived := c.backlog.arrived
	c.block(func() {
		if answered = c.server.options.Backend.TryRead(k); answered && buffers.Refuses(len(k.Reply)) {
			k.Result = c.server.overBudget()
		}
		charge.Settle(buffers, len(k.Reply))
	})
	if answered {
		c.appendLargeReply(s, &w.session, &k.Result, c.queue.calls == 0)
		c.flush()
	} else { // so it is submitted, with what is left of its time
		c.backlog.arrived = arrived
	}
	k.Reply = nil
	return answered
}
