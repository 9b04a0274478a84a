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
