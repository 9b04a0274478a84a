package server

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/redis/closing"
)

// replyDropped holds for any request, as nothing says any more which replies are those of writes.
var replyDropped = resp.AppendError(nil, unknown+"its reply was not read in time")

// send sends the workspace's replies, and empties it of them.
func (c *conn) send() {
	c.work.out = c.output.Send(c.work.out, c.parting.Withholds(c.tx != nil) && !c.stopped.Load(), c.now)
	// A connection that has written stays open however long its client takes no replies. But a few such clients would keep the
	// whole budget, so their large replies then give way to an error.
	if c.inTheWay.Load() && c.inTheWay.Swap(false) && c.parting.Stage == closing.Serving {
		if c.leaveLoop(c.output.Waiting()); !c.output.Prune(replyDropped) {
			c.abort()
		}
	}
	c.output.Pump(c.now)
}

// takePushes puts the messages that have been pushed so far ahead of any later reply. Every flush does so.
func (c *conn) takePushes() { c.work.out = c.output.TakePushes(c.work.out) }
