package group

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// partingTime is how long a new leader keeps a member that is leaving. That may
	// be its predecessor, which learns from the log how its last calls ended.
	partingTime = time.Second
	// learnerPatience is how long a learner may be silent before its move counts as stalled. It outlasts a restart.
	learnerPatience = 10 * time.Second
	// standIn is no node's id. It takes a member's part where Raft needs one.
	standIn = math.MaxUint32
)

// Place gives the group a plan. Whoever leads follows it, one member at a time.
func (g *Group) Place(plan Plan) { g.plan = plan }

// wanted returns the nodes to be on, or none if the plan is out of date.
func (g *Group) wanted() []topology.NodeID {
	if g.plan.Number < g.members.Plan() {
		return nil
	}
	return g.plan.Wanted
}

// changeMembers takes the next step toward the wanted members, and reports
// whether it did.
func (g *Group) changeMembers(now time.Duration) bool {
	m, wanted := g.members, g.wanted()
	if g.leader.changing || len(wanted) != topology.CellSize || g.Provisional() || g.machine.InDoubt() {
		return g.leader.changing
	}
	missing := slices.IndexFunc(wanted, func(id topology.NodeID) bool { return !m.Has(id) })
	switch {
	case len(m.Voters) > topology.CellSize:
		leaver := g.leaver(now)
		if !g.soundWithout(leaver, now) {
			return false
		}
		if leaver == g.self && !g.indispensable(now) {
			g.Resign()
		}
		if leaver == g.self || now-g.leader.since < partingTime {
			return true
		}
		m.Voters = slices.DeleteFunc(slices.Clone(m.Voters), func(id topology.NodeID) bool { return id == leaver })
	case m.Learner != 0 && !slices.Contains(wanted, m.Learner):
		m.Learner = 0
	case m.Learner != 0:
		p := g.leader.peer(m.Learner)
		if !p.settledFor(0, now) || !p.complete || p.damaged || p.match+settledEntries < g.applied.Index || p.match == 0 {
			return false
		}
		m.Voters, m.Learner = m.All(), 0
	case missing >= 0:
		m.Learner = wanted[missing]
	default:
		return false
	}
	m.Version = m.NextVersion(g.plan.Number, g.env.Random())
	g.proposeChange(change{members: m})
	return true
}

// LearnerSilent reports whether this replica leads, and has long had no answer from the learner.
// One that has no room, or whose disk hangs, gives none.
func (g *Group) LearnerSilent() bool {
	p := g.leader.peer(g.members.Learner)
	return p != nil && g.env.Now()-p.silentSince > learnerPatience
}

// A change is the content of an entry that changes the members, or that establishes a
// generation. Raft only has to know that it is one. It lists all members, so that a
// replica can replay it whichever members it started from.
type change struct {
	members Members
	data    []byte // for the machine
}

// changeLayout is that of a change's members. It lacks their RecoveryGeneration, which the log gives.
const changeLayout wire.Version = 1

func (g *Group) proposeChange(c change) (proposed bool) {
	context := append(changeLayout.Append(nil, &c.members), c.data...)
	g.reportApplied()
	g.leader.changing = g.touch().ProposeConfChange(raftpb.ConfChange{Context: context}) == nil
	return g.leader.changing
}

func changeIn(e raftpb.Entry) (c change) {
	var outer raftpb.ConfChange
	err := outer.Unmarshal(e.Data)
	if err == nil {
		in := changeLayout.Decoder(outer.Context)
		c.members.Code(&in)
		c.data, err = in.Buffer(), in.Err()
	}
	if err != nil {
		panic(fmt.Sprintf("group: entry %d is not a change of members: %v", e.Index, err))
	}
	return c
}

// leaver picks the voter to remove: an unwanted one, a dead one before a live
// one, and the leader last.
func (g *Group) leaver(now time.Duration) topology.NodeID {
	leaver := g.self
	for _, id := range g.members.Voters {
		if id != g.self && !slices.Contains(g.wanted(), id) && (leaver == g.self || !g.leader.peer(id).settledFor(0, now)) {
			leaver = id
		}
	}
	return leaver
}

// wouldResign reports whether a member is about to be removed, and would hand the lead straight back. No leader
// would then last for partingTime. One that has entries which the others lack keeps it: see indispensable.
func (g *Group) wouldResign(p *peer, now time.Duration) bool {
	leaving := g.leader.moving && len(g.members.Voters) > topology.CellSize && p.id == g.leaver(now)
	return leaving && (!p.complete || !g.machine.FallsShort())
}

// soundWithout reports whether some other voter than one is known to have sound data. A member
// that leaves erases its own.
func (g *Group) soundWithout(leaver topology.NodeID, now time.Duration) bool {
	return leaver != g.self && !g.machine.Damaged() ||
		slices.ContainsFunc(g.successors(now), func(p *peer) bool { return p.id != leaver && !p.damaged })
}

func (g *Group) applyChange(c change) {
	if g.leader != nil {
		g.leader.changing = false
	}
	if len(c.data) > 0 {
		g.machine.Apply(g.applied, c.data)
	}
	// A cell that is in doubt has asked no region yet, so its members must not outrank any.
	// Nor may any that are only presumed.
	c.members.RecoveryGeneration = g.standing.RecoveryGeneration
	if !g.machine.InDoubt() && !g.Presuming() && g.members.Rank().Before(c.members.Rank()) {
		g.setMembers(c.members)
		g.leave(c.members)
	}
}

// learn takes on members that another node knows of, if they are later.
func (g *Group) learn(members Members) {
	switch l := g.leader; {
	case !g.members.Rank().Before(members.Rank()):
	case l == nil:
		g.setMembers(members)
	case l.serving && !l.changing: // otherwise it may be about to apply them
		g.logger.Warn("the cell has moved on without this leader")
		g.startRejoin()
		g.setMembers(members)
	}
}

func (g *Group) setMembers(next Members) {
	old := g.members
	g.members = next
	if g.leader != nil {
		g.beat(g.env.Now()) // which tells a member that has left, or the others if the leader has
	}
	switch {
	case !next.Has(g.self):
		g.retire(old)
		return
	case g.retired:
		g.retired, g.leaving = false, nil
		g.startRejoin()
	case g.raft != nil:
		for _, id := range next.All() {
			g.admit(id)
		}
		for _, id := range old.All() {
			if !next.Has(id) {
				g.configure(raftpb.ConfChangeRemoveNode, id)
			}
		}
	}
	g.logger.Info("the cell's members changed", "voters", next.Voters, "learner", next.Learner)
	if g.leader != nil {
		g.trackMembers()
	}
}

func (g *Group) configure(kind raftpb.ConfChangeType, id topology.NodeID) {
	g.touch().ApplyConfChange(raftpb.ConfChange{Type: kind, NodeID: uint64(id)})
}

// admit gives Raft a member, in the role that it has.
func (g *Group) admit(id topology.NodeID) {
	if id == g.members.Learner {
		g.configure(raftpb.ConfChangeAddLearnerNode, id)
	} else {
		g.configure(raftpb.ConfChangeAddNode, id)
	}
}

// trackMembers brings the leader's peers in line with the members.
func (g *Group) trackMembers() {
	var peers []*peer
	for _, id := range g.members.All() {
		if p := g.leader.peer(id); p != nil {
			peers = append(peers, p)
		} else if id != g.self {
			peers = append(peers, &peer{id: id, silentSince: g.env.Now()})
		}
	}
	g.leader.peers, g.leader.runner = peers, nil
}

// forgetProgress makes Raft find out afresh how much of the log a member has.
// Raft only does that for new members, so the member is removed and added
// again, here alone. A silent stand-in keeps the quorum from shrinking meanwhile.
func (g *Group) forgetProgress(id topology.NodeID) {
	g.configure(raftpb.ConfChangeAddNode, standIn)
	g.configure(raftpb.ConfChangeRemoveNode, id)
	g.admit(id)
	g.configure(raftpb.ConfChangeRemoveNode, standIn)
}
