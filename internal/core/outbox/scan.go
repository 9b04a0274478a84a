package outbox

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A courier hears of new sends as they are applied. It scans the store for the rest: those from before its
// duty, those that it had no room for, and those of a restore.

// hasRoom leaves each route a share of its own, so that a few shards that are down cannot take it all.
func (c *courier) hasRoom(held, ofRoute int) bool {
	return ofRoute < c.heldBytes/4 && (held < c.heldBytes || held < 2*c.heldBytes && ofRoute < c.heldBytes/len(c.routes))
}

const restoreInterval = 500 * time.Millisecond

type scanner struct {
	// due says that some route is closed.
	due, busy bool
	scanAt    time.Duration
	// failedAt is when scans began to fail, or zero if the last has succeeded.
	failedAt time.Duration
	// A restore stores a sender's sends in any order, and may not have stored their receivers yet. So
	// only a scan that began after it had ended counts.
	restoring, restored bool
	fences              fences
}

// leave notes a send that stays in the store for now.
func (to *route) leave(s *event.Send) {
	if to.left++; to.left == 1 || s.AtMillis < to.oldestMillis {
		to.oldestMillis = s.AtMillis
	}
}

// awaitRestore starts again with a courier that holds nothing.
func (c *courier) awaitRestore() {
	if !c.restoring || c.busy {
		c.courier = newCourier(c.Relay)
		c.courier.restoring, c.courier.scanAt = true, c.env.Now()+restoreInterval
	}
}

func (c *courier) tickScanner(now time.Duration) {
	switch {
	case !c.due || c.busy || now < c.scanAt:
	case c.restoring && c.feeds().Fence != event.NeverRaised:
		c.restoring = c.fenceStands()
		c.restored = !c.restoring
	case c.restoring: // without a fence, as v0.7.0 does
		key := []byte(event.RestoreKey)
		c.busy, c.scanAt = true, now+restoreInterval
		c.call(newCall(call.StrongRead, key, command.Program{Commands: [][][]byte{{[]byte("exists"), key}}}), func(exists resp.Value, err error) {
			c.restored = err == nil && exists.Int == 0
			c.busy, c.restoring = false, !c.restored
		})
	default:
		c.scanAt = now + retryPause
		c.scan()
	}
}

// scan is for the closed routes that have settled all that they had, but for their stuck queues.
func (c *courier) scan() {
	found, some := make([]finding, len(c.routes)), false
	for i := range c.routes {
		if to := &c.routes[i]; !to.open && to.bytes == to.stuckBytes && c.hasRoom(c.bytes, to.bytes) {
			to.scanned, some = true, true
			found[i] = finding{route{open: true, scanned: true, bytes: to.bytes}, to.left}
		}
	}
	if c.busy = some; !some {
		return
	}
	stuck := map[string]bool{}
	for name, q := range c.queues {
		if q.stuck {
			stuck[name] = true
		}
	}
	data, slots, held, restored := c.replica.Store().Snapshot(), c.Splits.Served(), c.bytes, false
	var fenced []string
	var err error
	lists := !c.fences.known
	c.env.Background(func() {
		defer data.Close()
		if lists {
			fenced, err = command.FencedPartitions(data, slots)
			lists = err == nil
		}
		unread := command.Outboxes(data, slots, func(s event.Send) {
			to := &found[routeOf(c.cluster, &s)]
			if to.open, restored = to.open && c.hasRoom(held, to.bytes), restored || s.Restored; to.open && !stuck[string(s.To)] {
				held, to.bytes, to.heard = held+s.Size(), to.bytes+s.Size(), append(to.heard, s)
			} else {
				to.leave(&s)
			}
		})
		err = cmp.Or(unread, err)
	}, func() {
		if lists {
			c.fences.learn(fenced, c.env.Now())
		}
		switch c.busy = false; {
		case c.courier != c:
		case restored && !c.restored:
			c.awaitRestore()
		default:
			c.takeScan(found, err)
		}
	})
}

func (c *courier) takeScan(found []finding, err error) {
	if c.due = false; err != nil {
		c.trouble, c.failedAt = err, cmp.Or(c.failedAt, c.env.Now())
	} else {
		c.failedAt = 0
	}
	for i := range c.routes {
		to, f := &c.routes[i], &found[i]
		if f.scanned {
			since := to.heard
			to.heard = nil
			to.open, to.scanned, to.left = to.scanned && f.open && err == nil, false, to.left-f.leftBefore+f.left
			if f.left > 0 {
				to.oldestMillis = f.oldestMillis
			}
			for _, s := range f.heard { // each sender's first, even after an error
				c.enqueue(s)
			}
			for _, s := range since {
				if c.bytes, to.bytes = c.bytes-s.Size(), to.bytes-s.Size(); to.open {
					c.enqueue(s)
				} else {
					to.leave(&s)
				}
			}
		}
		c.due = c.due || !to.open
	}
}

// A finding is what a scan has for one route: the sends that there is room for, and a count of the rest.
type finding struct {
	route
	leftBefore int // by the courier's own count, as the scan began
}
