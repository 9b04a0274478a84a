package outbox

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A stream that takes little or nothing would fill its follower, and so hold up all the others. The pump on duty
// therefore sets such an outlet aside. That forgets its changes, and offers its stream an empty batch until it takes
// one. A further follower then reads the log again for it, and hands it back once it has caught up.

const (
	// maxRear followers read behind the front one. A new one starts at most every asideInterval, which is also how
	// often an outlet that is set aside tries its stream.
	maxRear       = 4
	asideInterval = time.Second
)

// crowded reports whether a follower holds a quarter of what it may.
func (p *pump) crowded(f *follower) bool { return f.bytes > p.heldBytes/32 }

func (o *outlet) holdsOthersUp(now time.Duration) bool {
	f, p := o.follower, o.pump
	if f == nil || !p.crowded(f) || len(o.batches) == 0 {
		return false
	}
	return o.trouble != nil && now-o.movedAt > stuckTime || f == p.front && now-f.caughtUpAt > stuckTime && len(o.batches) > maxAppends
}

func (o *outlet) setAside() {
	o.pump.logger.Debug("going on without a stream that holds the others up")
	first := o.batches[0]
	o.drop(len(o.batches))
	o.follower, o.resume, o.date = nil, event.Cursor(first.from), first.date
	o.begin(first.from, first.date)
}

// join has another follower read for the outlet, from where it has got to.
func (o *outlet) join(f *follower) {
	if old := o.follower; old != nil {
		o.resume.Raise((*event.Cursor)(&old.cursor))
		for _, b := range o.batches {
			old.bytes, f.bytes = old.bytes-b.bytes, f.bytes+b.bytes
		}
	}
	o.follower = f
}

func (p *pump) tickStragglers(now time.Duration) {
	var ready []*outlet
	for _, o := range p.outlets {
		switch f := o.follower; {
		case o.holdsOthersUp(now):
			o.setAside()
		case f == nil && len(o.batches) == 0:
			ready = append(ready, o)
		case f != nil && f != p.front && !p.crowded(f) && f.cursor.Covers(p.front.cursor.Positions()):
			o.join(p.front)
		}
	}
	if len(ready) > 0 && now-p.rearAt >= asideInterval {
		f := newFollower(p.front.cursor, now)
		for _, o := range p.outlets {
			if len(p.rear) == maxRear && o.follower == p.rear[maxRear-1] {
				ready = append(ready, o)
			}
		}
		for _, o := range ready {
			o.join(f)
			lower(&f.cursor, stream.Cursor(o.resume))
		}
		p.rear, p.rearAt = append(p.rear, f), now
	}
	p.rear = slices.DeleteFunc(p.rear, func(f *follower) bool {
		return !slices.ContainsFunc(p.outlets, func(o *outlet) bool { return o.follower == f })
	})
}

// noteStragglers adds how far the other streams have got. The next pump on duty then need not go back for those,
// through a log that may be long, or gone.
func (p *pump) noteStragglers(news *event.Progress) {
	front := p.front.cursor
	for _, o := range p.outlets {
		if o.straggles() {
			news.Stragglers = append(news.Stragglers, o.id())
		} else if len(o.batches) > 0 {
			lower(&front, o.batches[0].from)
		}
	}
	news.Front = event.Cursor(front)
}

func (p *pump) recallStragglers() {
	date, _ := p.replica.Date()
	for _, s := range p.progress.Stragglers {
		if feed := p.feeds().Find(s.Feed); feed != nil {
			o := p.outletFor(p.front, feed, s.Number)
			o.begin(p.front.cursor, stream.Date(date.Latest-(p.env.Now()-p.behindSince)))
			o.setAside()
		}
	}
	(*event.Cursor)(&p.front.cursor).Raise(&p.progress.Front)
}

func lower(c *stream.Cursor, other stream.Cursor) {
	for id := range c {
		if other[id].Position < c[id].Position {
			c[id] = other[id]
		}
	}
}

// unread returns the cursor after which the pump has yet to read the log, for some stream.
func (p *pump) unread() stream.Cursor {
	first := p.front.cursor
	for _, f := range p.rear {
		lower(&first, f.cursor)
	}
	for _, o := range p.outlets {
		if o.follower == nil {
			lower(&first, stream.Cursor(o.resume))
		}
	}
	return first
}

// confirmed returns a cursor up to which every stream has its changes.
func (p *pump) confirmed() stream.Cursor {
	safe := p.unread()
	for _, o := range p.outlets {
		if len(o.batches) > 0 {
			lower(&safe, o.batches[0].from)
		}
	}
	return safe
}
