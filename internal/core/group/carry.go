package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// A replica that no leader takes further has entries that it can neither apply nor let go of. The
// disk is shared, so those would keep all that the node's other groups have written since. It
// therefore carries its log forward: it appends the same entries again, and once those are
// durable uses them in place of the old.

// pieceBytes of such a log are appended in one go.
const pieceBytes = 64 << 20

// A carry is the progress of that. It holds for as long as the log has the same entries.
type carry struct {
	first, last wal.Location   // of those
	places      []wal.Location // that they have been given so far
	busy        bool
}

func (c *carry) fits(l *Log) bool {
	n := len(l.entries)
	return n > 0 && l.entries[0].at == c.first && l.entries[n-1].at == c.last
}

// Carry appends the next piece of a stranded log that has an entry before some segment, unless more
// than so many bytes of it are left. It returns how many the piece has.
func (g *Group) Carry(before uint32, maxBytes int) (bytes int) {
	l, c := g.log, &g.carry
	if c.busy {
		return 0
	}
	led := g.Leader() != 0 && !g.Provisional() && !g.stale
	if led && !l.endsInEcho() || len(l.entries) == 0 || l.entries[0].at.Segment >= before || g.syncsAwaited > 0 {
		return 0
	}
	if !c.fits(l) {
		*c = carry{first: l.entries[0].at, last: l.entries[len(l.entries)-1].at}
	}
	var links []link
	var left int
	for _, e := range l.entries[len(c.places):] {
		if left += int(e.at.Length); left > maxBytes {
			return 0
		} else if left <= pieceBytes || links == nil {
			links, bytes = append(links, link{at: e.at}), left
		}
	}
	var entries []*raftpb.Entry
	c.busy = true
	g.env.Background(func() { entries = l.load(links) }, func() {
		if c.fits(l) && len(entries) == len(links) {
			g.appendAgain(entries)
		} else {
			*c = carry{}
		}
	})
	return bytes
}

func (g *Group) appendAgain(entries []*raftpb.Entry) {
	l, c := g.log, &g.carry
	for _, e := range entries {
		at := pointOf(e)
		h := Header{Shard: l.shard, Point: at, PrevTerm: l.pointAt(at.Index - 1).Term, Type: e.GetType(), class: l.classAt(at.Index)}
		l.head = wire.Append(l.head[:0], &h)
		l.echoAt = l.disk.Append(l.head, e.GetData())
		c.places = append(c.places, l.echoAt)
	}
	old, whole := run{l.base, slices.Clone(l.entries)}, len(c.places) == len(l.entries)
	g.env.AfterSync(func() {
		if c.busy = false; !whole {
			return
		}
		for i, e := range old.entries {
			if at := old.pointAt(old.base.Index + Index(i+1)); l.has(at) && l.placeOf(at.Index) == e.at {
				l.move(at.Index, c.places[i])
			}
		}
		g.offering.follow(old.entries, c.places)
		if *c = (carry{}); l.synced.Before(l.echoAt) {
			l.synced = l.echoAt
		}
	})
}

// endsInEcho reports that the last of the log's entries on the disk may be an echo that is not whole.
// A replay would take that for the log itself if the first entries were gone, so they are kept.
func (l *Log) endsInEcho() bool { return l.synced.Before(l.echoAt) }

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
