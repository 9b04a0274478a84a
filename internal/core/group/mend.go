package group

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// maxMendBytes bounds the entries that a mend holds in memory.
const maxMendBytes = 256 << 20

// A mend joins a log to the runs that damage has cut off from it. It matters when no member
// has a whole log, so it is part of rejoining, and the replica founds nothing meanwhile.
//
// It walks back from the last entry. Each names the one before it, and a Point names one entry
// in every log, so any member that has a missing one can supply it, even from a run that is
// cut off too. The result is the very log that the replica had.
type mend struct {
	next    Point  // the entry that it needs
	links   []link // those after that, from the last
	bytes   int
	lacked  []topology.NodeID // have said that they lack it
	movedAt time.Duration
	reading bool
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
	end := g.lastKept()
	for _, r := range g.log.strays {
		if r.has(g.log.lost) {
			end = latest(end, g.log.lost)
		} else if r.last().Before(g.log.lost) {
			end = latest(end, r.last())
		}
	}
	if end != g.lastKept() {
		g.rejoin.mend = &mend{next: end}
		g.advanceMend()
	}
}

// advanceMend takes what the replica has itself, and then asks for the next entry or finishes.
func (g *Group) advanceMend() {
	m := g.rejoin.mend
	m.lacked, m.movedAt = nil, g.env.Now()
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
		g.rejoin.mend = nil
	}
}

// tickMend asks again, or gives up. The next rejoining will try once more.
func (g *Group) tickMend(now time.Duration) {
	switch m := g.rejoin.mend; {
	case m == nil || m.reading:
	case now-m.movedAt > rejoinTimeout:
		g.rejoin.mend = nil
	default:
		g.send(g.members.Voters, &EntryRequest{m.next})
	}
}

func (g *Group) onEntryRequest(from topology.NodeID, m *EntryRequest) {
	response, r := &EntryResponse{Point: m.Point}, g.log.find(m.Point)
	respond := func(e *raftpb.Entry) {
		response.Found, response.Type, response.Data = e != nil, e.GetType(), e.GetData()
		g.env.Send(from, response)
	}
	if r == nil {
		respond(nil)
		return
	}
	if response.PrevTerm = r.pointAt(m.Point.Index - 1).Term; r == &g.log.run && g.log.cached(m.Point.Index) {
		respond(g.log.entry(m.Point.Index))
		return
	}
	links := []link{{at: r.placeOf(m.Point.Index)}}
	g.env.Background(func() { g.log.load(links) }, func() { respond(links[0].entry) })
}

func (g *Group) onEntryResponse(from topology.NodeID, r *EntryResponse) {
	if g.rejoin == nil || g.rejoin.mend == nil {
		return
	}
	switch m := g.rejoin.mend; {
	case m.reading || r.Point != m.next:
	case r.Found:
		e := newEntry(r.Point, r.Type, r.Data)
		m.links, m.bytes = append(m.links, link{entry: e}), m.bytes+weigh(e)
		m.next = Point{r.PrevTerm, r.Point.Index - 1}
		g.advanceMend()
	case !slices.Contains(m.lacked, from):
		if m.lacked = append(m.lacked, from); len(m.lacked)+1 >= len(g.members.Voters) {
			g.rejoin.mend = nil
		}
	}
}

// finishMend appends the entries anew, so that they lie on the disk in their order.
func (g *Group) finishMend(m *mend) {
	m.reading = true
	slices.Reverse(m.links)
	var entries []*raftpb.Entry
	g.env.Background(func() { entries = g.log.load(m.links) }, func() {
		if g.rejoin == nil || g.rejoin.mend != m {
			return
		}
		if g.rejoin.mend = nil; len(entries) < len(m.links) || !g.log.holds(m.next) {
			return
		}
		g.logger.Info("the replica has mended its log", "entries", len(entries))
		g.dropBlanks()
		g.log.append(entries, g.establishedUpTo(m.next.Index).Term.Generation())
		g.term, g.life = max(g.term, g.log.last().Term), g.nonce()
		g.tickDamage()
	})
}

// load reads the entries that some links lack, and returns them all, up to the first that
// the disk has let go of. Any goroutine may call it.
func (l *Log) load(links []link) (entries []*raftpb.Entry) {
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
		entries = append(entries, links[i].entry)
	}
	return entries
}
