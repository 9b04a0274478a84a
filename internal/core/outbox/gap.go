package outbox

import (
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
)

// declareGap goes on from the present, and has each of a follower's streams give its readers an error.
// Erasures may be among what is lost, so it first reads their tombstones.
func (p *pump) declareGap(f *follower) {
	from, end := f.cursor, p.applied()
	f.reading = true
	p.readErasures(func(erasures []event.Erasure, err error) {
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
	catalog := p.feeds()
	date, _ := p.replica.Date()
	for i := range catalog.Feeds {
		feed := &catalog.Feeds[i]
		byStream := erasuresByStream(feed, erasures, date.Earliest)
		for number := range feed.Streams {
			if o := p.outletFor(f, feed, number); o != nil {
				o.addGap(end, stream.Date(date.Latest), byStream[number])
			}
		}
	}
	f.cursor, f.gapped, p.urgent = end, false, true
}

// addGap moves the stream's cursor only with the last of the erasures.
func (o *outlet) addGap(end stream.Cursor, date stream.Date, erasures [][]event.Erasure) {
	b := o.begin(o.follower.cursor, date)
	for i, some := range erasures {
		if i > 0 {
			b.End = b.After
			b = o.begin(o.follower.cursor, date)
		}
		b.Erasures = some
	}
	b.End, b.Gap = event.Cursor(end), true
}
