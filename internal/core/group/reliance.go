package group

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// absenceTime without a heartbeat response makes a leader stop counting on a member.
const absenceTime = time.Second

// ReliesOn reports whether a leader would lack a quorum without some of its voters.
func (g *Group) ReliesOn(among func(topology.NodeID) bool) bool {
	now, some, others := g.env.Now(), false, 0
	for _, id := range g.members.Voters {
		switch p := g.leader.peer(id); {
		case p != nil && now-max(p.loyalAsOf, g.leader.since) > absenceTime:
		case among(id):
			some = true
		default:
			others++
		}
	}
	return some && others < g.members.quorum()
}

// spares reports whether a leader does without a voter that is short of room. Entries would fill its disk
// before those that free any had come. So it is stale instead, while it still has room for a copy.
func (g *Group) spares(id topology.NodeID) bool {
	if !g.machine.Cramped(id) || !g.members.votes(id) || !g.established() {
		return false
	}
	now, others := g.env.Now(), 0
	for _, other := range g.members.Voters {
		p := g.leader.peer(other)
		if !g.machine.Cramped(other) && (p == nil || !p.stale && now-max(p.loyalAsOf, g.leader.since) < timing.LeaderLease) {
			others++
		}
	}
	return others >= g.members.quorum()
}
