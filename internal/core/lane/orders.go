package lane

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// orders are an operator's, and end a recovery's waits. Each does nothing in a cell that is not
// waiting. None is stored, so no disk can bring one back, and a new leader has to be told again.
// What comes of one lasts only once another region has recorded it.
type orders struct {
	regions    topology.RegionSet
	nodes      []topology.NodeID
	startEmpty bool // see vacancy.go
	past       Past
	startAbove Epoch
	// unattested are the members that this leader has renewed only to be safe. They need no order of their own.
	unattested []topology.NodeID
}

func (e *Replicator) waiting() bool {
	return e.recovery != nil && !e.recovery.proposed && !e.superseded
}

// DeclareLost lets the recovery go on without a region, whose data is then never used again.
func (e *Replicator) DeclareLost(region topology.Region) error {
	switch p, now := e.peer(region), e.env.Now(); {
	case p == nil:
		return errors.New("a region cannot declare itself lost")
	case !e.waiting() || e.orders.regions.Has(region) || !e.present(e.self) || e.membership.Stage(region) == membership.Removed:
	case p.inTouch(now):
		return fmt.Errorf("%s is answering", e.cluster.Regions[region])
	case len(e.Absent()) > 0:
		return errors.New("a node of this region is silent too, so first bring that back or declare it lost")
	case !e.MayDeclareLost(region):
		return errors.New("no other region would be left to record the order, so start one with empty folders instead")
	case now-e.started < leaseTime:
		return errors.New("the cell has only just begun to recover")
	default:
		e.logger.Warn("an operator has declared a region lost", "region", e.cluster.Regions[region])
		e.orders.regions = e.orders.regions.With(region)
		e.startRecovery()
	}
	return nil
}

// MayDeclareLost reports whether giving up one more region would leave another to record that.
func (e *Replicator) MayDeclareLost(region topology.Region) bool {
	return e.membership.Holders().Without(e.self).Without(region)&^e.orders.regions != 0
}

// DeclareNodeLost lets recoveries go on without what a member's other folders hold, or a silent member's own.
// As for Vouch, the cell must have committed some record in this generation.
func (e *Replicator) DeclareNodeLost(node topology.NodeID) {
	if !e.waiting() || !e.Misses(node) {
		return
	}
	if slices.Contains(slices.Concat(e.Absent(), e.Damaged(), e.env.Unaware()), node) {
		e.logger.Warn("an operator has declared a node lost", "node", node)
	} else {
		e.logger.Warn("an operator has declared a node's former folders lost", "node", node)
	}
	e.orders.nodes = append(e.orders.nodes, node)
}

// recoveredLineage returns the one that a recovery ends in. If every member was declared lost, that counts as a loss
// of the region, so that their folders are set aside if they return. The other cells learn of it from beacons: had
// they recorded it sooner, this one would have taken it for word of its own loss.
func (e *Replicator) recoveredLineage() Lineage {
	l := e.lineage()
	present, _ := e.env.Members()
	kept := func(m Member) bool { return !slices.Contains(e.orders.nodes, m.Node) }
	if len(e.orders.nodes) == 0 {
		return l
	}
	if l.Declared = max(l.Declared, l.RecoveryGeneration); len(e.Absent()) == 0 && !slices.ContainsFunc(present, kept) {
		l.Losses = max(l.Losses+1, logpos.Generation(l.RecoveryGeneration).Seconds()) // those folders may have counted more
	}
	return l
}

// Absent returns the members that the cell has formed without. One that was declared lost
// counts as present, with an empty disk. Only a recovery's end outranks its log.
func (e *Replicator) Absent() []topology.NodeID { return e.notDeclared(e.env.Absent()) }

func (e *Replicator) notDeclared(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return slices.Contains(e.orders.nodes, id) })
}

// Vouch ends the recovery, on the word that the members' disks are not old. The cell must
// have committed some record in this generation: see Env.Establish.
func (e *Replicator) Vouch() {
	if e.waiting() && !e.recovery.vouched {
		e.logger.Warn("going on, on an operator's word that the disks are not old")
		e.startRecovery()
		r, lineages := e.recovery, make([]Lineage, len(e.lanes))
		lineages[e.self] = e.lineage()
		r.vouched, r.request.Seals, r.request.Lineages = true, make([]Epoch, len(e.lanes)), lineages
	}
}

// Vouched reports whether the cell waits only for some region to record an operator's word.
func (e *Replicator) Vouched() bool { return e.waiting() && e.recovery.vouched }

// Unwitnessed returns the members that the other cells are without, if every one that answers is short of some.
// No region could then record an operator's word.
func (e *Replicator) Unwitnessed() (nodes []topology.NodeID) {
	r := e.recovery
	if r == nil || r.witnessed {
		return nil
	}
	for _, p := range e.among(e.membership.Voters()) {
		if r.reports[p.region] != nil && len(r.short[p.region]) == 0 {
			return nil
		}
		nodes = append(nodes, r.short[p.region]...)
	}
	return nodes
}

// finishVouching ends the recovery once another region has recorded its generation. Or else
// members that lose their disks could later recover in a lower one, and be outranked.
func (e *Replicator) finishVouching(r *recovery, now time.Duration) {
	if r.witnessed {
		r.proposed = e.env.Establish(&Recovered{e.self, e.lineage()})
	} else if now >= r.askAt {
		r.askAt = now + requestInterval
		for _, p := range e.counted {
			e.env.Send(p.region, new(r.request))
		}
	}
}
