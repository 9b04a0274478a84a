package cell

import "github.com/homestead-db/homestead/internal/core/lane"

// trackReturn keeps a cell that has been away from serving until it is fresh and warm, for as
// long as a stand-in can serve in its place.
func (l *leader) trackReturn() {
	switch r := l.replicator; {
	case !l.returning && r.Returning():
		l.returning = true
		l.logger.Info("leaving the region's calls to a stand-in, until the cell has caught up")
	case l.returning && (!r.Replaced() || r.Returned() && !l.warming()):
		l.returning = false
		l.logger.Info("taking the region's calls again")
	}
}

// RaiseFloors stops the cell's reads until they reflect some positions, which another region has
// found final. It reports whether it did. A later leader needs no telling, as it starts from all that is final by then,
// and inherits no proof from before.
//
// A router that does not hear the cell would keep it from ever serving, and so only binds one that does not.
func (c *Cell) RaiseFloors(positions lane.Vector, heard bool) bool {
	l := c.leader
	if !c.leadsAlone() || l != nil && l.serving && !heard {
		return false
	}
	if c.handover.received = nil; l != nil {
		for id, position := range positions[:len(c.lanes.Logs)] {
			l.floors[id].raise(position, c.env.Now())
		}
		l.publish()
	}
	return true
}

// leadsAlone reports that no other replica can be serving the region. Former members may form the cell a
// second time, and recover if the directory has yet to record the move. If these are such, some region may
// answer them, but they get through a recovery's rounds only once the real ones have stopped serving.
func (c *Cell) leadsAlone() bool {
	now, timely := c.clock.In(c.clock.Era())
	recorded := !c.env.SettledVersion(c.self.Region).Former(c.group.Members().Rank())
	return timely && recorded && c.group.Unrivalled(now) || c.leader != nil && c.leader.Leads() && c.leader.replicator.Recognized()
}
