package group

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A machine may make a claim, on something that it took from provisional entries and that no graft
// could bring back. A member tells its leader of that before it asks for a copy. A leader that
// falls short of it then stands aside, once, so that the claimant's log is the best. If that cannot help,
// its machine may load the claimant's data instead.

// Claim returns that of a leader's voter, or nil.
func (g *Group) Claim(id topology.NodeID) []byte {
	if p := g.leader.peer(id); p != nil {
		return p.claim
	}
	return g.machine.Claim()
}

// ticketClaim returns the machine's claim, for the answer to a heartbeat. A new one takes a
// new ticket, so that the leader shows when it has heard.
func (g *Group) ticketClaim(m *Heartbeat) []byte {
	f, claim := &g.follower, g.machine.Claim()
	if claims := claim != nil; claims != f.claims {
		f.claims, f.ticket = claims, g.nonce()
	}
	f.claimHeard = f.claims && m.Ticket == f.ticket
	return claim
}

// claimUnheard reports that the leader may not know what a rebuild would cost.
func (g *Group) claimUnheard() bool { return !g.follower.claimHeard && g.machine.Claim() != nil }

// givesWay reports whether a leader has just begun to stand aside for a member. That
// takes both of the others, and is of no use if the third would outrank the claimant too.
func (g *Group) givesWay(p *peer, now time.Duration) bool {
	if p.claim == nil || !p.stale || g.leader.serving || g.established() || now < g.aside.until+asideRest ||
		p.kept.Term.Generation() <= g.logStanding().RecoveryGeneration {
		return false
	}
	hinders := func(o *peer) bool {
		return g.members.votes(o.id) && (g.bootstrap.founder(o.id) == nil || o != p && o.ticket == 0 || o.standing.Compare(p.standing) > 0)
	}
	if slices.ContainsFunc(g.leader.peers, hinders) || !g.machine.FallsShortOf(p.claim) {
		return false
	}
	g.standAside(now, "a member has loaded a copy that goes further than its own data")
	return true
}

// Claimant returns a voter that has yet to be rebuilt, and whose claim goes beyond its leader's machine, or else zero.
// A leader that can commit without it holds that rebuild back, as the machine may have to load the member's data.
func (g *Group) Claimant() topology.NodeID {
	l, now := g.leader, g.env.Now()
	if l == nil || l.releasedClaimant || g.established() || !l.serving && now-l.since >= absenceTime {
		return 0
	}
	for _, p := range l.peers {
		if g.members.votes(p.id) && p.stale && !p.damaged && now-p.silentSince < absenceTime && p.claim != nil && g.machine.FallsShortOf(p.claim) {
			return p.id
		}
	}
	return 0
}

// ReleaseClaimant follows the one try at that load. What the member has logged since its copy may now be grafted.
func (g *Group) ReleaseClaimant() {
	g.leader.releasedClaimant = true
	clear(g.leader.canvass.passes)
}
