package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestANodeIsInformedOnlyOnceItIsListedAndUpToDate(t *testing.T) {
	c := newCrowd(t, 3)
	founder, added := c.members[0], c.start(topology.Node{ID: 7, Name: "added"}, false)
	if founder.Informed() {
		t.Error("a node is informed that has heard nobody")
	}
	if c.run(time.Second); !founder.Informed() || added.Informed() {
		t.Errorf("the founder is informed: %v; the node that is not listed: %v", founder.Informed(), added.Informed())
	}
	next := founder.local().clone()
	next.Version++
	if err := next.register(added.Self, wire.Newest); err != nil {
		t.Fatal(err)
	}
	founder.adopt(next)
	c.within(2*time.Second, "its place", func(m *member) bool { return m.Informed() })
}

func TestNoNodeRegistersWithAnothersIDOrName(t *testing.T) {
	r := &Record{Nodes: []Node{{Node: topology.Node{ID: 1, Name: "a"}}}}
	for _, n := range []topology.Node{{ID: 1, Name: "b"}, {ID: 2, Name: "a"}} {
		if r.register(n, wire.Newest) == nil {
			t.Errorf("%+v was listed", n)
		}
	}
}

func TestStatusNamesTheNodesThatHoldUpMoves(t *testing.T) {
	c := newCrowd(t, 3)
	c.members[2].dead = true
	c.run(2 * time.Second)
	if got, want := c.members[0].Status().Awaited, []string{c.members[2].Self.Name}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
