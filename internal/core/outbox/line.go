package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// A line has the sends for some receivers. The courier holds as many as it has room for, and leaves the rest in the store.
//
// The receivers of one shard share a line. One that takes over its share of that, or that keeps failing while
// the line is closed, gets a line of its own until it has caught up. So its backlog holds up nobody else.
type line struct {
	// receiver is set if the line is that one's own.
	receiver string
	// open says that the courier has every send for it that it has not delivered.
	open bool
	// Otherwise it has left so many in the store, of which the oldest is from some time.
	left         int
	oldestMillis int64
	// scanned says that a scan is under way, and heard are the sends that have come since it began.
	scanned bool
	heard   []event.Send

	bytes int // held, and not yet delivered
	// lately is about how many sends it has delivered in the last farTime.
	lately float64
}

// A line may hold a quarter of the courier's bytes, and a receiver a quarter of that.
const lineShare, receiverShare = 4, 16

func (c *courier) lineOf(s *event.Send) *line {
	if own := c.ownLines[string(s.To)]; own != nil {
		return own
	}
	return &c.routes[routeOf(c.cluster, s)].line
}

// lines returns them all, in the same order on every run.
func (c *courier) lines() (all []*line) {
	for i := range c.routes {
		all = append(all, &c.routes[i].line)
	}
	for _, name := range slices.Sorted(maps.Keys(c.ownLines)) {
		all = append(all, c.ownLines[name])
	}
	return all
}

// room says how much a line may hold. It leaves each shard a share of its own, so that a few that are down cannot take it all.
type room struct{ heldBytes, routes int }

func (r room) allows(l *line, ofLine, held int) bool {
	if l.receiver != "" {
		return ofLine < r.heldBytes/receiverShare && (held < r.heldBytes || ofLine == 0 && held < r.heldBytes*3/2)
	}
	return ofLine < r.heldBytes/lineShare && (held < r.heldBytes || held < 2*r.heldBytes && ofLine < r.heldBytes/r.routes)
}

func (c *courier) room() room { return room{c.heldBytes, len(c.routes)} }

// hold counts bytes that a line has gained, or lost.
func (c *courier) hold(l *line, bytes int) { c.bytes, l.bytes = c.bytes+bytes, l.bytes+bytes }

// leave notes a send that stays in the store for now.
func (l *line) leave(s *event.Send) {
	if l.left++; l.left == 1 || s.AtMillis < l.oldestMillis {
		l.oldestMillis = s.AtMillis
	}
}

func (c *courier) close(l *line) { l.open, l.scanned, c.due = false, false, true }

// setApart gives a queue a new line of its own. That is closed, and no scan that is under way counts for it.
func (c *courier) setApart(q *queue) {
	own := &line{receiver: q.receiver}
	if q.line.receiver != "" {
		own.left, own.oldestMillis = q.line.left, q.line.oldestMillis
	}
	c.hold(q.line, -q.bytes)
	c.hold(own, q.bytes)
	q.line, c.ownLines[q.receiver], c.due = own, own, true
}

// rejoin ends a receiver's own line, if that has nothing left.
func (c *courier) rejoin(l *line) {
	if l.open && !l.scanned && c.ownLines[l.receiver] == l && c.queues[l.receiver] == nil {
		delete(c.ownLines, l.receiver)
	}
}

// hear takes an event about sends, as its entry is applied.
func (c *courier) hear(e *event.Event, posted *sends.Posted) {
	s, found := posted.Send(e.Body)
	if e.Kind == event.Restored || !found {
		c.awaitRestore()
		return
	}
	switch l := c.lineOf(&s); {
	case !c.slots.Has(partition.Slot(s.From)): // its lane has yet to close the slot, and the new shard will deliver it
	case !c.room().allows(l, l.bytes, c.bytes), !l.open && !l.scanned:
		c.close(l)
		l.leave(&s)
	case l.scanned:
		c.hold(l, s.Size())
		l.heard = append(l.heard, s)
	default:
		c.enqueue(s, l)
	}
}

// enqueue takes a send that is the next of its sender's in a line. If its receiver has left that since, it may not be.
func (c *courier) enqueue(s event.Send, l *line) {
	if present := c.lineOf(&s); present != l {
		c.close(present)
		present.leave(&s)
		return
	}
	q := c.queues[string(s.To)]
	if q == nil {
		q = &queue{receiver: string(s.To), route: &c.routes[routeOf(c.cluster, &s)], line: l, most: parcelSends, movedAt: c.env.Now()}
		c.queues[q.receiver] = q
		c.ready.Push(q)
	}
	q.sends.Push(datedSend{s, c.horizon})
	q.bytes += s.Size()
	if c.hold(l, s.Size()); l.receiver == "" && q.bytes >= c.heldBytes/receiverShare && q.sends.Len() > 1 {
		c.setApart(q)
	}
}

// dequeue takes a queue's first send.
func (c *courier) dequeue(q *queue) event.Send {
	s := q.sends.Pop().Send
	q.bytes -= s.Size()
	c.hold(q.line, -s.Size())
	return s
}

// stick keeps only the first send of a queue that keeps failing. Its line is not scanned until that has been delivered.
func (c *courier) stick(q *queue) {
	c.setApart(q)
	first := q.sends.Pop()
	for q.sends.Len() > 0 {
		s := c.dequeue(q)
		q.line.leave(&s)
	}
	q.sends.Push(first)
	q.stuck = true
}

// stuckTime of failures is longer than a takeover, or than a wait for a slow clock.
const stuckTime = 3 * time.Second
