package group

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// If the cells that a node leads have the same members, they also have the same heir, so that a round is one
// frame to it, one sync there and one frame back. But their leads must not all go to that node.
//
// So the plan names a second for each, which in half of them is not the heir. Only the heir has the log to win an
// election. Its first commit brings the second up to date, and it then gives way, before it has begun to serve.
// That makes the election a few milliseconds longer, but unlike a handover it interrupts nothing.

// Second returns the member that is to lead while the preferred one cannot. The cell must have voters.
func (g *Group) Second() topology.NodeID { return g.voterAt(1, g.plan.Reversed) }

// passToSecond is for a leader that is about to serve, and reports whether it has given way instead.
func (g *Group) passToSecond(now time.Duration) bool {
	l := g.leader
	if !l.bereaved || g.successor(1) != g.self || !g.established() || g.machine.InDoubt() {
		return false
	}
	p := l.peer(g.Second())
	if p == nil || !p.keepsUp || p.match < g.log.last().Index || p.reluctant && !g.machine.Partial() {
		return false
	}
	if !g.asSound(p, g.env.Fitness()) || g.spares(p.id) || g.wouldResign(p, now) {
		return false
	}
	g.logger.Info("leaving the lead to the planned second", "to", p.id)
	g.transfer(p.id, now)
	return true
}

// inLine reports whether a member is the one that the plan would have the leader hand over to.
func (g *Group) inLine(p *peer) bool {
	if g.Preferred() == g.self {
		return p.id == g.Second()
	}
	return p.id == g.leader.heir
}

// trails reports whether a member lacks committed entries through its own slowness. One that is next
// in line, but is sent its entries in batches, may have yet to acknowledge the last of those.
func (g *Group) trails(p *peer) bool {
	if g.inLine(p) && p.id != g.leader.heir {
		return p.match < min(p.sentBefore, g.applied.Index)
	}
	return p.match < g.applied.Index
}
