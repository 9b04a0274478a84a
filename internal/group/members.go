package group

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

// Members lists a group's replicas. A member is replaced in three steps, each
// a Raft entry: the new one joins as a learner, becomes a fourth voter once it
// has caught up, and then the old one leaves.
type Members struct {
	Version uint64 // counts the steps
	Voters  []topology.NodeID
	Learner topology.NodeID
}

// Code implements wire.Value.
func (m *Members) Code(c *wire.Codec) {
	wire.Int(c, &m.Version)
	wire.Ints(c, &m.Voters, topology.CellSize+1)
	wire.Int(c, &m.Learner)
	c.Require(len(m.Voters) >= topology.CellSize)
}

// Has reports whether a node is a voter or the learner.
func (m Members) Has(id topology.NodeID) bool { return m.votes(id) || id == m.Learner }

func (m Members) votes(id topology.NodeID) bool { return slices.Contains(m.Voters, id) }

func (m Members) quorum() int { return len(m.Voters)/2 + 1 }

func (m Members) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, id := range m.Voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	if m.Learner != 0 {
		state.Learners = []uint64{uint64(m.Learner)}
	}
	return state
}

// after returns the members once a change has been applied.
func (m Members) after(kind raftpb.ConfChangeType, id topology.NodeID) Members {
	next := Members{Version: m.Version + 1, Voters: slices.Clone(m.Voters)}
	switch kind {
	case raftpb.ConfChangeAddLearnerNode:
		next.Learner = id
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case raftpb.ConfChangeRemoveNode:
		next.Voters = slices.DeleteFunc(next.Voters, func(v topology.NodeID) bool { return v == id })
	}
	return next
}

// Place says which nodes the group should be on, the preferred leader first.
// Whoever leads moves it there, one member at a time.
func (g *Group) Place(wanted []topology.NodeID) { g.wanted = wanted }

// changeMembers takes the next step toward the wanted members, and reports
// whether it did.
func (g *Group) changeMembers(now time.Duration) bool {
	m := g.members
	if g.leader.changing || len(g.wanted) != topology.CellSize {
		return g.leader.changing
	}
	unwanted := func(id topology.NodeID) bool { return !slices.Contains(g.wanted, id) }
	missing := slices.IndexFunc(g.wanted, func(id topology.NodeID) bool { return !m.Has(id) })
	switch {
	case len(m.Voters) > topology.CellSize:
		if leaver := g.leaver(now); leaver != g.self {
			g.proposeChange(raftpb.ConfChangeRemoveNode, leaver)
		} else {
			g.resign()
		}
	case m.Learner != 0 && unwanted(m.Learner):
		g.proposeChange(raftpb.ConfChangeRemoveNode, m.Learner)
	case m.Learner != 0:
		p := g.leader.peer(m.Learner)
		if !p.settledFor(0, now) || p.match+settledEntries < g.applied.Index || p.match == 0 {
			return false
		}
		g.proposeChange(raftpb.ConfChangeAddNode, m.Learner)
	case missing >= 0:
		g.proposeChange(raftpb.ConfChangeAddLearnerNode, g.wanted[missing])
	default:
		return false
	}
	return true
}

// leaver picks the voter to remove: an unwanted one, a dead one before a live
// one, and the leader last.
func (g *Group) leaver(now time.Duration) topology.NodeID {
	leaver := g.self
	for _, id := range g.members.Voters {
		if id != g.self && !slices.Contains(g.wanted, id) && (leaver == g.self || !g.leader.peer(id).settledFor(0, now)) {
			leaver = id
		}
	}
	return leaver
}

func (g *Group) proposeChange(kind raftpb.ConfChangeType, id topology.NodeID) {
	g.leader.changing = g.raft.ProposeConfChange(confChange(kind, id)) == nil
}

func confChange(kind raftpb.ConfChangeType, id topology.NodeID) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: &kind, NodeId: new(uint64(id))}
}

func (g *Group) applyMembers(e *raftpb.Entry) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(e.GetData(), &change); err != nil {
		panic(fmt.Sprintf("group: entry %d is not a change of members: %v", e.GetIndex(), err))
	}
	g.raft.ApplyConfChange(&change)
	g.members = g.members.after(change.GetType(), topology.NodeID(change.GetNodeId()))
	g.logger.Info("the cell's members changed", "voters", g.members.Voters, "learner", g.members.Learner)
	if !g.members.Has(g.self) {
		// Replay may find that it was added again, so a leader has the last word.
		g.stopRaft()
		g.startRejoin()
	} else if g.leader != nil {
		g.leader.changing = false
		g.trackMembers()
	}
}

// trackMembers brings the leader's peers in line with the members.
func (g *Group) trackMembers() {
	var peers []*peer
	for _, id := range append(slices.Clone(g.members.Voters), g.members.Learner) {
		if p := g.leader.peer(id); p != nil {
			peers = append(peers, p)
		} else if id != 0 && id != g.self {
			peers = append(peers, &peer{id: id})
		}
	}
	g.leader.peers = peers
}

// forgetProgress makes Raft find out afresh how much of the log a member has.
// Raft only does that for new members, so the member is removed and added
// again, here alone. The brief smaller quorum commits nothing that is not
// durable on two nodes.
func (g *Group) forgetProgress(id topology.NodeID) {
	kind := raftpb.ConfChangeAddNode
	if id == g.members.Learner {
		kind = raftpb.ConfChangeAddLearnerNode
	}
	g.raft.ApplyConfChange(confChange(raftpb.ConfChangeRemoveNode, id))
	g.raft.ApplyConfChange(confChange(kind, id))
}

// askIfRetired lets a replica that nobody follows or leads find out whether it
// was removed while it was away.
func (g *Group) askIfRetired() {
	for _, id := range g.members.Voters {
		if id != g.self {
			g.env.Send(id, &Hello{Nonce: g.follower.ticket, Members: g.members})
		}
	}
}

func (g *Group) retire(members Members) {
	g.logger.Info("the replica has left its cell")
	g.discard()
	g.retired, g.members, g.rejoin = true, members, nil
	g.machine.Retire()
}
