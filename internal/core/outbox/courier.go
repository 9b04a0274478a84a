package outbox

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

const (
	// A parcel has up to so many sends, or stops once they take so much memory.
	parcelSends = 1024
	parcelBytes = 192 << 10
	// maxDeliveries to one shard, and maxSettlements, are under way at once.
	maxDeliveries  = 1024
	maxSettlements = 2048
	// stuckTime of failures is longer than a takeover, or than a wait for a slow clock.
	stuckTime = 3 * time.Second
)

// A courier delivers a shard's sends, and then settles them.
//
// Exactly once rests on one rule here: it never offers a receiver a send while an earlier one, of the same
// sender, may be undelivered and is not ahead of it in the parcel. So each receiver has one
// queue, and one parcel under way. A send that there is no room for closes its shard's route until the next scan.
//
// That waits for the route's queues to empty, so it passes over a receiver that keeps failing. Such a queue is
// stuck: it keeps only its first send, takes no other, and closes the route again once that one has been delivered.
type courier struct {
	*Relay
	routes []route // by the receivers' range of slots
	queues map[string]*queue
	bytes  int
	// ready are the queues to deliver from, and paused those that will be.
	ready  ring.Queue[*queue]
	paused ring.Queue[*queue]

	delivered ring.Queue[delivery]
	settling  int
	noting    bool // in the progress, that the shard sends

	legacyPurge legacyPurge
	scanner
	trouble error // of the last scan or settlement
}

// A route is the courier's dealings with one shard of receivers.
type route struct {
	// open says that the courier has every send for it that it has not delivered.
	open bool
	// Otherwise it has left so many in the store, of which the oldest is from some time.
	left         int
	oldestMillis int64
	// scanned says that a scan is under way, and heard are the sends that have come since it began.
	scanned bool
	heard   []event.Send

	// Of its bytes, so many are in stuck queues.
	bytes, stuckBytes int
	calls             int
	waiting           ring.Queue[*queue] // for one of those calls to end
}

// A queue is one receiver's sends. It is in exactly one list, or has a parcel under way.
type queue struct {
	route   *route
	sends   ring.Queue[datedSend]
	retryAt time.Duration
	movedAt time.Duration // when it began, or last delivered
	// most bounds its next parcel. That shrinks after a failure, as the sends may be too slow to run together.
	most     int
	stuck    bool
	obstacle // of its first send
}

type datedSend struct {
	event.Send
	horizon time.Duration
}

// A delivery is a send that has had its run.
type delivery struct {
	from        []byte
	number      uint64
	route       *route
	bytes       int
	afterMillis int64
	dueAt       time.Duration
}

func newCourier(r *Relay) *courier {
	return &courier{Relay: r, routes: make([]route, r.cluster.MaxShards()), queues: map[string]*queue{}, scanner: scanner{due: true}}
}

func routeOf(cluster *topology.Cluster, s *event.Send) int {
	return cluster.RangeOf(partition.Slot(s.To))
}

func (c *courier) enqueue(s event.Send) {
	to, size := &c.routes[routeOf(c.cluster, &s)], s.Size()
	q := c.queues[string(s.To)]
	if q != nil && q.stuck {
		to.leave(&s)
		return
	} else if q == nil {
		q = &queue{route: to, most: parcelSends, movedAt: c.env.Now()}
		c.queues[string(s.To)] = q
		c.ready.Push(q)
	}
	q.sends.Push(datedSend{s, c.horizon})
	c.bytes, to.bytes = c.bytes+size, to.bytes+size
}

func (c *courier) tick(now time.Duration, date clock.Date) {
	c.tickScanner(now)
	c.tickLegacyPurge(now, date)
	for q := c.paused.Front(); q != nil && now >= (*q).retryAt; q = c.paused.Front() {
		c.ready.Push(c.paused.Pop())
	}
	for c.ready.Len() > 0 && now >= c.deliverAt {
		if q := c.ready.Pop(); q.route.calls < maxDeliveries {
			c.deliver(q, date)
		} else {
			q.route.waiting.Push(q)
		}
	}
	c.settle(now)
	if c.bytes > 0 && !c.progress.Sends && !c.noting {
		c.noting = true
		c.advance(&event.Progress{Sends: true}, func(error) { c.noting = false })
	}
}

func (c *courier) deliver(q *queue, date clock.Date) {
	var parcel event.Parcel
	size := 0
	for _, s := range q.sends.All() {
		parcel.Sends, parcel.AfterMillis = append(parcel.Sends, s.Send), s.horizon.Milliseconds()
		if size += s.Size(); size >= parcelBytes || len(parcel.Sends) == q.most || q.gaveWay {
			break
		}
	}
	if wild := (date.Latest + maxSkew).Milliseconds(); parcel.AfterMillis > wild {
		parcel.AfterMillis = date.Latest.Milliseconds()
	}
	to, began := parcel.Sends[0].To, c.env.Now()
	q.route.calls++
	c.call(q.callFor(&parcel), func(reply resp.Value, err error) {
		var receipt event.Receipt
		if q.route.calls--; q.route.waiting.Len() > 0 {
			c.ready.Push(q.route.waiting.Pop())
		}
		if err == nil {
			err = event.Decode(reply.Bytes, &receipt)
		}
		switch took := c.env.Now() - began; {
		case len(parcel.Sends) > 1: // any of which may be to blame
			q.obstacle = obstacle{cause: err}
		case size >= heavyBytes:
			q.noteHeavy(err, took)
		default:
			q.note(err, took)
		}
		if q.cause != nil {
			q.retryAt, q.most = c.env.Now()+retryPause, (len(parcel.Sends)+3)/4
			if c.paused.Push(q); !q.stuck && !q.route.open && c.env.Now()-q.movedAt > stuckTime {
				c.stick(q)
			}
			return
		} else if q.stuck && receipt.Done > 0 {
			q.route.stuckBytes -= size
			c.closeRoute(q.route)
		}
		c.noteDelivered(q, &receipt)
		if q.most = min(4*q.most, parcelSends); q.sends.Len() > 0 {
			c.ready.Push(q)
		} else {
			delete(c.queues, string(to))
		}
	})
}

func (q *queue) callFor(parcel *event.Parcel) *call.Call {
	first := &parcel.Sends[0]
	if q.probes {
		return writeTo(first.To, event.Deliver, event.Encode(new(event.Parcel)))
	} else if !q.givesWay {
		return writeTo(first.To, event.Deliver, event.Encode(parcel))
	}
	*first = command.GiveUp(*first, q.cause.Error(), q.timeouts >= maxTimeouts)
	return writeTo(first.To, event.Abandon, event.Encode(parcel))
}

func (c *courier) stick(q *queue) {
	first := q.sends.Pop()
	for q.sends.Len() > 0 {
		s := q.sends.Pop()
		c.bytes, q.route.bytes = c.bytes-s.Size(), q.route.bytes-s.Size()
		q.route.leave(&s.Send)
	}
	q.sends.Push(first)
	q.stuck, q.route.stuckBytes = true, q.route.stuckBytes+first.Size()
}

func (c *courier) closeRoute(to *route) { to.open, to.scanned, c.due = false, false, true }

// noteDelivered has the sends settled once any restore that has that has the delivery too. The
// receiver's lane may have entries that other nodes dated later than it did.
func (c *courier) noteDelivered(q *queue, receipt *event.Receipt) {
	q.movedAt = c.env.Now()
	c.counts.Delivered += uint64(receipt.Ran)
	c.counts.Failed += uint64(receipt.Failed)
	for range min(receipt.Done, q.sends.Len()) {
		s := q.sends.Pop()
		c.delivered.Push(delivery{s.From, s.Number, q.route, s.Size(), receipt.AtMillis + maxSkew.Milliseconds(), c.env.Now() + maxSkew})
	}
}

// settle deletes the sends that are due, by one call for each sender.
func (c *courier) settle(now time.Duration) {
	due := func() bool {
		d := c.delivered.Front()
		return d != nil && now >= d.dueAt
	}
	if !due() {
		return
	}
	var senders [][]delivery
	places := map[string]int{}
	for due() && c.settling+len(senders) < maxSettlements {
		d := c.delivered.Pop()
		if i, found := places[string(d.from)]; found && len(senders[i]) < parcelSends {
			senders[i] = append(senders[i], d)
		} else {
			places[string(d.from)], senders = len(senders), append(senders, []delivery{d})
		}
	}
	for _, all := range senders {
		c.settleSender(all)
	}
}

func (c *courier) settleSender(all []delivery) {
	var parcel event.Parcel
	for _, d := range all {
		parcel.Sends, parcel.AfterMillis = append(parcel.Sends, event.Send{Number: d.number}), max(parcel.AfterMillis, d.afterMillis)
	}
	c.settling++
	c.call(writeTo(all[0].from, event.Settle, event.Encode(&parcel)), func(_ resp.Value, err error) {
		c.settling, c.trouble = c.settling-1, err
		for _, d := range all {
			if err == nil {
				c.bytes, d.route.bytes = c.bytes-d.bytes, d.route.bytes-d.bytes
				continue
			}
			d.dueAt = c.env.Now() + retryPause
			c.delivered.Push(d)
		}
	})
}

// hear takes an event about sends, as its entry is applied.
func (c *courier) hear(e *event.Event) {
	var s event.Send
	if e.Kind == event.Restored || event.Decode(bytes.Clone(e.Body), &s) != nil {
		c.awaitRestore()
		return
	}
	switch to := &c.routes[routeOf(c.cluster, &s)]; {
	case !c.hasRoom(c.bytes, to.bytes), !to.open && !to.scanned:
		c.closeRoute(to)
		to.leave(&s)
	case to.scanned:
		c.bytes, to.bytes, to.heard = c.bytes+s.Size(), to.bytes+s.Size(), append(to.heard, s)
	default:
		c.enqueue(s)
	}
}
