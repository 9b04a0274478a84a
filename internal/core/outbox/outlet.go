package outbox

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

const (
	// maxAppends to one stream are under way at once, so none waits out a far region's round trip.
	maxAppends = 6
	// A batch that has yet to leave takes later entries too, up to batchBytes.
	batchBytes = 96 << 10
)

type outletKey struct {
	feed   event.FeedID
	number int
}

// An outlet is a pump's way to one stream.
type outlet struct {
	pump   *pump
	feed   event.Feed
	number int
	stream call.Stream
	// batches are those that the stream has yet to confirm. So many are sent, and so many calls have yet to end.
	batches     []*batch
	sent, calls int
	failed      bool
	retryAt     time.Duration
}

type batch struct {
	event.Batch
	// round is that in which it was begun, from a cursor, with an entry of some date.
	round uint64
	from  stream.Cursor
	date  stream.Date
	bytes int
	// encoded is nil until it has been sent. Its entries must not change after that.
	encoded []byte
}

func (p *pump) outletFor(f *event.Feed, number int) *outlet {
	o := p.byKey[outletKey{f.ID, number}]
	if o == nil {
		o = &outlet{pump: p, feed: *f, number: number, stream: call.Stream(p.env.Random())}
		p.byKey[outletKey{f.ID, number}], p.outlets = o, append(p.outlets, o)
	}
	return o
}

func (o *outlet) begin(end *stream.Cursor, date stream.Date) *batch {
	p := o.pump
	b := &batch{Batch: event.Batch{Shard: p.shard, End: event.Cursor(*end)}, round: p.rounds, from: p.cursor, date: date}
	if n := len(o.batches); n > 0 {
		b.After = o.batches[n-1].End
	}
	o.batches = append(o.batches, b)
	return b
}

// add takes an event of the entries that the pump has read, up to an end. All of those go in one batch.
func (o *outlet) add(entry *stream.Entry, e *event.Event, end *stream.Cursor) {
	var b *batch
	if n := len(o.batches); n > 0 {
		b = o.batches[n-1]
	}
	if b == nil || b.encoded != nil || b.Gap || b.bytes >= batchBytes && b.End != event.Cursor(*end) {
		b = o.begin(end, entry.Date)
	}
	if n := len(b.Entries); n == 0 || b.Entries[n-1].Lane != entry.Lane || b.Entries[n-1].Point != entry.Point {
		b.Entries, b.End = append(b.Entries, event.Entry{Lane: entry.Lane, Point: entry.Point}), event.Cursor(*end)
	}
	last := &b.Entries[len(b.Entries)-1]
	last.Events = (&event.Event{Kind: e.Kind, Body: e.Body}).AppendTo(last.Events)
	b.bytes, o.pump.bytes = b.bytes+len(e.Body), o.pump.bytes+len(e.Body)
}

// tick sends what it can, and reports whether the outlet is still needed.
func (o *outlet) tick(now time.Duration) bool {
	if o.calls == 0 && len(o.batches) == 0 {
		delete(o.pump.byKey, outletKey{o.feed.ID, o.number})
		return false
	} else if o.failed && o.calls == 0 && now >= o.retryAt {
		if o.failed, o.sent = false, 0; len(o.batches) > 0 {
			o.batches[0].lead()
		}
	}
	for ; !o.failed && o.sent < len(o.batches) && o.calls < maxAppends; o.sent++ {
		o.send(o.batches[o.sent])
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

func (o *outlet) send(b *batch) {
	if b.encoded == nil {
		b.encode()
	}
	c := streamCall(call.Write, event.Append, &o.feed, o.number, b.encoded)
	c.Stream = o.stream
	o.calls++
	o.pump.callInOrder(c, func(_ resp.Value, err error) {
		if o.calls--; err != nil {
			o.pump.trouble, o.failed, o.retryAt = err, true, o.pump.env.Now()+retryPause
			return
		}
		confirmed := slices.Index(o.batches, b) + 1 // the stream takes a batch only after those before it
		for _, b := range o.batches[:confirmed] {
			o.pump.bytes -= b.bytes
		}
		o.batches, o.sent = slices.Delete(o.batches, 0, confirmed), max(o.sent-confirmed, 0)
	})
}
