// Package roster says which nodes a Raft group is on, and which it should be on.
package roster

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	stepUnit = 1 << 16
	planUnit = stepUnit << 12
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
	RecoveryGeneration logpos.Generation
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
	RecoveryGeneration logpos.Generation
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

// NextVersion returns the Version for a step toward a plan.
func (m Members) NextVersion(plan, random uint64) uint64 {
	return max((m.Version/stepUnit+1)*stepUnit, plan*planUnit) + random%stepUnit
}

// Has reports whether a node is a voter or the learner.
func (m Members) Has(id topology.NodeID) bool { return m.Votes(id) || id == m.Learner }

// Votes reports whether a node is a voter.
func (m Members) Votes(id topology.NodeID) bool { return slices.Contains(m.Voters, id) }

// Steady reports whether no replacement is under way.
func (m Members) Steady() bool { return len(m.Voters) == topology.CellSize && m.Learner == 0 }

// All returns the voters and any learner.
func (m Members) All() []topology.NodeID {
	if m.Learner == 0 {
		return m.Voters
	}
	return append(slices.Clip(m.Voters), m.Learner)
}

// Quorum returns how many voters are a majority.
func (m Members) Quorum() int { return len(m.Voters)/2 + 1 }

// ConfState returns the members as Raft takes them.
func (m Members) ConfState() (state raftpb.ConfState) {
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
}
