package group

// Halt takes the replica out of the group until its node restarts. It keeps all that it has.
func (g *Group) Halt() {
	if !g.suspended {
		g.stopRaft()
		g.rejoin, g.suspended, g.stale, g.follower.leader = nil, true, false, 0
	}
}
