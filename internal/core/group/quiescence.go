package group

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/quiescence"
)

// digest names heartbeats without news, and their answers. They ask for loyalty in a term, from a follower whose log has not shrunk.
func (g *Group) digest(ticket uint64) uint64 { return uint64(g.term) ^ ticket }

// Quiesce appends the replica's contacts, if it has nothing to do but to send or answer heartbeats.
func (g *Group) Quiesce(s quiescence.State) (_ quiescence.State, ok bool) {
	last := g.log.last().Index
	if !g.sure() || g.applied.Index != last || g.unsynced.Len() > 0 || g.Provisional() || g.leaving != nil || g.mend != nil ||
		g.withdrawn || g.shedding.due || len(g.members.Voters) != topology.CellSize || g.members.Learner != 0 {
		return s, false
	}
	l := g.leader
	if f := &g.follower; l == nil {
		heard := quiescence.Repeat{Kind: quiescence.Heartbeat, Digest: g.digest(f.ticket)}
		return append(s, quiescence.Contact{Node: f.leader, Last: heard, HeardAt: f.heardAt}), g.follows(f.leader)
	}
	if !l.serving || l.changing || l.moving || l.resigned || l.scouting || l.uninformed || l.summoned != nil || g.env.Fitness().Suspect() {
		return s, false
	}
	for _, p := range l.peers {
		if !p.keepsUp || p.match != last || p.heldBytes > 0 || p.damaged {
			return s, false
		}
		heard := quiescence.Repeat{Kind: quiescence.Answer, Digest: g.digest(p.ticket), SentAt: p.clock, Echo: p.loyalAsOf}
		s = append(s, quiescence.Contact{Node: p.id, Last: heard, HeardAt: p.heardAt, Digest: heard.Digest})
	}
	return s, true
}

// follows reports whether a heartbeat without news, from some node, would only renew the replica's loyalty.
func (g *Group) follows(id topology.NodeID) bool {
	f := &g.follower
	return g.raft != nil && g.leader == nil && !g.stale && !g.suspended && !g.retired &&
		f.leader == id && f.told == g.term && f.summons == nil && g.members.Has(id)
}

// Resume takes the last repeat that the host has had from a contact. The host has answered a heartbeat, and that binds the replica.
func (g *Group) Resume(c *quiescence.Contact) {
	if g.Repeated(c.Node, &c.Last, c.HeardAt); c.Last.Kind == quiescence.Heartbeat {
		g.follower.loyalUntil = max(g.follower.loyalUntil, c.HeardAt+timing.Loyalty)
	}
}

// Repeated takes a repeat of a heartbeat or of its answer, which came at some time. It reports whether that counted.
func (g *Group) Repeated(from topology.NodeID, r *quiescence.Repeat, at time.Duration) bool {
	if r.Kind == quiescence.Heartbeat {
		if !g.follows(from) || r.Digest != g.digest(g.follower.ticket) {
			return false
		}
		g.follower.heardAt = at
		g.pledge(from, at)
		return true
	}
	p := g.leader.peer(from)
	if p == nil || p.ticket == 0 || p.stale || r.Digest != g.digest(p.ticket) || !g.renews(p, r.Echo) {
		return false
	}
	p.loyalAsOf, p.heardAt, p.silentSince, p.clock, p.clockAt = r.Echo, at, at, r.SentAt, at
	g.leader.repeated = true
	g.renewLease()
	return true
}
