package outbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
)

const (
	// maxAppends to one stream are under way at once, so none waits out a far region's round trip.
	maxAppends = 6
	// A batch that has yet to leave takes later changes too, up to batchBytes. So no link is too slow for one, unless it has a single change.
	batchBytes = 96 << 10
)

// An outlet is a pump's way to one stream.
type outlet struct {
	pump   *pump
	feed   event.Feed
	number int
	stream call.Stream
	// follower is nil while the outlet is set aside. It has had the entries up to resume from another.
	follower *follower
	resume   event.Cursor
	// batches are those that the stream has yet to confirm. So many are sent, and so many calls have yet to end.
	batches     []*batch
	sent, calls int
	// It has had so many changes of the last entry, and continued says that the last of those has a further piece.
	changes   int
	continued bool

	// failed lasts until the next attempt, and trouble until one succeeds. Only large batches meet the obstacle.
	failed   bool
	trouble  error
	obstacle obstacle
	// movedAt is when the outlet was made, or the stream last took a batch. That one had some date.
	movedAt, retryAt time.Duration
	date             stream.Date
}

type batch struct {
	event.Batch
	// It was begun from a cursor, with an entry of some date.
	from  stream.Cursor
	date  stream.Date
	bytes int
	// encoded is nil until it has been sent. Its entries must not change after that.
	encoded []byte
}

// outletFor returns nil for a stream that the follower does not read for.
func (p *pump) outletFor(f *follower, feed *event.Feed, number int) *outlet {
	o := p.byKey[event.Stream{Feed: feed.ID, Number: number}]
	if o == nil && f == p.front {
		o = &outlet{pump: p, feed: *feed, number: number, stream: call.Stream(p.env.Random()), follower: f, movedAt: p.env.Now()}
		p.byKey[o.id()], p.outlets = o, append(p.outlets, o)
	}
	if o == nil || o.follower != f {
		return nil
	}
	return o
}

func (o *outlet) id() event.Stream { return event.Stream{Feed: o.feed.ID, Number: o.number} }

func (o *outlet) straggles() bool { return o.follower != o.pump.front }

func (o *outlet) begin(from stream.Cursor, date stream.Date) *batch {
	(*event.Cursor)(&from).Raise(&o.resume)
	b := &batch{Batch: event.Batch{Shard: o.pump.shard, Rollback: o.pump.stamp()}, from: from, date: date}
	if n := len(o.batches); n > 0 {
		b.After = o.batches[n-1].End
	}
	o.batches = append(o.batches, b)
	return b
}

func (b *batch) endsIn(entry *stream.Entry) bool {
	n := len(b.Entries)
	return n > 0 && b.Entries[n-1].Lane == entry.Lane && b.Entries[n-1].Point == entry.Point
}

// add takes an event of the entry that follows the follower's cursor. A batch ends only between two changes, as the pieces of one must stay together.
func (o *outlet) add(entry *stream.Entry, e *event.Event) {
	var b *batch
	if n := len(o.batches); n > 0 && len(o.batches[n-1].Entries) > 0 {
		b = o.batches[n-1]
	}
	before, amid, continues := o.follower.cursor, b != nil && b.endsIn(entry), feeds.Continues(e)
	if (*event.Cursor)(&before).Raise(&o.resume); !amid {
		o.changes, o.continued = 0, false
	}
	mayEnd := !amid || !o.continued
	if b == nil || mayEnd && (continues || b.bytes+len(e.Body) > batchBytes) {
		if amid {
			b.End = event.Cursor(before)
		}
		b = o.begin(before, entry.Date)
	}
	if !b.endsIn(entry) {
		b.Entries, b.End = append(b.Entries, event.Entry{Lane: entry.Lane, Point: entry.Point, Skipped: o.changes}), event.Cursor(before)
		b.End[entry.Lane] = entry.Point
	}
	if o.continued = continues; !continues {
		o.changes++
	}
	last := &b.Entries[len(b.Entries)-1]
	last.Events = (&event.Event{Kind: e.Kind, Body: e.Body}).AppendTo(last.Events)
	b.bytes, o.follower.bytes = b.bytes+len(e.Body), o.follower.bytes+len(e.Body)
}

// tick sends what it can, and reports whether the outlet is still needed.
func (o *outlet) tick(now time.Duration) bool {
	p := o.pump
	if p.feeds().Find(o.feed.ID) == nil || o.calls == 0 && len(o.batches) == 0 && !o.straggles() && p.front.cursor.Covers((*stream.Cursor)(&o.resume).Positions()) {
		o.drop(len(o.batches))
		delete(p.byKey, o.id())
		return false
	} else if p.repair != nil && p.repair.untold[string(partition.Of(o.feed.Key(o.number)))] {
		o.trouble = errUntold
		return true
	} else if o.failed && o.calls == 0 && now >= o.retryAt {
		if o.failed, o.sent = false, 0; len(o.batches) > 0 {
			o.batches[0].lead()
		}
	}
	for ; !o.failed && o.sent < len(o.batches) && o.calls < maxAppends && (o.trouble == nil || o.calls == 0); o.sent++ {
		o.send(o.batches[o.sent], now)
	}
	return true
}

// lead frees the first batch from those that were confirmed. An order may have given them up, and it would wait for ever.
func (b *batch) lead() {
	if b.After != (event.Cursor{}) && (b.encoded == nil || event.Decode(b.encoded, &b.Batch) == nil) {
		b.After = event.Cursor{}
		b.encode()
	}
}

func (b *batch) encode() {
	b.encoded = event.Encode(&b.Batch)
	b.Entries = nil
}

// abridged returns the batch's encoding without its large values.
func (b *batch) abridged() []byte {
	var lesser event.Batch
	if event.Decode(b.encoded, &lesser) != nil {
		return b.encoded
	}
	for i := range lesser.Entries {
		lesser.Entries[i].Events = feeds.OmitValues(lesser.Entries[i].Events)
	}
	return event.Encode(&lesser)
}

func (o *outlet) send(b *batch, began time.Duration) {
	if b.encoded == nil {
		b.encode()
	}
	encoded, large := b.encoded, b == o.batches[0] && b.bytes > batchBytes
	probe := large && o.obstacle.probes
	if probe {
		encoded = event.Encode(&event.Batch{Shard: b.Shard})
	} else if large && o.obstacle.givesWay {
		encoded = b.abridged()
	}
	c := streamCall(call.Write, event.Append, &o.feed, o.number, encoded)
	c.Stream = o.stream
	o.calls++
	o.pump.callInOrder(c, func(_ resp.Value, err error) {
		now := o.pump.env.Now()
		if o.calls--; large {
			o.obstacle.noteHeavy(err, now-began)
		}
		if probe {
			err = cmp.Or(err, errTooHeavy)
		}
		if o.trouble = err; err == nil {
			o.movedAt, o.date = now, b.date
			o.drop(slices.Index(o.batches, b) + 1) // the stream takes a batch only after those before it
		} else if o.failed, o.retryAt = true, now+retryPause; o.follower == nil {
			o.retryAt = now + asideInterval
		}
	})
}

// drop forgets the first few batches.
func (o *outlet) drop(n int) {
	for _, b := range o.batches[:n] {
		if b.bytes > 0 {
			o.follower.bytes -= b.bytes
		}
	}
	o.batches, o.sent = slices.Delete(o.batches, 0, n), max(o.sent-n, 0)
}
