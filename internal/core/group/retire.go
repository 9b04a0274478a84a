package group

import "time"

// inquiryInterval is how often a replica that is leaving asks whether it may.
const inquiryInterval = 250 * time.Millisecond

// leaving is a retired replica that still has its data.
//
// Anyone's word of later members stops a replica from taking part. But that word may be of a history whose
// folders have since been emptied or restored, so only a leader that has the cell's data lets it erase its own.
type leaving struct {
	// members are those that its data goes with. Its checkpoints keep them, so it has to hear that word again after a restart.
	members Members
	askAt   time.Duration
}

func (g *Group) retire(last Members) {
	if g.retired {
		return
	}
	g.logger.Info("the replica has left its cell")
	g.stopRaft()
	g.beginEra()
	g.retired, g.rejoin, g.follower.leader, g.leaving = true, nil, 0, &leaving{members: last}
	if g.lastKept() == (Point{}) && !g.lacking() {
		g.leave(g.members)
	}
}

// leave erases a retired replica, given members that are known to have the cell's data.
func (g *Group) leave(successors Members) {
	if g.leaving != nil && !successors.Rank().Former(g.members.Rank()) && !successors.Has(g.self) {
		if g.leaving = nil; g.logStanding().RecoveryGeneration < successors.RecoveryGeneration {
			g.setAside()
		}
		g.erase()
	}
}

// setAside is for a replica that a recovery has gone on without, perhaps on an order. It cannot tell
// what the cell has kept, nor how much of its own log was committed, so its machine is given all of that.
func (g *Group) setAside() {
	g.machine.Presume()
	for index := g.applied.Index + 1; g.log.base.Index < index && index <= g.log.last().Index; index++ {
		if g.log.entries[index-g.log.base.Index-1].mayHaveWrites() {
			for _, loaded := range g.log.load([]link{g.log.linkTo(index)}) {
				g.machine.Apply(g.log.pointAt(index), loaded.Data, nil)
			}
		}
	}
	g.machine.SetAside()
}

func (g *Group) tickLeaving(now time.Duration) {
	if l := g.leaving; now >= l.askAt {
		l.askAt = now + inquiryInterval
		g.greet(g.members.Voters, 0)
	}
}

// Leaving reports whether a Hello is such an inquiry. No other lacks a nonce.
func (m *RejoinRequest) Leaving() bool { return m.Nonce == 0 }

// Retired reports whether the replica has left the group.
func (g *Group) Retired() bool { return g.retired }

// Leaving reports whether it has, but keeps its data until the group is known to serve without it.
func (g *Group) Leaving() bool { return g.leaving != nil }

// Erased reports whether it has left, and has given its data up.
func (g *Group) Erased() bool { return g.retired && g.leaving == nil }
