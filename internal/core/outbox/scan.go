package outbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A courier hears of new sends as they are applied. It scans the store for the rest: those from before its
// duty, those that it had no room for, and those of a restore.

const (
	restoreInterval = 500 * time.Millisecond
	// A scan that has counted all is followed by countInterval without another, and by countRest times what it took.
	countInterval, countRest = 2 * time.Second, 10
)

type scanner struct {
	// due says that some line is closed.
	due, busy bool
	scanAt    time.Duration
	// A scan begins at cursor, a count of slots, and ends once its lines are full. From countAt on it
	// goes through all the same, to count what is left.
	cursor  int
	countAt time.Duration
	// failedAt is when scans began to fail, or zero if the last has succeeded.
	failedAt time.Duration
	// A restore stores a sender's sends in any order, and may not have stored their receivers yet. So
	// only a scan that began after it had ended counts.
	restoring, restored bool
	fences              fences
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

// A sendID tells a send from all others.
type sendID struct {
	from   string
	number uint64
}

// A search is one scan. It has its own copy of what it needs of the courier, as it runs in the background.
type search struct {
	room
	cluster *topology.Cluster
	// These are the findings for the lines that are scanned, and nil for the others.
	byRoute    []*finding
	byReceiver map[string]*finding
	findings   []*finding
	unfilled   int

	bytes int // that the courier holds, with what has been found
	// held are the sends that the store still has, though they are in a queue or have been delivered.
	held []sendID

	cursor         int
	counts, wentOn bool // to the end
	restored       bool
}

// A finding is what a scan has for one line: the sends that there is room for, and a count of the rest.
type finding struct {
	line
	of         *line
	leftBefore int // by the courier's own count, as the scan began
}

// newSearch is for the closed lines that have delivered half of what they may hold.
func (c *courier) newSearch() *search {
	s := &search{room: c.room(), cluster: c.cluster, byReceiver: map[string]*finding{}, bytes: c.bytes, cursor: c.cursor, counts: c.env.Now() >= c.countAt}
	for _, l := range c.lines() {
		var f *finding
		if q := c.queues[l.receiver]; !l.open && s.allows(l, 2*l.bytes, c.bytes) && (l.receiver == "" || q == nil || !q.stuck) {
			l.scanned, f = true, &finding{line{receiver: l.receiver, open: true, bytes: l.bytes}, l, l.left}
			s.findings = append(s.findings, f)
		}
		if l.receiver == "" {
			s.byRoute = append(s.byRoute, f)
		} else {
			s.byReceiver[l.receiver] = f
		}
	}
	if s.unfilled = len(s.findings); s.unfilled == 0 {
		return nil
	}
	for _, q := range c.queues {
		if !q.line.scanned {
			continue
		}
		for _, send := range q.sends.All() {
			s.held = append(s.held, sendID{string(send.From), send.Number})
		}
	}
	for _, d := range c.delivered.All() {
		s.held = append(s.held, sendID{string(d.from), d.number})
	}
	return s
}

// run goes round the slots. Each is read from its start, since a sender's numbers say nothing of another's. The next
// scan begins after the slot in which a line was first full, so that every sender has its turn.
func (s *search) run(data *store.Snapshot, slots topology.SlotRange) (err error) {
	held := make(map[sendID]bool, len(s.held))
	for _, id := range s.held {
		held[id] = true
	}
	count, first := int(slots.End-slots.First), s.cursor
	for i := first; i < first+count && err == nil; i++ {
		if s.unfilled == 0 && !s.counts {
			return nil
		} else if s.unfilled == len(s.findings) {
			s.cursor = (i + 1) % count
		}
		slot := slots.First + topology.Slot(i%count)
		err = sends.Outboxes(data, topology.SlotRange{First: slot, End: slot + 1}, func(send event.Send) {
			if s.restored = s.restored || send.Restored; !held[sendID{string(send.From), send.Number}] {
				s.take(send)
			}
		})
	}
	s.wentOn = true
	return err
}

func (s *search) take(send event.Send) {
	f, own := s.byReceiver[string(send.To)]
	if !own {
		f = s.byRoute[routeOf(s.cluster, &send)]
	}
	switch {
	case f == nil:
	case f.open && s.allows(&f.line, f.bytes, s.bytes):
		s.bytes, f.bytes, f.heard = s.bytes+send.Size(), f.bytes+send.Size(), append(f.heard, send)
	default:
		if f.leave(&send); f.open {
			f.open, s.unfilled = false, s.unfilled-1
		}
	}
}

func (c *courier) scan() {
	s := c.newSearch()
	if c.busy = s != nil; s == nil {
		return
	}
	data, slots, began := c.replica.Store().Snapshot(), c.slots, c.env.Now()
	var fenced []string
	var err error
	lists := !c.fences.known
	c.env.Background(func() {
		defer data.Close()
		if lists {
			fenced, err = restores.FencedPartitions(data, slots)
			lists = err == nil
		}
		err = cmp.Or(s.run(data, slots), err)
	}, func() {
		if lists {
			c.fences.learn(fenced, c.env.Now())
		}
		switch c.busy = false; {
		case c.courier != c:
		case s.restored && !c.restored:
			c.awaitRestore()
		default:
			c.takeScan(s, began, err)
		}
	})
}

func (c *courier) takeScan(s *search, began time.Duration, err error) {
	now := c.env.Now()
	if c.cursor = s.cursor; err != nil {
		c.trouble, c.failedAt = err, cmp.Or(c.failedAt, now)
	} else if c.failedAt = 0; s.counts {
		c.countAt = now + countInterval + countRest*(now-began)
	}
	for _, f := range s.findings {
		l, since := f.of, f.of.heard
		l.open, l.scanned, l.heard = l.scanned && f.open && err == nil, false, nil
		if l.left -= f.leftBefore; s.wentOn {
			l.left += f.left
		} else {
			l.left += max(f.leftBefore-len(f.heard), f.left)
		}
		if f.left > 0 && (s.wentOn || f.leftBefore == 0) {
			l.oldestMillis = f.oldestMillis
		}
		for _, send := range f.heard { // each sender's first, even after an error
			c.enqueue(send, l)
		}
		for _, send := range since {
			if c.hold(l, -send.Size()); l.open {
				c.enqueue(send, l)
			} else {
				c.lineOf(&send).leave(&send)
			}
		}
		c.rejoin(l)
	}
	c.due = slices.ContainsFunc(c.lines(), func(l *line) bool { return !l.open })
}
