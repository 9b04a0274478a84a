package outbox

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/event"
)

const (
	// batchInterval is how long changes gather. A write to a stream costs as much as some dozens of its entries.
	batchInterval = 80 * time.Millisecond
	// Progress is stored every progressInterval, or every idleInterval while no write matches a feed.
	progressInterval = time.Second
	idleInterval     = 5 * time.Second
	// Other replicas step in after one to two standbyTimes without progress.
	standbyTime = 3 * time.Second
	// gapTime without any replica that can read on shows that the changes are lost.
	gapTime = 30 * time.Second

	readBytes    = 256 << 10
	readsPerTick = 4

	// reader is the name of the hold by which a pump that is stuck says that it could read on.
	reader = "feeds"
)

// A pump reads changes from the replica's log, appends them to their streams, and stores how far it has got.
type pump struct {
	*Relay
	cursor  stream.Cursor
	rounds  uint64 // of reading
	reading bool
	more    bool
	readAt  time.Duration

	outlets []*outlet
	byKey   map[outletKey]*outlet
	bytes   int
	trouble error

	// saved is what has been stored, and urgent says that some change has been read since.
	saved          stream.Cursor
	saving, urgent bool
	savedAt        time.Duration
	// ableAt is when this replica or another was last known to be able to read on.
	ableAt, keptAt time.Duration
	gapped         bool

	snapshots snapshots
	tending   tending
}

func newPump(r *Relay, now time.Duration) *pump {
	start := r.Start()
	return &pump{Relay: r, cursor: start, saved: start, more: true, byKey: map[outletKey]*outlet{}, ableAt: now}
}

func (p *pump) idle() bool {
	return p.bytes == 0 && (p.gapped || !p.more && p.cursor.Covers(p.changed))
}

func (p *pump) tick(now time.Duration, onDuty bool) {
	interval := batchInterval
	if p.gapped {
		interval = progressInterval
	} else if p.cursor.Covers(p.changed) {
		interval = 3 * batchInterval // soon enough to find the entries in memory
	}
	if now-p.readAt >= interval && (p.gapped || !p.cursor.Covers(p.replica.Lanes().Applied())) {
		p.more, p.readAt = true, now
	}
	for i := 0; i < readsPerTick && p.more && !p.reading && p.bytes < p.heldBytes/8; i++ {
		p.reading = true
		p.replica.Stream().Serve(&stream.Request{Op: stream.Read, Cursor: p.cursor, MaxBytes: readBytes}, p.takeEntries)
	}
	p.outlets = slices.DeleteFunc(p.outlets, func(o *outlet) bool { return !o.tick(now) })
	p.tickGap(now, onDuty)
	p.save(now)
	if onDuty {
		p.tickSnapshots(now)
		p.tickTending(now)
	}
}

func (p *pump) takeEntries(read *stream.Response) {
	p.reading, p.more, p.gapped = false, read.More, read.Failure == stream.Gap || read.Failure == stream.Diverged
	if read.Failure != 0 {
		p.trouble = Refusal(read.Cause)
		return
	}
	catalog := p.feeds()
	p.rounds++
	for i := range read.Entries {
		entry := &read.Entries[i]
		for e := range event.All(entry.Events) {
			for _, id := range e.Feeds {
				if f := catalog.Find(id); f != nil && e.ForFeeds() {
					p.outletFor(f, int(e.Hash)%f.Streams).add(entry, e, &read.Cursor)
					p.urgent = true
				}
			}
		}
	}
	p.cursor = read.Cursor
}

// oldest returns the first batch that a stream has yet to confirm, if any.
func (p *pump) oldest() (oldest *batch) {
	for _, o := range p.outlets {
		if len(o.batches) > 0 && (oldest == nil || o.batches[0].round < oldest.round) {
			oldest = o.batches[0]
		}
	}
	return oldest
}

func (p *pump) save(now time.Duration) {
	if wait := now - p.savedAt; p.saving || wait < progressInterval || !p.urgent && wait < idleInterval {
		return
	}
	safe, stored := p.cursor, p.progress.Cursor
	if b := p.oldest(); b != nil {
		safe = b.from
	}
	if safe == p.saved || !stored.Raise((*event.Cursor)(&safe)) {
		return
	}
	p.saving, p.savedAt, p.urgent = true, now, safe != p.cursor
	p.advance(&event.Progress{Cursor: event.Cursor(safe)}, func(err error) {
		if p.saving = false; err == nil {
			p.saved = safe
		} else {
			p.urgent = true
		}
	})
}

// tickGap deals with a log that does not go back far enough. Another replica's nearly always does.
func (p *pump) tickGap(now time.Duration, onDuty bool) {
	server := p.replica.Stream()
	switch {
	case !p.gapped:
		if p.ableAt = now; now-p.behindSince > standbyTime+idleInterval && now-p.keptAt > standbyTime {
			p.keptAt = now
			hold := stream.Hold{Reader: reader, After: p.cursor.Positions(), For: gapTime / 2}
			server.Serve(&stream.Request{Op: stream.Keep, Hold: hold}, func(*stream.Response) {})
		}
	case p.overtaken():
		p.pump = nil
	case slices.ContainsFunc(server.Holds(), func(h stream.Held) bool { return h.Reader == reader }):
		p.ableAt = now
	case onDuty && now-max(p.ableAt, p.behindSince) > gapTime:
		p.declareGap()
	}
}

// overtaken reports whether another pump has stored progress beyond this one's cursor.
func (p *pump) overtaken() bool {
	cursor := event.Cursor(p.cursor)
	return cursor.Raise(&p.progress.Cursor)
}

// declareGap goes on from the present, and has every stream give its readers an error.
func (p *pump) declareGap() {
	p.logger.Error("the feeds have a gap, as no replica's log goes back to where they stopped", "cause", p.trouble)
	p.counts.Gaps++
	p.rounds++
	end, catalog := p.applied(), p.feeds()
	for i := range catalog.Feeds {
		for number := range catalog.Feeds[i].Streams {
			p.outletFor(&catalog.Feeds[i], number).begin(&end, 0).Gap = true
		}
	}
	p.cursor, p.gapped, p.urgent = end, false, true
}
