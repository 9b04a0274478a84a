package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// A replica that no leader takes further has entries that it can neither apply nor let go of. The
// disk is shared, so those would keep all that the node's other groups have written since. It
// therefore carries its log forward: it appends the same entries again, and once those are
// durable uses them in place of the old.

// maxCarriedBytes bounds such a log, which is appended in one go.
const maxCarriedBytes = 64 << 20

// Carry begins that for a stranded log that has an entry before some segment, and at most so many
// bytes. It returns how many it has.
func (g *Group) Carry(before uint32, maxBytes int) (bytes int) {
	l := g.log
	led := g.Leader() != 0 && !g.Provisional() && !g.stale
	if led || g.carrying || len(l.entries) == 0 || l.entries[0].at.Segment >= before || g.syncsAwaited > 0 {
		return 0
	}
	var links []link
	for _, e := range l.entries {
		if links, bytes = append(links, link{at: e.at}), bytes+int(e.at.Length); bytes > min(maxBytes, maxCarriedBytes) {
			return 0
		}
	}
	var entries []*raftpb.Entry
	g.carrying = true
	g.env.Background(func() { entries = l.load(links) }, func() { g.appendAgain(entries, links) })
	return bytes
}

func (g *Group) appendAgain(entries []*raftpb.Entry, links []link) {
	l, n := g.log, len(links)
	if len(entries) != n || len(l.entries) != n || l.entries[0].at != links[0].at || l.entries[n-1].at != links[n-1].at {
		g.carrying = false // it has changed meanwhile
		return
	}
	places, prev := make([]wal.Location, n), l.base
	for i, e := range entries {
		h := Header{Shard: l.shard, Point: pointOf(e), PrevTerm: prev.Term, Type: e.GetType(), class: l.entries[i].class}
		l.head = wire.Append(l.head[:0], &h)
		places[i], prev = l.disk.Append(l.head, e.GetData()), h.Point
	}
	g.env.AfterSync(func() {
		g.carrying = false
		for i, e := range entries {
			if at := pointOf(e); l.has(at) && l.placeOf(at.Index) == links[i].at {
				l.move(at.Index, places[i])
			}
		}
		if l.synced.Before(places[n-1]) {
			l.synced = places[n-1]
		}
	})
}

func (r *run) move(index Index, to wal.Location) { r.entries[index-r.base.Index-1].at = to }

// An echo is a series of entries that a replay meets for the second time. A crash may have cut it
// short, which must not cost the log the rest.
type echo struct {
	last   Point
	places []wal.Location
}

// replayEcho reports whether an entry is part of one. The log takes on the echo's places once
// that is whole, or once the log turns out to go on from its end.
func (l *Log) replayEcho(h Header, at wal.Location) (echoed bool) {
	e := &l.found.echo
	if e.last != (Point{h.PrevTerm, h.Point.Index - 1}) {
		*e = echo{}
	}
	if echoed = l.has(h.Point); echoed {
		e.last, e.places = h.Point, append(e.places, at)
	}
	if !echoed || h.Point == l.last() {
		for i, at := range e.places {
			l.move(e.last.Index-Index(len(e.places)-1-i), at)
		}
		*e = echo{}
	}
	return echoed
}
