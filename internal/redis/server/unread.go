package server

import "github.com/homestead-db/homestead/internal/redis/resp"

// A connection that has written stays open however long its client takes no replies. But a few such clients would
// keep the whole budget. So once that is exhausted, their large replies give way to an error, in the same places.

// replyDropped holds for any request, as nothing says any more which replies are those of writes.
var replyDropped = resp.AppendError(nil, unknown+"its reply was not read in time")

// dropUnread shrinks all the buffers that wait, but for the first, which may be partly sent.
func (c *conn) dropUnread() {
	o := &c.output
	if c.parting.stage != serving { // withheld bytes cut replies in two
		return
	}
	c.leaveLoop(o.bytes)
	for i := o.buffers.First() + 1; i < o.buffers.End(); i++ {
		if b := o.buffers.At(i); !b.pruned {
			former := len(b.replies)
			b.unpack()
			b.replies, b.pruned = withoutLargeReplies(b.replies), true
			b.pack()
			o.bytes += len(b.replies) - former
		}
	}
}

func withoutLargeReplies(replies []byte) (kept []byte) {
	for {
		reply, size, _ := resp.ParseReply(replies)
		switch {
		case size == 0:
			return append(kept, replies...)
		case size > len(replyDropped) && !reply.IsError():
			kept = append(kept, replyDropped...)
		default:
			kept = append(kept, replies[:size]...)
		}
		replies = replies[size:]
	}
}
