package group

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/balance"
)

// Two heirs of a dead node give in the same instant, and would choose the same taker if each went by its own order of successors.
func TestOfTwoEqualTakersALeadSpreadsToTheLaterInThePlan(t *testing.T) {
	r := newReplica(t)
	ledger := new(balance.Ledger)
	for range 2 {
		r.account = ledger.Open()
		r.account.Note(true, false, r.now)
	}
	r.leader, r.plan.Wanted = new(leader), []topology.NodeID{3, 1, 2}
	member := func(id topology.NodeID) *peer { return &peer{id: id, complete: true} }
	for _, successors := range [][]*peer{{member(1), member(2)}, {member(2), member(1)}} {
		if taker := r.roomier(r.fitness, successors, r.now); taker == nil || taker.id != 2 {
			t.Errorf("with %d as the readiest, the taker is not the last in the plan", successors[0].id)
		}
	}
}
