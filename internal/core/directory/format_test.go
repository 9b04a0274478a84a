package directory

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestARegionKeepsItsPromiseOfAFormat(t *testing.T) {
	const this, next = wire.Newest, wire.Newest + 1
	r := foundingRecord(newCrowd(t, 3).cluster, 0)
	for _, n := range r.Nodes {
		if r.raiseFormat(next); r.Format > this {
			t.Fatalf("it promised while node %d was behind", n.ID)
		}
		if err := r.register(n.Node, next); err != nil {
			t.Fatal(err)
		}
	}
	if r.raiseFormat(this); r.Format != this {
		t.Fatal("it promised while another region was behind")
	}
	r.raiseFormat(next)
	if r.raiseFormat(this); r.clone().Format != next {
		t.Fatal("it has not promised, or has taken that back")
	}
	if r.register(r.Nodes[0].Node, this) == nil {
		t.Error("it admitted a node that is behind")
	}
}

func TestMembersThatFormat2SettledGainTheirGeneration(t *testing.T) {
	r := newRegion(t, 3, 1, 0)
	r.Cells[0].Settled.Version = 9
	members := r.Cells[0].Settled
	members.RecoveryGeneration = 5
	r.seen.leads[0].Members = members
	if r.replan(r.seen); r.Cells[0].Settled.Rank() != members.Rank() {
		t.Errorf("the settled members are %+v", r.Cells[0].Settled)
	}
}
