package lane

import (
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/topology"
)

// An operator's orders end a recovery's waits. Each proposes what it takes, and does
// nothing in a cell that is not waiting.

func (e *Envoy) waiting() bool { return e.recovery != nil && !e.recovery.proposed && !e.superseded }

// DeclareLost lets the recovery go on without a region, whose data is then never used again.
func (e *Envoy) DeclareLost(region topology.Region) error {
	switch p, now := e.peer(region), e.env.Now(); {
	case p == nil:
		return errors.New("a region cannot declare itself lost")
	case !e.waiting() || e.state.lost.Has(region):
	case p.inTouch(now):
		return fmt.Errorf("%s is answering", e.cluster.Regions[region])
	case len(e.env.Absent()) > 0: // whose log could yet outrank the record
		return errors.New("a node of this region is silent too, so first bring that back or declare it lost")
	case now-e.started < leaseTime:
		return errors.New("the cell has only just begun to recover")
	default:
		lineage := e.reportedLineages()[region]
		lineage.Losses++
		e.env.Propose(&LostRegion{region, lineage})
	}
	return nil
}

// DeclareNodeLost lets recoveries go on without a member that the cell has formed without.
func (e *Envoy) DeclareNodeLost(node topology.NodeID) {
	if e.waiting() && slices.Contains(e.env.Absent(), node) {
		e.env.Propose(&LostNode{node, e.env.Generation()})
	}
}

// excuse returns a declaration that one of some nodes is lost, if there is one for each.
//
// One from an earlier generation holds only if its recovery has not ended. An old disk
// cannot tell, but the other regions can: they would have been told its root.
func (e *Envoy) excuse(nodes []topology.NodeID) (declaration *LostNode) {
	silent, _ := e.Awaited()
	for _, id := range nodes {
		i := slices.IndexFunc(e.state.lostNodes, func(l LostNode) bool {
			told := func(m *Report) bool { return m != nil && m.Lineages[e.self].Root >= l.Generation }
			open := l.Generation > e.state.lineages[e.self].Root && len(silent) == 0 && !slices.ContainsFunc(e.recovery.reports[:], told)
			return l.Node == id && (l.Generation == e.env.Generation() || open)
		})
		if i < 0 {
			return nil
		}
		declaration = new(e.state.lostNodes[i])
	}
	return declaration
}

// Vouch ends the recovery, on the word that the members' disks are not old. The cell must
// have committed some record in this generation: see Env.Establish.
func (e *Envoy) Vouch() {
	if e.waiting() {
		e.logger.Warn("going on, on an operator's word that the disks are not old")
		e.recovery.vouched = true
	}
}
