package outbox

import (
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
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
	feed  event.Feed
	next  uint64
	calls int
	// todo has the keys of the partitions that have yet to announce them.
	todo [][][]byte
}

type snapshots struct {
	page    *page
	busy    bool
	retryAt time.Duration
}

func (p *pump) tickSnapshots(now time.Duration) {
	switch s := &p.snapshots; {
	case s.busy || now < s.retryAt || p.gapped || p.more || p.bytes > p.heldBytes/32: // changes come first
	case s.page == nil:
		if f := p.unscanned(); f != nil {
			p.scanPage(*f)
		}
	case len(s.page.todo) > 0:
		for _, keys := range s.page.todo {
			p.announce(s.page, keys)
		}
		s.page.todo = nil
	case s.page.calls == 0:
		s.busy = true
		news := &event.Progress{Scans: []event.Scan{{Feed: s.page.feed.ID, Cursor: s.page.next}}}
		p.advance(news, func(err error) {
			if s.busy = false; p.succeeded(err) {
				s.page = nil
			}
		})
	}
}

// unscanned returns a feed whose snapshot is unfinished, once every lane logs its changes.
func (p *pump) unscanned() *event.Feed {
	for i := range p.feeds().Feeds {
		f := &p.feeds().Feeds[i]
		if f.Snapshot && p.progress.Scanned(f.ID) != event.ScanDone && p.loggedEverywhere(f.ID) {
			return f
		}
	}
	return nil
}

func (p *pump) succeeded(err error) bool {
	if err != nil {
		p.snapshots.retryAt = p.env.Now() + retryPause
	}
	return err == nil
}

func (p *pump) scanPage(f event.Feed) {
	s, slots := &p.snapshots, p.cluster.SlotsOf(p.shard)
	cursor := max(p.progress.Scanned(f.ID), command.SurveyCursor(slots.First))
	c := newCall(call.Survey, nil, command.Program{Commands: [][][]byte{{[]byte("scan"), strconv.AppendUint(nil, cursor, 10), []byte("count"), []byte(pageKeys)}}})
	c.Slot, c.After, s.busy = slots.First, p.replica.Lanes().Applied(), true
	p.call(c, func(step resp.Value, err error) {
		if s.busy = false; !p.succeeded(err) {
			return
		}
		s.page = &page{feed: f}
		if s.page.next, _ = strconv.ParseUint(string(step.Next().Bytes), 10, 64); s.page.next == 0 || s.page.next >= command.SurveyCursor(slots.End) {
			s.page.next = event.ScanDone
		}
		for keys := range step.Elements() { // those that it found, and any that may have expired
			for key := range keys.Elements() {
				s.page.add(key.Bytes)
			}
		}
	})
}

func (g *page) add(key []byte) {
	if !slices.ContainsFunc(g.feed.Patterns, func(pattern []byte) bool { return command.Matches(pattern, key) }) {
		return
	} else if n := len(g.todo); n == 0 || string(partition.Of(g.todo[n-1][0])) != string(partition.Of(key)) {
		g.todo = append(g.todo, nil)
	}
	g.todo[len(g.todo)-1] = append(g.todo[len(g.todo)-1], key)
}

func (p *pump) announce(g *page, keys [][]byte) {
	g.calls++
	p.call(writeTo(partition.Of(keys[0]), event.Announce, append([][]byte{event.Encode(&g.feed)}, keys...)...), func(count resp.Value, err error) {
		if g.calls--; p.succeeded(err) {
			done, _ := strconv.Atoi(string(count.Bytes))
			keys = keys[done:]
		}
		if len(keys) > 0 {
			g.todo = append(g.todo, keys)
		}
	})
}

type tending struct {
	// streams are those in the shard, by some version of the catalog.
	streams []*tended
	version uint64
}

type tended struct {
	feed   event.Feed
	number int
	busy   bool
	at     time.Duration
}

func (p *pump) tickTending(now time.Duration) {
	t := &p.tending
	if catalog := p.feeds(); catalog.Version != t.version {
		t.streams, t.version = nil, catalog.Version
		for _, f := range catalog.Feeds {
			for number := range f.Streams {
				if p.cluster.ShardOf(partition.Slot(partition.Of(f.Key(number)))) == p.shard {
					t.streams = append(t.streams, &tended{feed: f, number: number})
				}
			}
		}
	}
	for _, s := range t.streams {
		if !s.busy && now >= s.at {
			s.busy, s.at = true, now+tendInterval
			p.tend(s, call.BoundedRead, event.Untended)
		}
	}
}

// tend writes only if a read has found something to do, so an idle feed costs no write.
func (p *pump) tend(s *tended, kind call.Kind, op event.Op) {
	p.call(streamCall(kind, op, &s.feed, s.number, nil), func(more resp.Value, err error) {
		if s.busy = err == nil && len(more.Bytes) > 0 && p.pump == p; s.busy {
			p.tend(s, call.Write, event.Tend)
		}
	})
}
