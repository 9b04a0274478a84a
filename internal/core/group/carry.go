package group

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/storage/wal"
)

// A replica that no leader takes further has entries that it can neither apply nor let go of. The
// disk is shared, so those would keep all that the node's other groups have written since. It
// therefore carries its log forward: it appends the same entries again, and once those are
// durable uses them in place of the old.
//
// Its remnants are carried likewise, all together, and with any runs that damage has cut off. They go
// as records of classes of their own, or a replay would take them for the log's new tail.

// pieceBytes of such a log are appended in one go.
const pieceBytes = 64 << 20

// A carry is the progress of that. It holds for as long as its runs have the same entries.
type carry struct {
	remnants bool           // or else the log
	strays   bool           // with the remnants
	ends     []wal.Location // of each run
	places   []wal.Location // that the entries have been given so far
	busy     bool
}

func (c *carry) runs(l *Log) []run {
	if c.strays {
		return slices.Concat(l.remnants, l.strays)
	} else if c.remnants {
		return l.remnants
	}
	return []run{l.run}
}

func (c *carry) fits(l *Log) bool { return len(c.ends) > 0 && slices.Equal(c.ends, endsOf(c.runs(l))) }

// left yields the run and the index of each entry that is yet to be given a place.
func (c *carry) left(l *Log) iter.Seq2[*run, Index] {
	return func(yield func(*run, Index) bool) {
		done := len(c.places)
		for _, r := range c.runs(l) {
			for i := done; i < len(r.entries); i++ {
				if !yield(&r, r.base.Index+Index(i+1)) {
					return
				}
			}
			done = max(0, done-len(r.entries))
		}
	}
}

func endsOf(runs []run) (ends []wal.Location) {
	for _, r := range runs {
		if n := len(r.entries); n > 0 {
			ends = append(ends, r.entries[0].at, r.entries[n-1].at)
		}
	}
	return ends
}

// carryDue reports whether anything before some segment is to be carried, and returns a carry for the oldest such.
func (g *Group) carryDue(before uint32) (next carry, due bool) {
	l := g.log
	led := g.Leader() != 0 && !g.Provisional() && !g.stale
	if (!led || l.endsInEcho()) && len(l.entries) > 0 && l.entries[0].at.Segment < before {
		due, before = true, l.entries[0].at.Segment
	}
	rest := carry{remnants: true, strays: len(l.strays) > 0}
	if slices.ContainsFunc(rest.runs(l), func(r run) bool { return r.entries[0].at.Segment < before }) {
		return rest, true
	}
	return carry{}, due
}

// Carry appends the next piece of a stranded log, or of the remnants, that have an entry before some
// segment, unless more than so many bytes of them are left. It returns how many the piece has.
func (g *Group) Carry(before uint32, maxBytes int) (bytes int) {
	l, c := g.log, &g.carry
	next, due := g.carryDue(before)
	if c.busy || !due || g.unsynced.Len() > 0 {
		return 0
	}
	if c.remnants != next.remnants || c.strays != next.strays || !c.fits(l) {
		*c = next
		c.ends = endsOf(c.runs(l))
	}
	var links []link
	var left int
	for r, index := range c.left(l) {
		at := r.placeOf(index)
		if left += int(at.Length); left > maxBytes {
			return 0
		} else if left <= pieceBytes || links == nil {
			links, bytes = append(links, link{at: at}), left
		}
	}
	var entries []raftpb.Entry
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

func (g *Group) appendAgain(entries []raftpb.Entry) {
	l, c, whole := g.log, &g.carry, true
	for r, index := range c.left(l) {
		if whole = len(entries) > 0; !whole {
			break
		}
		e := entries[0]
		h := Header{Shard: l.shard, Point: pointOf(e), PrevTerm: r.pointAt(index - 1).Term, Type: e.Type, class: r.classAt(index)}
		switch {
		case !c.remnants:
		case index-1 != r.base.Index:
			h.class = remnantRest
		case slices.ContainsFunc(l.strays, func(s run) bool { return s.entries[0].at == r.entries[0].at }):
			h.class = strayStart
		default:
			h.class = remnantStart
		}
		c.places, entries = append(c.places, l.write(h, e.Data)), entries[1:]
	}
	if !c.remnants {
		l.echoAt = c.places[len(c.places)-1]
	}
	old := run{l.base, slices.Clone(l.entries)}
	g.env.AfterSync(func() {
		if c.busy = false; !whole {
			return
		}
		if !c.remnants {
			g.moveLog(old, c.places)
		} else if c.fits(l) {
			g.moveRemnants(c.places)
		}
		*c = carry{}
	})
}

// moveLog turns to the new places of those entries that the log still has.
func (g *Group) moveLog(old run, places []wal.Location) {
	l := g.log
	for i, e := range old.entries {
		if at := old.pointAt(old.base.Index + Index(i+1)); l.has(at) && l.placeOf(at.Index) == e.at {
			l.move(at.Index, places[i])
		} else if slices.ContainsFunc(l.remnants, func(r run) bool { return r.has(at) }) {
			places[i] = e.at // an offering stays with the remnant, and follows that
		}
	}
	if g.offering.follow(old.entries, places); l.synced.Before(l.echoAt) {
		l.synced = l.echoAt
	}
}

func (g *Group) moveRemnants(places []wal.Location) {
	for _, r := range g.carry.runs(g.log) {
		g.offering.follow(r.entries, places)
		for i := range r.entries {
			r.entries[i].at = places[i]
		}
		places = places[len(r.entries):]
	}
	if m := g.mend; m != nil && len(m.links) > 0 && g.carry.strays {
		g.startMend() // as it has the old places
	}
}

// replayRemnant takes an entry of one that was carried.
func (l *Log) replayRemnant(h Header, at wal.Location) {
	prev := Point{Term: h.PrevTerm, Index: h.Point.Index - 1}
	if h.class != remnantRest || l.found.carried == 0 || l.remnants[l.found.carried-1].last() != prev {
		l.remnants = append(l.remnants, run{base: prev})
		l.found.carried = len(l.remnants)
	}
	l.remnants[l.found.carried-1].add(h, at)
}

// recallStrays takes the runs that were carried as strays from among the remnants, for a log that still needs mending.
// It drops what is left of the original of a log that was carried itself.
func (l *Log) recallStrays() {
	l.remnants = slices.DeleteFunc(l.remnants, func(r run) bool {
		stray := r.entries[0].class == strayStart
		if stray && !slices.ContainsFunc(l.strays, r.givesWayTo) {
			l.strays = append(slices.DeleteFunc(l.strays, func(other run) bool { return other.givesWayTo(r) }), r)
		}
		return stray
	})
	l.strays = slices.DeleteFunc(l.strays, func(r run) bool { return l.has(r.pointAt(r.base.Index+1)) && l.has(r.last()) })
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
	if e.last != (Point{Term: h.PrevTerm, Index: h.Point.Index - 1}) {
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
