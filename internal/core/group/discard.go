package group

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// A member whose data cannot go on from the best log discards it, and is rebuilt. If two did so
// at once the cell would be left with one disk, and a power cut can bring that about in every
// region. So until a quorum holds the best log, only as many discard as that quorum needs.
//
// They are the first in the order of the voters. One that has been through a provisional
// generation waits even for an absent member, which may have discarded its data for the same cause.

// outranks reports whether a founder has a provisional tail that the best log lacks, and so
// must discard its data to take part.
func (f *Bootstrap) outranks(m *Founder) bool { return f.Floor.Before(m.Last) }

// entrants returns the founders that take part at once.
func (f *Bootstrap) entrants(members Members) (ids []topology.NodeID) {
	for _, m := range f.Founders {
		if !f.outranks(&m) {
			ids = append(ids, m.ID)
		}
	}
	rest := slices.DeleteFunc(slices.Clone(members.Voters), func(id topology.NodeID) bool { return slices.Contains(ids, id) })
	rest = rest[:max(0, members.quorum()-len(ids))]
	return append(ids, slices.DeleteFunc(rest, func(id topology.NodeID) bool { return f.founder(id) == nil })...)
}

// awaitTurn keeps a founder that is no entrant out of the generation, and from forming another.
func (g *Group) awaitTurn() {
	if g.rejoin == nil {
		g.startRejoin()
	}
	if g.rejoin.waitUntil == 0 {
		g.logger.Debug("keeping outranked data until a quorum has what replaces it")
	}
	g.rejoin.waitUntil = g.env.Now() + answerLife
}

// repeatBootstrap sends a founder the bootstrap that it has missed, or put off. Its turn has come
// if a quorum holds the best log, or if an entrant after it has turned out to need a rebuild.
func (g *Group) repeatBootstrap(to topology.NodeID) {
	f := *g.bootstrap
	f.Due = g.applied.Term.Generation() == g.term.Generation() ||
		g.leader != nil && slices.ContainsFunc(g.leader.peers, func(p *peer) bool { return p.spared && g.members.precedes(to, p.id) })
	g.env.Send(to, &f)
}

// spares reports whether a leader leaves a member that needs a rebuild its data for now, as the
// others will make a quorum without it. A damaged leader has nothing sound to give for that data, and takes
// it only if no other member could ever make a quorum.
func (g *Group) spares(p *peer, m *Pulse, now time.Duration) bool {
	if m.Committed.Index == 0 || !g.members.votes(p.id) {
		return false
	}
	// It has applied what the log has replaced, rather than fallen behind or missed a recovery.
	diverged := m.Committed.Index >= g.log.base.Index && m.RecoveryGeneration == g.standing.RecoveryGeneration
	holders, ahead := 1, 1
	for _, q := range g.leader.peers {
		if q == p || !g.members.votes(q.id) {
			continue
		}
		if g.applied.Term == g.term && !q.rebuild && q.match >= g.applied.Index {
			holders++
		}
		first := g.members.precedes(q.id, p.id)
		present := now-max(q.heardAt, q.rebuildingAt, g.leader.since) < 2*timing.LeaderLease
		if g.machine.Damaged() && (!present || !q.rebuild) {
			return true
		}
		if present && (first || !q.spared) || first && diverged {
			ahead++
		}
	}
	return holders < g.members.quorum() && ahead >= g.members.quorum()
}

// stranded reports that a leader has long been unable to commit, as it spares a member. One that
// rejoins then finds nobody who can vouch for the log, so the group has to form again.
func (g *Group) stranded(now time.Duration) bool {
	l := g.leader
	return l != nil && !l.serving && g.established() && now-l.since > floorTimeout && slices.ContainsFunc(l.peers, func(p *peer) bool { return p.spared })
}

func (m Members) precedes(a, b topology.NodeID) bool {
	return slices.Index(m.Voters, a) < slices.Index(m.Voters, b)
}
