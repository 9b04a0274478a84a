package outbox

import (
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// The pump that is on duty has two more jobs: its shard's part of new feeds' snapshots, and
// tending the streams that are stored in its shard.

const (
	// pageKeys is the COUNT of a snapshot's SCAN.
	pageKeys     = "1000"
	tendInterval = time.Second
)

// A page is one step of a snapshot: a SCAN, a call for each partition that it finds, and a note of progress.
type page struct {
	next uint64
	// todo are the partitions that have yet to announce their keys.
	todo []*announcement
}

type announcement struct {
	keys [][]byte
	chore
}

// A chore is a step that is repeated until it succeeds.
type chore struct {
	obstacle
	busy, heavy       bool // see noteHeavy
	dueAt, failedFrom time.Duration
}

func (c *chore) due(now time.Duration) bool { return !c.busy && now >= c.dueAt }

// attempt makes a chore's call, and goes on if that succeeds.
func (p *pump) attempt(c *chore, k *call.Call, then func(resp.Value)) {
	began := p.env.Now()
	if c.busy = true; c.cause == nil {
		c.failedFrom = began
	}
	p.call(k, func(reply resp.Value, err error) {
		now := p.env.Now()
		if c.heavy {
			c.noteHeavy(err, now-began)
		} else {
			c.note(err, now-began)
		}
		if c.busy = false; err == nil {
			then(reply)
		} else {
			c.dueAt = max(c.dueAt, now+retryPause)
		}
	})
}

// A snapshot is the shard's part of one feed's.
type snapshot struct {
	feed event.Feed
	page *page
	chore
}

func (p *pump) tickSnapshots(now time.Duration) {
	catalog := p.feeds()
	unscanned := func(id event.FeedID) bool { return catalog.Find(id) != nil && p.progress.Scanned(id) != event.ScanDone }
	p.snapshots = slices.DeleteFunc(p.snapshots, func(s *snapshot) bool { return !unscanned(s.feed.ID) })
	for _, f := range catalog.Feeds {
		if f.Snapshot && unscanned(f.ID) && p.loggedEverywhere(f.ID) && !slices.ContainsFunc(p.snapshots, func(s *snapshot) bool { return s.feed.ID == f.ID }) {
			p.snapshots = append(p.snapshots, &snapshot{feed: f})
		}
	}
	if f := p.front; f.gapped || f.more || p.crowded(f) { // changes come first
		return
	}
	for _, s := range p.snapshots {
		if s.due(now) && !slices.ContainsFunc(p.outlets, func(o *outlet) bool { return o.feed.ID == s.feed.ID && o.straggles() }) {
			p.tickSnapshot(s, now)
		}
	}
}

func (p *pump) tickSnapshot(s *snapshot, now time.Duration) {
	if s.page == nil {
		if p.Splits.Steady() {
			p.scanPage(s)
		}
		return
	}
	s.page.todo = slices.DeleteFunc(s.page.todo, func(a *announcement) bool { return len(a.keys) == 0 })
	for _, a := range s.page.todo {
		if a.due(now) {
			p.announce(&s.feed, a)
		}
	}
	if len(s.page.todo) == 0 {
		news := &event.Progress{Scans: []event.Scan{{Feed: s.feed.ID, Cursor: s.page.next}}}
		p.attempt(&s.chore, p.advanceCall(news), func(resp.Value) { s.page = nil })
	}
}

func (p *pump) scanPage(s *snapshot) {
	slots := p.Splits.Served()
	cursor := max(p.progress.Scanned(s.feed.ID), command.SurveyCursor(slots.First))
	if cursor >= command.SurveyCursor(slots.End) { // a new shard has gone on from there
		s.page = &page{next: event.ScanDone}
		return
	}
	c := newCall(call.Survey, nil, command.Program{Commands: [][][]byte{{[]byte("scan"), strconv.AppendUint(nil, cursor, 10), []byte("count"), []byte(pageKeys)}}})
	c.Slot, c.Target, c.After = slots.First, p.shard.Target(), p.replica.Lanes().Applied()
	p.attempt(&s.chore, c, func(step resp.Value) {
		s.page = new(page)
		if s.page.next, _ = strconv.ParseUint(string(step.Next().Bytes), 10, 64); s.page.next == 0 || s.page.next >= command.SurveyCursor(slots.End) {
			s.page.next = event.ScanDone
		}
		for keys := range step.Elements() { // those that it found, and any that may have expired
			for key := range keys.Elements() {
				if slices.ContainsFunc(s.feed.Patterns, func(pattern []byte) bool { return glob.Match(pattern, key.Bytes) }) {
					s.page.add(key.Bytes)
				}
			}
		}
	})
}

func (g *page) add(key []byte) {
	if n := len(g.todo); n == 0 || string(partition.Of(g.todo[n-1].keys[0])) != string(partition.Of(key)) {
		g.todo = append(g.todo, &announcement{chore: chore{heavy: true}})
	}
	last := g.todo[len(g.todo)-1]
	last.keys = append(last.keys, key)
}

func (p *pump) announce(f *event.Feed, a *announcement) {
	op, keys := event.Announce, a.keys
	if a.cause != nil || a.gaveWay { // so that only the key that is to blame goes without its value
		keys = keys[:1]
	}
	name := partition.Of(keys[0])
	if a.probes {
		keys = nil
	} else if a.givesWay {
		op = event.Mention
	}
	p.attempt(&a.chore, writeTo(name, op, append([][]byte{event.Encode(f)}, keys...)...), func(count resp.Value) {
		done, _ := strconv.Atoi(string(count.Bytes))
		a.keys = a.keys[done:]
	})
}

type tending struct {
	// streams are those in the shard, by some version of the catalog.
	streams []*tended
	version uint64
	slots   topology.SlotRange
}

type tended struct {
	feed    event.Feed
	number  int
	writing bool // a read has found something to do
	chore
}

func (p *pump) tickTending(now time.Duration) {
	t := &p.tending
	if catalog := p.feeds(); catalog.Version != t.version || p.Splits.Served() != t.slots {
		t.streams, t.version, t.slots = nil, catalog.Version, p.Splits.Served()
		for _, f := range catalog.Feeds {
			for number := range f.Streams {
				if t.slots.Has(partition.Slot(partition.Of(f.Key(number)))) {
					t.streams = append(t.streams, &tended{feed: f, number: number})
				}
			}
		}
	}
	for _, s := range t.streams {
		if !s.due(now) {
			continue
		} else if s.dueAt = now + tendInterval; s.writing {
			p.tend(s, call.Write, event.Tend)
		} else {
			p.tend(s, call.BoundedRead, event.Untended)
		}
	}
}

// tend writes only if a read has found something to do, so an idle feed costs no write.
func (p *pump) tend(s *tended, kind call.Kind, op event.Op) {
	var little []byte
	if s.cause != nil && patienceFor(s.cause) > 0 {
		little = []byte("little")
	}
	p.attempt(&s.chore, streamCall(kind, op, &s.feed, s.number, little), func(more resp.Value) {
		if s.writing = len(more.Bytes) > 0; s.writing && p.pump == p {
			p.tend(s, call.Write, event.Tend)
		}
	})
}
