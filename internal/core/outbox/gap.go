package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
)

// declareGap goes on from the present, and has each of a follower's streams give its readers an error.
// Erasures may be among what is lost, so it first reads their tombstones.
func (p *pump) declareGap(f *follower) {
	data, from, end := p.replica.Store().Snapshot(), f.cursor, p.applied()
	var erasures []event.Erasure
	var err error
	f.reading = true
	p.env.Background(func() {
		defer data.Close()
		erasures, err = command.Erasures(data, p.cluster.SlotsOf(p.shard))
	}, func() {
		if f.reading = false; err != nil {
			f.trouble, f.ableAt = err, p.env.Now()
		} else if p.pump == p && f.cursor == from {
			p.skipTo(f, end, erasures)
		}
	})
}

func (p *pump) skipTo(f *follower, end stream.Cursor, erasures []event.Erasure) {
	p.logger.Error("the feeds have a gap, as no replica's log goes back to where they stopped", "cause", f.trouble)
	p.counts.Gaps++
	if p.replica.FormatVersion() < event.ErasuresSince {
		erasures = nil
	}
	catalog := p.feeds()
	date, _ := p.replica.Date()
	for i := range catalog.Feeds {
		feed, byStream := &catalog.Feeds[i], map[int][]event.Erasure{}
		for _, e := range erasures {
			if age := date.Earliest - time.Duration(e.AtMillis)*time.Millisecond; int64((age-lateEntryTime)/time.Second) <= feed.RetainSeconds {
				number := int(command.FeedHash(e.Name)) % feed.Streams
				byStream[number] = append(byStream[number], e)
			}
		}
		for number := range feed.Streams {
			if o := p.outletFor(f, feed, number); o != nil {
				o.addGap(end, stream.Date(date.Latest), byStream[number])
			}
		}
	}
	f.cursor, f.gapped, p.urgent = end, false, true
}

// lateEntryTime allows for an entry that was appended, or trimmed, long after it was due.
const lateEntryTime = 24 * time.Hour

// addGap moves the stream's cursor only with the last of the erasures.
func (o *outlet) addGap(end stream.Cursor, date stream.Date, erasures []event.Erasure) {
	const erasureBytes = 128 // beside its name, for the work that it takes
	b, size := o.begin(o.follower.cursor, date), 0
	for _, e := range erasures {
		if size += erasureBytes + len(e.Name); size > batchBytes {
			b.End = b.After
			b, size = o.begin(o.follower.cursor, date), erasureBytes+len(e.Name)
		}
		b.Erasures = append(b.Erasures, e)
	}
	b.End, b.Gap = event.Cursor(end), true
}
