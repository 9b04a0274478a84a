package directory

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
)

func TestAGatewayThatOutlivesARestoreTeachesNodesNothing(t *testing.T) {
	c := newCrowd(t, 6)
	gateway, nodes := c.start(topology.Node{ID: 13}, true), c.members[:12]
	restored := gateway.local().Cells[0].Settled
	later := group.Members{RecoveryGeneration: 2, Version: 1 << 40, Voters: []topology.NodeID{4, 5, 6}}
	record := gateway.local().clone()
	record.Version, record.Cells[0] = 9, Placement{Settled: later, Wanted: later.Voters}
	gateway.adopt(record)
	gateway.table.noteLead(Lead{Shard: 0, Serial: 7, Leader: 5, Members: later})

	c.run(2 * time.Second)
	for _, m := range nodes {
		planned := m.local().clone()
		if planned.replan(m.survey(c.now)); planned.Cells[0].Settled.Rank() != restored.Rank() {
			t.Fatalf("node %d would settle the cell on %+v", m.Self.ID, planned.Cells[0].Settled)
		}
	}
	nodes[0].Claim(0, restored, 0, split.Progress{})
	c.within(2*outlivedTime, "the restored cell", func(m *member) bool {
		return m.Record(0).Version == 0 && (m.Self.Region != 0 || m.Leader(0) == 1)
	})
}

func TestAGatewaysCopyOfALeadDoesNotHideItsMembers(t *testing.T) {
	for version := range uint64(20) {
		whole := Lead{Serial: 1, Leader: 1, Members: group.Members{Version: version + 1, Voters: []topology.NodeID{1, 2, 3}}}
		copied := whole
		copied.Members.Version = 0
		table := newTable(1)
		for _, l := range []Lead{copied, whole, copied} {
			table.noteLead(l)
		}
		if table.leads[0].Members.Rank() != whole.Members.Rank() {
			t.Fatalf("the table has %+v", table.leads[0])
		}
	}
}

func TestAGatewayNoticesThatAllItsNodesHaveDiedAtOnce(t *testing.T) {
	c := newCrowd(t, 3)
	gateway := c.start(topology.Node{ID: 7}, true)
	stuck := func(want bool) func(*member) bool {
		return func(m *member) bool { return m != gateway || m.Stuck(0) == want }
	}
	c.run(time.Second)
	for _, m := range c.members[:3] {
		m.dead = true
	}
	c.within(1500*time.Millisecond, "the deaths", stuck(true))
	c.members[0].dead, c.members[1].dead = false, false
	c.within(3*time.Second, "the return of two", stuck(false))
	for range 500 {
		if c.run(tick); gateway.Stuck(0) {
			t.Fatal("it takes a cell with two members for stuck")
		}
	}
}
