package outbox

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/sends"
)

const (
	// A parcel has up to so many sends, or stops once they take so much memory.
	parcelSends = 1024
	parcelBytes = 192 << 10
	// maxDeliveries to one shard, and maxSettlements, are under way at once.
	maxDeliveries  = 1024
	maxSettlements = 2048
	// deliveryBytes is about what it takes to remember a send until it is settled.
	deliveryBytes = 96
)

// A courier delivers a shard's sends, and then settles them.
//
// Exactly once rests on one rule here: it never offers a receiver a send while an earlier one, of the same
// sender, may be undelivered and is not ahead of it in the parcel. So each receiver has one
// queue, and one parcel under way. A send that there is no room for closes its line until the next scan.
type courier struct {
	*Relay
	// slots are its senders'. It must scan and hear the same, or a send that it hears could overtake one that it has passed over.
	slots    topology.SlotRange
	routes   []route // by the receivers' range of slots
	ownLines map[string]*line
	queues   map[string]*queue
	bytes    int           // of all lines, and of the sends that have yet to be settled
	nameAt   time.Duration // see backlogs.go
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
	line
	calls   int
	waiting ring.Queue[*queue] // for one of those calls to end
}

// A queue is one receiver's sends. It is in exactly one list, or has a parcel under way.
type queue struct {
	receiver string
	route    *route
	line     *line
	sends    ring.Queue[datedSend]
	bytes    int
	retryAt  time.Duration
	movedAt  time.Duration // when it began, or last delivered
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
	afterMillis int64
	dueAt       time.Duration
}

func newCourier(r *Relay) *courier {
	return &courier{Relay: r, slots: r.Splits.Served(), routes: make([]route, r.cluster.MaxShards()), ownLines: map[string]*line{}, queues: map[string]*queue{}, scanner: scanner{due: true}}
}

func routeOf(cluster *topology.Cluster, s *event.Send) int {
	return cluster.RangeOf(partition.Slot(s.To))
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
	c.nameBacklogs(now, date)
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
	began := c.env.Now()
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
			if c.paused.Push(q); !q.stuck && !q.line.open && c.env.Now()-q.movedAt > stuckTime {
				c.stick(q)
			}
			return
		}
		c.noteDelivered(q, &receipt)
		if q.most = min(4*q.most, parcelSends); q.sends.Len() > 0 {
			c.ready.Push(q)
		} else {
			delete(c.queues, q.receiver)
			c.rejoin(q.line)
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
	*first = sends.GiveUp(*first, q.cause.Error(), q.timeouts >= maxTimeouts, command.AsSent)
	return writeTo(first.To, event.Abandon, event.Encode(parcel))
}

// noteDelivered has the sends settled once any restore that has that has the delivery too. The
// receiver's lane may have entries that other nodes dated later than it did.
func (c *courier) noteDelivered(q *queue, receipt *event.Receipt) {
	q.movedAt = c.env.Now()
	c.counts.Delivered += uint64(receipt.Ran)
	c.counts.Failed += uint64(receipt.Failed)
	for range min(receipt.Done, q.sends.Len()) {
		s := c.dequeue(q)
		c.bytes += deliveryBytes + len(s.From)
		q.line.lately++
		c.delivered.Push(delivery{bytes.Clone(s.From), s.Number, receipt.AtMillis + maxSkew.Milliseconds(), c.env.Now() + maxSkew})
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
				c.bytes -= deliveryBytes + len(d.from)
				continue
			}
			d.dueAt = c.env.Now() + retryPause
			c.delivered.Push(d)
		}
	})
}
