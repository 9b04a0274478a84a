package group

// VoidLease gives up a leader's lease, as its clock may have missed some time, and asks
// for a new one. Answers to earlier heartbeats no longer count. A follower's loyalty
// stands: missed time only makes that last longer.
func (g *Group) VoidLease() {
	l := g.leader
	if g.follower.voidedAt = g.env.Now(); l == nil {
		return
	}
	l.since, l.leaseEnd = g.env.Now()+1, 0
	for _, p := range l.peers {
		p.loyalAsOf = 0
	}
	due := l.beatAt // with which it also considers handing over, so leaps must not put that off
	g.beat(l.since)
	l.beatAt = due
}
