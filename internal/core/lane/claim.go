package lane

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A copy that a cell loads while it recovers is in a provisional log, which a returning member may outrank.
// Unlike entries, it cannot be grafted onto that member's log, and yet it may be the last of some confirmed writes.
//
// So a replica that has loaded one makes a claim, which outlasts a rebuild. The better log gives way
// to it if it can: see group's claim.go. Or the cell loads the member's data. Failing that,
// no recovery goes on until it has heard of as much.

// A LoadedEnds says how far the lanes have gone on a disk. It lapses once its cell has ended that
// recovery or a later one, or has been declared lost.
type LoadedEnds struct {
	// Lineage is the one that the cell was recovering in.
	Lineage Lineage
	Ends    []Point
	// Node is the claimant, and is set only by its leader.
	Node topology.NodeID
}

// Code implements wire.Value.
func (m *LoadedEnds) Code(c *wire.Codec) {
	m.Lineage.Code(c)
	wire.Slice(c, &m.Ends, topology.MaxRegions, (*Point).Code)
	wire.Int(c, &m.Node)
}

// Raise extends a claim to a point in a lane.
func (m *LoadedEnds) Raise(id ID, to Point) {
	if int(id) < len(m.Ends) && m.Ends[id].Before(to) {
		m.Ends = slices.Clone(m.Ends)
		m.Ends[id] = to
	}
}

func (m *LoadedEnds) exceeds(lanes []LogSummary) bool {
	for id, end := range m.Ends {
		if id < len(lanes) && lanes[id].Last.Before(end) {
			return true
		}
	}
	return false
}

func (s *State) heeds(m LoadedEnds) bool {
	own := s.lineages[s.Region]
	return m.Lineage.RecoveryGeneration > own.RecoveryGeneration && m.Lineage.Losses >= own.Losses
}

// Claim returns the replica's, which covers what it has taken since the copy too. It is zero if there is none.
func (s *State) Claim() (m LoadedEnds) {
	if s.heeds(s.claim) {
		m = s.claim
		for id := range s.Logs {
			m.Raise(ID(id), s.Logs[id].Last())
		}
	}
	return m
}

// KeepClaim adds one to the replica's.
func (s *State) KeepClaim(m LoadedEnds) { s.claim = s.JoinClaims(s.claim, m) }

// JoinClaims returns one that covers two, as far as they are in force.
func (s *State) JoinClaims(m, other LoadedEnds) LoadedEnds {
	switch {
	case !s.heeds(other):
	case !s.heeds(m) || m.Lineage.Losses < other.Lineage.Losses:
		return other
	case m.Lineage.Losses == other.Lineage.Losses:
		m.Lineage.merge(other.Lineage)
		for id, end := range other.Ends {
			m.Raise(ID(id), end)
		}
	}
	return m
}

// FallsShortOf reports whether a claim is in force, and goes beyond the lanes.
func (s *State) FallsShortOf(m LoadedEnds) bool { return s.heeds(m) && m.exceeds(s.testify()) }

// Stake adds a claim to the summary that ends a load, if the cell is in doubt.
func (e *Replicator) Stake(summary *State) {
	if e.InDoubt() {
		e.state.Stake(summary, e.env.Generation())
	}
}

// claims returns those of the cell's members that go beyond its lanes, unless they were declared lost.
func (e *Replicator) claims() []LoadedEnds {
	if !e.InDoubt() {
		return nil
	}
	return slices.DeleteFunc(e.env.Claims(), func(m LoadedEnds) bool {
		return !e.state.FallsShortOf(m) || slices.Contains(e.orders.nodes, m.Node)
	})
}

// Claimants returns the members, of any region, whose claims go beyond every cell that the present round has heard.
func (e *Replicator) Claimants() (nodes []topology.NodeID) {
	if e.recovery == nil {
		return nil
	}
	claims := e.claims()
	for _, m := range e.recovery.reports {
		if m != nil {
			claims = append(claims, m.Claims...)
		}
	}
	for _, m := range claims {
		if m.exceeds(e.bestReported()) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// AwaitsClaimOf reports whether the recovery has heard from every region, and none has as much as a member claims.
func (e *Replicator) AwaitsClaimOf(node topology.NodeID) bool {
	regions, nodes := e.Awaited()
	return len(regions) == 0 && slices.Contains(nodes, node) && slices.Contains(e.Claimants(), node)
}
