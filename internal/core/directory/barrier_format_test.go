package directory

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestAnEmptyNodeSendsNoBarrierUntilItKnowsTheFormat(t *testing.T) {
	c, ended := newCrowd(t, 3), false
	empty := c.members[0]
	empty.AwaitDrains(nil, func(topology.Drained) { ended = true })
	empty.Receive(2, &Barrier{ID: 1})
	if empty.sent > 0 || ended {
		t.Fatalf("in format %d it has sent %d bytes, and its barrier has ended: %t", empty.Format.Version(), empty.sent, ended)
	}
	for _, m := range c.members {
		m.Format.Raise(wire.Newest)
	}
	if c.run(time.Second); !ended {
		t.Error("its barrier has not ended")
	}
}
