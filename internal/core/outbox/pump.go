package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
)

const (
	// batchInterval is how long changes gather. A write to a stream costs as much as some dozens of its entries.
	batchInterval = 80 * time.Millisecond
	// Progress is stored every progressInterval, or every idleInterval while no write matches a feed.
	progressInterval = time.Second
	idleInterval     = 5 * time.Second
	// Other replicas step in after one to two standbyTimes without progress.
	standbyTime = 3 * time.Second
	// After gapTime without any replica that can read on, the changes are lost if every one says that it cannot.
	gapTime = 30 * time.Second

	readBytes    = 256 << 10
	readsPerTick = 4

	// reader is the name of the hold by which a pump that is stuck says that it could read on.
	reader = "feeds"
)

// A pump reads changes from the replica's log, appends them to their streams, and stores how far it has got.
type pump struct {
	*Relay
	onDuty, overtaken bool
	// front reads for every stream but the stragglers.
	front  *follower
	rear   []*follower
	rearAt time.Duration

	outlets []*outlet
	byKey   map[event.Stream]*outlet

	// saved is what has been stored, offered what may have been, and urgent says that some change has been read since.
	saved, offered  stream.Cursor
	saving, urgent  bool
	savedAt, keptAt time.Duration

	snapshots []*snapshot
	tending   tending
	retelling *repair
}

// A follower reads the log for some of a pump's outlets.
type follower struct {
	cursor                stream.Cursor
	reading, more, gapped bool
	readAt, caughtUpAt    time.Duration
	// ableAt is when this replica or another was last known to be able to read on.
	ableAt  time.Duration
	bytes   int // that its outlets hold
	trouble error
}

func newPump(r *Relay, now time.Duration, onDuty bool) *pump {
	start := r.Start()
	p := &pump{Relay: r, front: newFollower(start, now), saved: start, byKey: map[event.Stream]*outlet{}}
	if onDuty {
		p.recallStragglers()
	}
	return p
}

func newFollower(start stream.Cursor, now time.Duration) *follower {
	return &follower{cursor: start, more: true, caughtUpAt: now, ableAt: now}
}

func (p *pump) idle() bool {
	f := p.front
	return f.bytes == 0 && len(p.rear) == 0 && p.retelling == nil && (f.gapped || !f.more && f.cursor.Covers(p.changed))
}

// standsIn reports whether a pump that is not on duty has more to deliver or to store as progress, and none other has got further.
func (p *pump) standsIn() bool {
	f := p.front
	return !p.onDuty && (f.more || f.reading || f.bytes > 0 || p.saving || p.urgent && p.confirmed() != p.saved) && !p.overtaken
}

// hear takes some pump's progress. Two may each be ahead in a lane, so only the sums are sure to compare.
// Stored progress also covers the entries that store it, of which each replica may have added one.
func (p *pump) hear(progress event.Cursor) {
	const storing = 3 * topology.MaxRegions
	if at := p.offered[p.duty]; progress[p.duty].Position <= at.Position+storing {
		progress[p.duty].Position = min(progress[p.duty].Position, at.Position)
	}
	var own, other lane.Position
	for id := range progress {
		own, other = own+p.offered[id].Position, other+progress[id].Position
	}
	p.overtaken = p.overtaken || other > own
}

func (p *pump) tick(now time.Duration, onDuty bool) {
	p.follow(p.front, now, onDuty)
	for _, f := range p.rear {
		p.follow(f, now, onDuty)
	}
	p.outlets = slices.DeleteFunc(p.outlets, func(o *outlet) bool { return !o.tick(now) })
	p.offerLog(now)
	p.save(now)
	if p.onDuty = onDuty; onDuty {
		p.tickStragglers(now)
		p.tickSnapshots(now)
		p.tickTending(now)
		p.tickRetelling(now)
	}
}

func (p *pump) follow(f *follower, now time.Duration, onDuty bool) {
	interval := batchInterval
	if f.gapped {
		interval = progressInterval
	} else if f.cursor.Covers(p.changed) {
		interval = 3 * batchInterval // soon enough to find the entries in memory
	}
	if !f.more {
		f.caughtUpAt = now
	}
	if now-f.readAt >= interval && (f.gapped || !f.cursor.Covers(p.replica.Lanes().Applied())) {
		f.more, f.readAt = true, now
	}
	for i := 0; i < readsPerTick && f.more && !f.reading && f.bytes < p.heldBytes/8; i++ {
		f.reading = true
		p.replica.Stream().Serve(&stream.Request{Op: stream.Read, Cursor: f.cursor, MaxBytes: readBytes, ForEvents: true}, func(read *stream.Response) { p.takeEntries(f, read) })
	}
	p.tickGap(f, now, onDuty)
}

func isGap(read *stream.Response) bool {
	return read.Failure == stream.Gap || read.Failure == stream.Diverged
}

func (p *pump) takeEntries(f *follower, read *stream.Response) {
	f.reading, f.more, f.gapped, f.trouble = false, read.More, isGap(read), nil
	if read.Failure != 0 {
		f.trouble = Refusal(read.Cause)
		return
	}
	catalog := p.feeds()
	for i := range read.Entries {
		entry := &read.Entries[i]
		for e := range event.All(entry.Events) {
			p.urgent = p.urgent || e.Kind == event.Split
			for _, id := range e.Feeds {
				if feed := catalog.Find(id); feed != nil && e.ForFeeds() {
					if o := p.outletFor(f, feed, int(e.Hash)%feed.Streams); o != nil && o.resume[entry.Lane].Position < entry.Position {
						o.add(entry, e)
						p.urgent = true
					}
				}
			}
		}
		f.cursor[entry.Lane] = entry.Point
	}
}

func (p *pump) save(now time.Duration) {
	if wait := now - p.savedAt; p.saving || wait < progressInterval || !p.urgent && wait < idleInterval {
		return
	}
	safe, stored := p.confirmed(), p.progress.Cursor
	news := &event.Progress{Cursor: event.Cursor(safe)}
	if p.noteStragglers(news); len(news.Stragglers) == 0 && (safe == p.saved || !stored.Raise(&news.Cursor)) {
		return
	}
	p.saving, p.savedAt, p.urgent, p.offered = true, now, safe != p.front.cursor, safe
	p.advance(news, func(err error) {
		if p.saving = false; err == nil {
			p.saved = safe
		} else {
			p.urgent = true
		}
	})
}

// offerLog tells the other replicas whether this one could read on, while progress stands still.
func (p *pump) offerLog(now time.Duration) {
	if now-p.behindSince <= standbyTime+idleInterval || now-p.keptAt <= standbyTime {
		return
	}
	p.keptAt = now
	server, cursor := p.replica.Stream(), p.unread()
	server.Serve(&stream.Request{Op: stream.Read, Cursor: cursor, ForEvents: true}, func(read *stream.Response) {
		if isGap(read) {
			server.SayLacking()
		} else {
			hold := stream.Hold{Reader: reader, After: cursor.Positions(), For: gapTime / 2}
			server.Serve(&stream.Request{Op: stream.Keep, Hold: hold}, func(*stream.Response) {})
		}
	})
}

// tickGap deals with a log that does not go back far enough. Another replica's nearly always does.
func (p *pump) tickGap(f *follower, now time.Duration, onDuty bool) {
	switch stored := event.Cursor(f.cursor); {
	case !f.gapped:
		f.ableAt = now
	case f.reading:
	case stored.Raise(&p.progress.Cursor): // another pump has got further
		if f.cursor = stream.Cursor(stored); f == p.front {
			p.pump = nil
		}
	case slices.ContainsFunc(p.replica.Stream().Holds(), func(h stream.Held) bool { return h.Reader == reader }):
		f.ableAt = now
	case onDuty && now-max(f.ableAt, p.behindSince) > gapTime:
		if silent := p.replica.Stream().NotLacking(); silent != 0 {
			node, _ := p.env.Lookup(silent)
			f.trouble = fmt.Errorf("its changes may be left only on %s, which does not answer", node.Name)
		} else {
			p.declareGap(f)
		}
	}
}
