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
	stepUnit = 1 << 16
	planUnit = stepUnit << 12
	// partingTime is how long a new leader keeps a member that is leaving. That may
	// be its predecessor, which learns from the log how its last calls ended.
	partingTime = time.Second
	// learnerPatience is how long a learner may be silent before its move counts as stalled. It outlasts a restart.
	learnerPatience = 10 * time.Second
	// standIn is no node's id. It takes a member's part where Raft needs one.
	standIn = math.MaxUint32
)

// Members lists a group's replicas. A member is replaced in three steps, each
// a Raft entry: the new one joins as a learner, becomes a fourth voter once it
// has caught up with sound data that a restart would find, and then the old one leaves.
//
// A replica only ever passes on members that were committed. So whoever hears of
// a higher rank may take it on at once, without waiting for the log.
type Members struct {
	// RecoveryGeneration is that in which the cell last recovered. A recovery may have forgotten
	// later steps, whose quorums its own need not meet, so it supersedes them all.
	RecoveryGeneration Generation
	// Version grows with each step. It is the Number of the plan that the step
	// followed, a count, and random bits. So a cell that has forgotten some steps
	// gives none of their versions to other members.
	Version uint64
	Voters  []topology.NodeID
	Learner topology.NodeID
}

// Code implements wire.Value.
func (m *Members) Code(c *wire.Codec) {
	wire.Int(c, &m.Version)
	wire.Ints(c, &m.Voters, topology.CellSize+1)
	wire.Int(c, &m.Learner)
	c.Require(len(m.Voters) >= topology.CellSize)
	if c.Since(3) {
		wire.Int(c, &m.RecoveryGeneration)
	}
}

// A Rank orders members.
type Rank struct {
	RecoveryGeneration Generation
	Version            uint64
}

// Rank returns the members' rank.
func (m Members) Rank() Rank { return Rank{m.RecoveryGeneration, m.Version} }

// Before reports whether r is the lower.
func (r Rank) Before(s Rank) bool {
	return r.RecoveryGeneration < s.RecoveryGeneration || r.RecoveryGeneration == s.RecoveryGeneration && r.Version < s.Version
}

// Former reports whether r is the lower, and of other members than s.
func (r Rank) Former(s Rank) bool { return r.Version != s.Version && r.Before(s) }

// Code implements wire.Value.
func (r *Rank) Code(c *wire.Codec) {
	wire.Int(c, &r.RecoveryGeneration)
	wire.Int(c, &r.Version)
}

// Plan returns the Number of the plan that the last step followed.
func (m Members) Plan() uint64 { return m.Version / planUnit }

// Has reports whether a node is a voter or the learner.
func (m Members) Has(id topology.NodeID) bool { return m.votes(id) || id == m.Learner }

func (m Members) votes(id topology.NodeID) bool { return slices.Contains(m.Voters, id) }

// Steady reports whether no replacement is under way.
func (m Members) Steady() bool { return len(m.Voters) == topology.CellSize && m.Learner == 0 }

func (m Members) all() []topology.NodeID {
	if m.Learner == 0 {
		return m.Voters
	}
	return append(slices.Clip(m.Voters), m.Learner)
}

func (m Members) quorum() int { return len(m.Voters)/2 + 1 }

func (m Members) confState() (state raftpb.ConfState) {
	for _, id := range m.Voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	if m.Learner != 0 {
		state.Learners = []uint64{uint64(m.Learner)}
	}
	return state
}

// A Plan says where a group is, and where it should be.
type Plan struct {
	// Number orders plans, so that a leader with an old one undoes nothing.
	Number uint64
	// Settled are members that the group is known to have reached.
	Settled Members
	// Wanted are the nodes to be on, the preferred leader first.
	Wanted []topology.NodeID
	// Reversed turns round the order in which the other members succeed that one. The cells that a node
	// leads often have the same members, which share its load if every second cell has this.
	Reversed bool
	// SharesHeir says that all of them have, so that they campaign in one order: see second.go.
	SharesHeir bool
}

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
		if !g.soundWithout(leaver, now) || !g.witnessed(without(m.Voters, leaver)) {
			return false
		}
		if leaver == g.self && !g.indispensable(now) {
			g.Resign()
		}
		if leaver == g.self || now-g.leader.since < partingTime {
			return true
		}
		m.Voters = without(m.Voters, leaver)
	case m.Learner != 0 && !slices.Contains(wanted, m.Learner):
		m.Learner = 0
	case m.Learner != 0:
		p := g.leader.peer(m.Learner)
		if !g.mayPromote() || !p.settledFor(0, now) || !p.complete || p.damaged || p.match+settledEntries < g.applied.Index || p.match == 0 {
			return false
		}
		if leaver := g.leaver(now); g.machine.NeedsLog(m.Version) && (leaver == g.self || g.leader.peer(leaver).settledFor(0, now)) {
			return false // for as long as the member that is to leave can be of use
		}
		m.Voters, m.Learner = m.all(), 0
	case missing >= 0:
		m.Learner = wanted[missing]
	default:
		return false
	}
	m.Version = max((m.Version/stepUnit+1)*stepUnit, g.plan.Number*planUnit) + g.env.Random()%stepUnit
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
	due := g.leader.moving || now-g.leader.since < partingTime // as a new leader has yet to hear enough to tell
	leaving := due && len(g.wanted()) > 0 && len(g.members.Voters) > topology.CellSize && p.id == g.leaver(now)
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
		g.machine.Apply(g.applied, c.data, nil)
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
		for _, id := range next.all() {
			g.admit(id)
		}
		for _, id := range old.all() {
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
	for _, id := range g.members.all() {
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
