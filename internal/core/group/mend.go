package group

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// maxMendBytes bounds the entries that a mend holds in memory.
const maxMendBytes = 256 << 20

// A mend joins a log to the runs that damage has cut off from it. It matters when no member
// has a whole log, so it is part of rejoining. No timer ends it: the replica founds a generation
// only with members that have said that they cannot help, and tries again for any other.
//
// It walks back from the last entry. Each names the one before it, and a Point names one entry
// in every log, so any member that has a missing one can supply it, even from a run that is
// cut off too. The result is the very log that the replica had.
type mend struct {
	next    Point  // the entry that it needs
	links   []link // those after that, from the last
	bytes   int
	lacked  map[topology.NodeID]uint64 // the members that lack it, each with its last known life
	reading bool
}

// awaits reports whether a member, in some life, may yet help.
func (m *mend) awaits(id topology.NodeID, life uint64) bool {
	return m != nil && (m.reading || m.lacked[id] != life)
}

// mending reports whether the replica awaits any member that has answered it, and could be a founder.
func (g *Group) mending() bool {
	return g.rejoin != nil && slices.ContainsFunc(g.members.Voters, func(id topology.NodeID) bool {
		a, ok := g.rejoin.answers[id]
		return ok && a.Life != 0 && g.mend.awaits(id, a.Life)
	})
}

// mendsBefore reports whether a bootstrap has to wait for the mend, which it then takes up.
func (g *Group) mendsBefore(f *Bootstrap) bool {
	awaited := slices.ContainsFunc(f.Founders, func(m Founder) bool { return m.ID != g.self && g.mend.awaits(m.ID, m.Life) })
	if awaited && g.rejoin == nil {
		g.startRejoin()
	}
	return awaited
}

// A link is an entry, or else where it lies on the replica's own disk.
type link struct {
	entry *raftpb.Entry
	at    wal.Location
}

// EntryRequest asks a member for an entry.
type EntryRequest struct{ Point Point }

// Code implements wire.Value.
func (m *EntryRequest) Code(c *wire.Codec) { m.Point.Code(c) }

// EntryResponse answers an EntryRequest.
type EntryResponse struct {
	Point    Point
	Found    bool
	PrevTerm Term
	Type     raftpb.EntryType
	Data     []byte
}

// Code implements wire.Value.
func (m *EntryResponse) Code(c *wire.Codec) {
	m.Point.Code(c)
	c.Bool(&m.Found)
	wire.Int(c, &m.PrevTerm)
	wire.Int(c, &m.Type)
	c.Bytes(&m.Data)
}

// find returns the run that has an entry, or nil.
func (l *Log) find(p Point) *run {
	if l.has(p) {
		return &l.run
	}
	if i := slices.IndexFunc(l.strays, func(r run) bool { return r.has(p) }); i >= 0 {
		return &l.strays[i]
	}
	return nil
}

// startMend begins one, if a run that is cut off would make the log better.
func (g *Group) startMend() {
	g.mend = nil
	g.mendUpTo(g.log.lost)
}

// mendUpTo turns to the best of those runs, as far as they lie before a point.
func (g *Group) mendUpTo(limit Point) {
	end := g.lastKept()
	for _, r := range g.log.strays {
		if r.has(limit) {
			end = logpos.Latest(end, limit)
		} else if r.last().Before(limit) {
			end = logpos.Latest(end, r.last())
		}
	}
	if end != g.lastKept() {
		g.mend = &mend{next: end}
		g.advanceMend()
	}
}

// advanceMend takes what the replica has itself, and then asks for the next entry or finishes.
func (g *Group) advanceMend() {
	m := g.mend
	m.lacked = make(map[topology.NodeID]uint64)
	for !g.log.holds(m.next) && m.next.Index > g.kept.Index && m.bytes <= maxMendBytes {
		r := g.log.find(m.next)
		if r == nil {
			g.send(g.members.Voters, &EntryRequest{m.next})
			return
		}
		at := r.placeOf(m.next.Index)
		m.links, m.bytes = append(m.links, link{at: at}), m.bytes+int(at.Length)+entryOverheadBytes
		m.next = r.pointAt(m.next.Index - 1)
	}
	if g.log.holds(m.next) && m.next.Index >= g.kept.Index && m.next.Index <= g.lastKept().Index && len(m.links) > 0 {
		g.finishMend(m)
	} else {
		g.mend = nil
	}
}

// tickMend asks again.
func (g *Group) tickMend() {
	if m := g.mend; m != nil && !m.reading {
		g.send(g.members.Voters, &EntryRequest{m.next})
	}
}

func (g *Group) onEntryRequest(from topology.NodeID, m *EntryRequest) {
	response, r := &EntryResponse{Point: m.Point}, g.log.find(m.Point)
	respond := func(e *raftpb.Entry) {
		if e != nil {
			response.Found, response.Type, response.Data = true, e.Type, e.Data
		}
		g.env.Send(from, response)
	}
	if r == nil {
		respond(nil)
		return
	}
	if response.PrevTerm = r.pointAt(m.Point.Index - 1).Term; r == &g.log.run && g.log.cached(m.Point.Index) {
		respond(new(g.log.entry(m.Point.Index)))
		return
	}
	links := []link{{at: r.placeOf(m.Point.Index)}}
	g.env.Background(func() { g.log.load(links) }, func() {
		if r := g.log.find(m.Point); links[0].entry == nil && r != nil && r.placeOf(m.Point.Index) != links[0].at {
			g.onEntryRequest(from, m) // it has been carried forward meanwhile
		} else {
			respond(links[0].entry)
		}
	})
}

func (g *Group) onEntryResponse(from topology.NodeID, r *EntryResponse) {
	if g.rejoin == nil || g.mend == nil {
		return
	}
	switch m := g.mend; {
	case m.reading || r.Point != m.next:
	case r.Found:
		e := newEntry(r.Point, r.Type, r.Data)
		m.links, m.bytes = append(m.links, link{entry: &e}), m.bytes+weigh(e)
		m.next = Point{Term: r.PrevTerm, Index: r.Point.Index - 1}
		g.advanceMend()
	case g.rejoin.answers[from].RejoinResponse != nil:
		if m.lacked[from] = cmp.Or(g.rejoin.answers[from].Life, m.lacked[from]); len(m.lacked)+1 >= len(g.members.Voters) {
			g.mendUpTo(m.next) // an earlier hole may yet be filled
			g.mend = cmp.Or(g.mend, m)
		}
	}
}

// finishMend appends the entries anew, so that they lie on the disk in their order.
func (g *Group) finishMend(m *mend) {
	m.reading = true
	slices.Reverse(m.links)
	var entries []raftpb.Entry
	g.env.Background(func() { entries = g.log.load(m.links) }, func() {
		if g.rejoin == nil || g.mend != m {
			return
		}
		if g.mend = nil; len(entries) < len(m.links) || !g.log.holds(m.next) {
			return
		}
		g.logger.Info("the replica has mended its log", "entries", len(entries))
		g.dropBlanks()
		g.log.append(entries, g.establishedUpTo(m.next.Index).Term.Generation())
		g.term, g.life = max(g.term, g.log.last().Term), g.nonce()
		g.tickDamage()
		g.startMend()
	})
}

// load reads the entries that some links lack, and returns them all, up to the first that
// the disk has let go of. Any goroutine may call it.
func (l *Log) load(links []link) (entries []raftpb.Entry) {
	for i := range links {
		var err error
		if links[i].entry == nil {
			links[i].entry, err = l.read(links[i].at)
		}
		if errors.Is(err, wal.ErrReleased) {
			break
		} else if err != nil {
			l.fail(err)
		}
		entries = append(entries, *links[i].entry)
	}
	return entries
}
