package group

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// absenceTime without a pulse makes a leader stop counting on a member.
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
