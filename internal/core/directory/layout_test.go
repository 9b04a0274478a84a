package directory

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// newPortedCrowd's nodes all have cluster ports, and the first leads shard 0.
func newPortedCrowd(t *testing.T) *crowd {
	c := newCrowd(t, 4)
	c.members = nil
	for i := range c.cluster.Nodes {
		n := &c.cluster.Nodes[i]
		n.ClientAddr, n.PeerAddr, n.ClusterAddr = fmt.Sprint("any:", n.ID), fmt.Sprint("peer:", n.ID), fmt.Sprint("cluster:", n.ID)
	}
	for _, n := range c.cluster.Nodes {
		c.start(n, false)
	}
	c.run(time.Second)
	c.lead(1)
	c.run(time.Second)
	return c
}

func (c *crowd) lead(id topology.NodeID) {
	m := c.members[id-1]
	m.Claim(0, m.local().Cells[0].Settled)
}

func (c *crowd) expectShard(leader, primary topology.NodeID, phase topology.Phase) {
	c.t.Helper()
	for _, m := range c.members[:4] {
		got := m.Layout().Shards[0]
		want := topology.ShardLayout{
			Leader: topology.Endpoint{Node: leader, Addr: fmt.Sprint("any:", leader)}, Phase: phase, Turned: got.Turned,
			Primary: topology.Endpoint{Node: primary, Addr: fmt.Sprint("cluster:", primary)},
		}
		if !m.dead && got != want {
			c.t.Errorf("node %d has %+v, want %+v", m.Self.ID, got, want)
		}
	}
}

func TestSlotMapsFollowALeadAfterADelay(t *testing.T) {
	c := newPortedCrowd(t)
	c.expectShard(1, 1, topology.Settled)
	c.lead(2)
	c.run(turnDelay - tick)
	c.expectShard(2, 1, topology.Turning)
	c.run(turnSpread / 2)
	c.expectShard(2, 2, topology.Turning)
	c.run(turnSpread)
	c.expectShard(2, 2, topology.Settled)

	before := c.members[1].Layout()
	if c.run(turnMemory / 2); c.members[1].Layout() != before || before.Shards[0].Turned == 0 {
		t.Errorf("%+v has become %+v", before, c.members[1].Layout())
	}
	if c.run(turnMemory); c.members[1].Layout().Shards[0].Turned != 0 {
		t.Error("the turn is never forgotten")
	}
}

func TestALeadThatComesStraightBackTurnsNobody(t *testing.T) {
	c := newPortedCrowd(t)
	c.lead(2)
	c.run(turnDelay / 2)
	c.lead(1)
	c.run(turnDelay / 2)
	c.expectShard(1, 1, topology.Settled)
}

func TestSlotMapsNameNoNodeThatIsDown(t *testing.T) {
	c := newPortedCrowd(t)
	survivor := topology.NodeID(1 + 2 + 3 + 4)
	for _, id := range c.members[0].local().Cells[0].Wanted {
		survivor -= id
	}
	c.lead(c.members[0].local().Cells[0].Wanted[0])
	for _, id := range c.members[0].local().Cells[0].Wanted {
		c.run(time.Second)
		c.members[id-1].dead = true
	}
	c.run(5 * time.Second)
	c.expectShard(survivor, survivor, topology.Leaderless)
}

func TestSlotMapsNameClusterPortsOnlyIfAllNodesHaveThem(t *testing.T) {
	c := newPortedCrowd(t)
	m := c.members[0]
	for _, version := range []wire.Version{clusterPortsSince - 1, clusterPortsSince} {
		r := foundingRecord(c.cluster, 0)
		r.Version = uint64(version)
		records, err := unpack(new(wire.Format), pack(version, r))
		if err != nil {
			t.Fatal(err)
		}
		m.adopt(records[0])
		m.Format.Raise(version)
		if m.tickLayout(c.now); m.Layout().Direct != (version == clusterPortsSince) {
			t.Errorf("in format %d, Direct is %t", version, m.Layout().Direct)
		}
		if listed := m.local().node(m.Self.ID).Node; listed != m.announcement() {
			t.Errorf("in format %d it would list itself for ever, as it finds %+v", version, listed)
		}
	}
	r := m.local().clone()
	r.Version, r.Nodes[2].ClusterAddr = r.Version+1, ""
	m.adopt(r)
	if m.tickLayout(c.now); m.Layout().Direct {
		t.Error("a node without the port is overlooked")
	}
}
