package group

import (
	"slices"
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// The best log need not have all that the members' disks do. A tail that the group never committed
// may have another region's entries, which were confirmed by disks that are now lost or old. So may
// a run that damage has cut off, or a generation that came to nothing.
//
// A replica therefore keeps what its log gives up, as remnants, until its group is out of doubt.
// The entries are still on the disk, and a replay finds them again. Old ones are carried forward.
//
// The leader of a generation that has to recover canvasses its voters for those entries, and its
// machine grafts what it can use of them onto the log. Until then each counts as absent.

const (
	// remnantBytes, from the end of each run, are offered. No leader lets as much go uncommitted.
	remnantBytes = 256 << 20
	// canvassTimeout is when a request is repeated.
	canvassTimeout = 500 * time.Millisecond
)

// RemnantRequest asks a member for its remnants, from some entry on.
type RemnantRequest struct {
	Term Term
	From int
	// Whole asks for its log too, whose end the leader lacks.
	Whole bool
}

// Code implements wire.Value.
func (m *RemnantRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.From)
	c.Bool(&m.Whole)
	c.Require(m.From >= 0)
}

// RemnantResponse answers a RemnantRequest with the data of some entries. Next is zero after the last.
type RemnantResponse struct {
	Term       Term
	From, Next int
	Data       [][]byte
}

// Code implements wire.Value.
func (m *RemnantResponse) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.From)
	wire.Int(c, &m.Next)
	wire.Slice(c, &m.Data, maxEntries, func(data *[]byte, c *wire.Codec) { c.Bytes(data) })
}

// keepAfter makes a remnant of the entries after an index, which the log is about to drop.
func (l *Log) keepAfter(index Index) {
	if index < l.last().Index {
		l.keep(run{l.pointAt(index), slices.Clone(l.entries[index-l.base.Index:])})
	}
}

func (l *Log) keep(runs ...run) {
	for _, r := range runs {
		if slices.ContainsFunc(r.entries, stored.mayHaveWrites) {
			l.remnants = append(l.remnants, r)
		}
	}
}

// dropStrays gives up mending the runs that are cut off.
func (l *Log) dropStrays() {
	l.keep(l.strays...)
	l.strays = nil
}

// dropCopies leaves out of the remnants what the log itself has: a replay may meet the end of a log
// before the whole of it, which was carried forward. If the log gives those up they are kept again.
// It also leaves one of each remnant that was met twice, and puts them in the order of their ends.
func (l *Log) dropCopies() {
	found := l.remnants
	l.remnants = nil
	for _, r := range found {
		for len(r.entries) > 0 && l.has(r.pointAt(r.base.Index+1)) {
			r = run{r.pointAt(r.base.Index + 1), r.entries[1:]}
		}
		if len(r.entries) > 0 && !slices.ContainsFunc(l.remnants, r.givesWayTo) {
			l.remnants = slices.DeleteFunc(l.remnants, func(other run) bool { return other.givesWayTo(r) })
			l.keep(r)
		}
	}
	sort.SliceStable(l.remnants, func(i, j int) bool { return l.remnants[i].last().Before(l.remnants[j].last()) })
}

// givesWayTo reports whether a remnant is the end of another, a carry of it that was cut short, or its older twin.
func (r *run) givesWayTo(other run) bool {
	first := r.base.Index + 1
	return other.has(r.pointAt(first)) && other.has(r.last()) && (other.last() == r.last() || r.classAt(first).ofRemnant()) &&
		(len(r.entries) < len(other.entries) || r.placeOf(first).Before(other.placeOf(first)))
}

func (e stored) mayHaveWrites() bool { return e.class != blank && !e.changes }

func (l *Log) hasRemnants() bool { return len(l.remnants)+len(l.strays) > 0 }

// tickRemnants lets go of them once the group has no more use for any.
func (g *Group) tickRemnants() {
	if g.retired || g.sure() && !g.Provisional() && !g.machine.InDoubt() {
		g.log.remnants, g.offering = nil, offering{}
	}
}

// An offering lists what a member has for the leader of a term. Its log may change meanwhile.
type offering struct {
	term    Term
	links   []link
	reading bool
	moves   int
}

// follow turns to the places that a run's entries have been carried to, as the old ones will be released.
func (o *offering) follow(old []stored, places []wal.Location) {
	for i, offered := range o.links {
		j := sort.Search(len(old), func(j int) bool { return !old[j].at.Before(offered.at) })
		if j < len(old) && old[j].at == offered.at {
			o.links[i].at = places[j]
		}
	}
	o.moves++
}

func (g *Group) onRemnantRequest(from topology.NodeID, m *RemnantRequest) {
	o := &g.offering
	if g.raft == nil || m.Term != g.term || o.reading || o.term != m.Term && g.unsynced.Len() > 0 {
		return
	}
	if o.term != m.Term {
		runs := slices.Concat(g.log.remnants, g.log.strays)
		if m.Whole {
			runs = append(runs, g.log.run)
		}
		*o = offering{term: m.Term, links: linksOf(runs)}
	}
	response, end := &RemnantResponse{Term: m.Term, From: m.From}, m.From
	for bytes := 0; end < len(o.links) && bytes < g.batchBytes; end++ {
		bytes += int(o.links[end].at.Length)
	}
	if end < len(o.links) {
		response.Next = end
	}
	links := slices.Clone(o.links[min(m.From, len(o.links)):min(end, len(o.links))])
	moves := o.moves
	o.reading = true
	g.env.Background(func() {
		for i := range links { // one at a time, as the disk may have let go of the oldest
			for _, e := range g.log.load(links[i : i+1]) {
				response.Data = append(response.Data, e.Data)
			}
		}
	}, func() {
		if o.reading = false; o.moves != moves {
			return // it may have missed some, and the leader asks again
		}
		if from == g.self {
			g.onRemnantResponse(from, response)
		} else {
			g.env.Send(from, response)
		}
	})
}

func linksOf(runs []run) (links []link) {
	for _, r := range runs {
		first := len(r.entries)
		for bytes := 0; first > 0 && bytes < remnantBytes; first-- {
			bytes += int(r.entries[first-1].at.Length) + entryOverheadBytes
		}
		for _, e := range r.entries[first:] {
			if e.mayHaveWrites() {
				links = append(links, link{at: e.at})
			}
		}
	}
	return links
}

// A canvass is a leader's progress through its voters' remnants. What one member has may
// only follow what another does, so each graft calls for another pass through all of them.
type canvass struct {
	passes   map[topology.NodeID]pass
	grafts   int
	applying bool // the last of those
}

type pass struct {
	number, grafts int // the latter as it began
	next           int
	askAt          time.Duration
	done           bool
}

// over reports whether no further pass is needed. The machine may refuse a graft again and again.
func (c *canvass) over(p pass) bool {
	return p.done && (p.grafts == c.grafts || p.number >= topology.CellSize)
}

// uncanvassed reports whether a leader has yet to take what it can from a voter. A generation
// that is about to be found intact has no need to.
func (g *Group) uncanvassed(id topology.NodeID) bool {
	c, p := &g.leader.canvass, g.leader.peer(id)
	offers := id == g.self && g.log.hasRemnants() || p != nil && p.offers
	return offers && (c.applying || !c.over(c.passes[id])) && !g.established() && !g.bootstrap.intactWithout(0, g.members)
}

// mayGraft reports that the replica leads, and has yet to begin to end a recovery.
func (g *Group) mayGraft() bool {
	return g.leader != nil && g.leader.serving && !g.leader.changing && !g.established()
}

func (g *Group) tickCanvass(now time.Duration) {
	if !g.mayGraft() {
		return
	}
	c := &g.leader.canvass
	if c.applying = c.applying && (g.touched || g.applied.Index < g.log.last().Index); c.applying {
		return
	}
	for _, id := range g.members.Voters {
		p := c.passes[id]
		if !g.uncanvassed(id) || now < p.askAt {
			continue
		}
		if p.done {
			p = pass{number: p.number + 1, grafts: c.grafts}
		}
		p.askAt = now + canvassTimeout
		c.passes[id] = p
		if request := (&RemnantRequest{Term: g.term, From: p.next}); id == g.self {
			g.onRemnantRequest(id, request)
		} else {
			request.Whole = !g.log.holds(g.leader.peer(id).kept)
			g.env.Send(id, request)
		}
	}
}

func (g *Group) onRemnantResponse(from topology.NodeID, m *RemnantResponse) {
	if !g.mayGraft() || m.Term != g.term {
		return
	}
	c := &g.leader.canvass
	p := c.passes[from]
	if p.done || m.From != p.next {
		return
	}
	if p.askAt = 0; !c.applying {
		p.next, p.done = m.Next, m.Next == 0
		if c.applying = g.machine.Graft(from, m.Data); c.applying {
			c.grafts++
		}
	}
	c.passes[from] = p
	g.tickCanvass(g.env.Now())
}
