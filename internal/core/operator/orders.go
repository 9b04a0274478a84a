// Package operator carries out an operator's orders to a cell, and says which orders would end a recovery's wait.
package operator

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// Env is what orders need from their node.
type Env interface {
	Lookup(id topology.NodeID) (topology.Node, bool)
	// Answers reports whether a node of this region is known, and has not been found to be down.
	Answers(id topology.NodeID) bool
	// Unfinished reports that an order to found the cluster may yet start a shard empty.
	Unfinished() bool
	// Unopened reports that a split has made the shard, and is not known to have given it any slots yet.
	Unopened() bool
}

// A Leader is the replica that leads the cell.
type Leader interface {
	Lanes() *lane.State
	// Keepers returns those that run.
	Keepers() []topology.NodeID
	Propose(record wire.Value)
	// ProposeBarrier has PassBarrier called once all that has been proposed is applied.
	ProposeBarrier()
}

// Config describes a leader as it begins.
type Config struct {
	Cluster    *topology.Cluster
	Region     topology.Region
	Group      *group.Group
	Replicator *lane.Replicator
	Leader     Leader
	Env        Env
	Logger     *slog.Logger
}

// Orders are those that one leader takes.
type Orders struct {
	Config
	waiting   []*forward.Request // for their barriers
	gaveUpOwn bool               // it has taken an order about its own region, which may be repeated
}

// New returns a leader's orders.
func New(cfg Config) *Orders { return &Orders{Config: cfg} }

func (o *Orders) inDoubt() bool { return o.Leader.Lanes().Doubt || o.Group.Provisional() }

// Take carries out an operator's order. One that needs a record in the cell's log is
// answered once that is committed.
func (o *Orders) Take(r *forward.Request) {
	// A member that answers may only be taking no part, as on a frozen disk.
	if r.Kind == call.DeclareNodeLost && slices.Contains(o.Replicator.Absent(), r.Node) && o.Env.Answers(r.Node) {
		r.Refuse("the node is running, so see what its status waits for, and stop it first if its disk is gone for good")
		return
	}
	if o.passesOverKeepers(r) {
		r.Refuse(o.unlessKept(""))
		return
	}
	var err error
	logged := true
	switch r.Kind {
	case call.StartEmpty:
		r.End(o.startEmpty(pastOf(&r.Request)).Result())
		return
	case call.DeclareLost:
		if logged = len(o.givenUp(r)) > 0; !logged && r.Region == o.Region && o.gaveUpOwn {
			r.End(call.OrderResult(o.inDoubt()))
			return
		} else if !logged && (r.Region != o.Region || o.inDoubt()) {
			err = o.Replicator.DeclareLost(r.Region)
		}
	case call.DeclareNodeLost:
		logged = len(o.givenUp(r)) > 0
	case call.Vouch:
		if len(o.Replicator.Endorsers()) > 0 {
			o.Logger.Warn("going on, on an operator's word that the region has not served from other machines")
			o.Replicator.Endorse()
			r.End(call.OrderResult(true))
			return
		}
		if o.inDoubt() && !o.vouchable() {
			err = errors.New("the cell has lost data, or is halfway through a recovery, so it must hear from the other regions")
		}
	default:
		if o.Group.Provisional() {
			err = errors.New("the cell is recovering, and might not keep the order")
		} else {
			o.Leader.Propose(&lane.Drain{On: r.Kind == call.Drain})
		}
	}
	switch {
	case err != nil:
		r.Refuse(err.Error())
	case !logged:
		r.End(call.OrderResult(r.Kind == call.DeclareLost && o.Replicator.GoesWithout(r.Region))) // which keeps the log of a cell that only waits blank
	default:
		o.waiting = append(o.waiting, r)
		o.Leader.ProposeBarrier()
	}
}

// PassBarrier ends the oldest order that waits, whose barrier has been applied.
func (o *Orders) PassBarrier() {
	r := o.waiting[0]
	if o.waiting = o.waiting[1:]; r.Kind == call.Vouch && o.vouchable() {
		o.Replicator.Vouch()
	}
	taken := r.Kind == call.Drain || r.Kind == call.Undrain || r.Kind == call.Vouch && o.Replicator.Vouched()
	for _, node := range o.givenUp(r) {
		taken = taken || o.Replicator.TakesOrders()
		o.Replicator.DeclareNodeLost(node)
	}
	o.gaveUpOwn = o.gaveUpOwn || taken && r.Kind == call.DeclareLost
	r.End(call.OrderResult(taken))
}

// givenUp returns the members that an order declares lost. One about the cell's own region is about all that have forgotten.
func (o *Orders) givenUp(r *forward.Request) []topology.NodeID {
	switch {
	case r.Kind == call.DeclareNodeLost && o.Replicator.Misses(r.Node):
		return []topology.NodeID{r.Node}
	case r.Kind == call.DeclareLost && r.Region == o.Region:
		return o.Replicator.Forgetful()
	}
	return nil
}

func pastOf(r *call.Request) lane.Past {
	switch {
	case !r.Founding:
		return lane.MayHaveServed
	case r.Again:
		return lane.MayHaveBegun
	}
	return lane.NeverBegun
}

func (o *Orders) startEmpty(past lane.Past) call.Start {
	switch {
	case o.Replicator.Begun():
		return call.Begun
	case past != lane.MayHaveServed && !o.Env.Unfinished() && !o.Env.Unopened(): // as the founder or the mover has yet to hear
	case o.Replicator.StartEmpty(past):
		return call.Starting
	}
	return call.Undecided
}

// vouchable reports whether the cell is in doubt only because its members have rebooted.
func (o *Orders) vouchable() bool {
	return o.Group.Provisional() && !o.Leader.Lanes().Doubt && o.Group.Trust() >= provenance.Rebooted && o.Replicator.Remembers()
}
