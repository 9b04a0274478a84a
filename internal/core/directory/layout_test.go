package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/split"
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
	m.Claim(0, m.local().Cells[0].Settled, 0, split.Progress{})
}

func (c *crowd) expectShard(leader, primary topology.NodeID, phase topology.Phase) {
	c.t.Helper()
	for _, m := range c.members[:4] {
		got := m.Layout().Shards[0]
		want := topology.ShardLayout{
			Leader: topology.Endpoint{Node: leader, Addr: fmt.Sprint("any:", leader)}, Phase: phase, Turned: got.Turned, Gained: got.Gained,
			Primary: topology.Endpoint{Node: primary, Addr: fmt.Sprint("cluster:", primary)},
		}
		if !m.dead && !got.Equal(want) {
			c.t.Errorf("node %d has %+v, want %+v", m.Self.ID, got, want)
		}
	}
}

// someClients watch the slots that are true.
type someClients struct {
	watched  map[topology.Slot]bool
	drains   int
	advanced []topology.Redirect
	noted    []topology.Redirect
}

func (s *someClients) WithWatches(f func(func(topology.Slot) bool)) {
	f(func(slot topology.Slot) bool { return s.watched[slot] })
}

func (s *someClients) HasWatchers() bool { return s.watched != nil }

func (s *someClients) Advance(r topology.Redirect) { s.advanced = append(s.advanced, r) }

func (s *someClients) Note(r topology.Redirect) { s.noted = append(s.noted, r) }

func (s *someClients) Drain() topology.Drained {
	s.drains++
	return topology.Drained{Redirects: s.advanced, Redirecting: true}
}

func (c *crowd) serve(id topology.NodeID, watched topology.Slot) *someClients {
	clients := &someClients{watched: map[topology.Slot]bool{watched: true}}
	c.members[id-1].Serve(clients)
	return clients
}

// keepSlotAt runs for a while, in which every map must name one node for a slot of shard 0.
func (c *crowd) keepSlotAt(slot topology.Slot, id topology.NodeID, span time.Duration) {
	c.t.Helper()
	for end := c.now + span; c.now < end; c.run(tick) {
		for _, m := range c.members[:4] {
			if got := m.Layout().Shards[0].PrimaryOf(slot).Node; !m.dead && got != id {
				c.t.Fatalf("node %d names node %d for slot %d, want %d", m.Self.ID, got, slot, id)
			}
		}
	}
}

func TestSlotMapsFollowALead(t *testing.T) {
	c := newPortedCrowd(t)
	c.expectShard(1, 1, topology.Settled)
	before := c.members[1].Layout().Shards[0].Turned
	c.lead(2)
	c.run(TurnTime)
	c.expectShard(2, 2, topology.Turning)
	c.run(TurnTime)
	c.expectShard(2, 2, topology.Settled)
	if c.run(2 * time.Minute); c.members[1].Layout().Shards[0].Turned <= before {
		t.Error("the turn is forgotten, though clients may have yet to follow it")
	}
}

func TestAWatchedSlotStaysWhereItIsHoweverLeadsMove(t *testing.T) {
	c := newPortedCrowd(t)
	clients := c.serve(1, 7)
	for _, leader := range []topology.NodeID{2, 3, 1, 4} {
		c.lead(leader)
		c.keepSlotAt(7, 1, 20*time.Second)
		c.keepSlotAt(8, leader, tick)
	}
	before := c.members[3].Layout().Shards[0].Turned
	clear(clients.watched)
	c.run(time.Second)
	if c.expectShard(4, 4, topology.Settled); c.members[3].Layout().Shards[0].Turned <= before {
		t.Error("the slot's turn is not noted")
	}
}

func TestANodeThatHasBeenDownKeepsNoSlot(t *testing.T) {
	c := newPortedCrowd(t)
	c.serve(1, 7)
	c.lead(2)
	c.run(time.Second)
	c.members[0].dead = true
	c.run(2 * time.Second)
	c.keepSlotAt(7, 2, tick)
	c.members[0].dead = false
	c.run(2 * time.Second)
	c.keepSlotAt(7, 2, time.Second)
}

func TestABarrierWaitsForEveryNodeThatIsUp(t *testing.T) {
	c := newPortedCrowd(t)
	former, other := c.serve(1, 7), c.serve(3, 7)
	var answers []bool
	request := topology.Redirect{ID: 9, Slot: 7, Digest: 5, State: topology.Arrived, Holding: true}
	ask := func() {
		c.members[1].AwaitDrains([]topology.Redirect{request}, func(d topology.Drained) {
			answers = append(answers, d.Redirecting && len(d.Redirects) >= 2 && d.Redirects[0] == request)
		})
	}
	c.lead(2)
	ask() // before it has heard that it is the primary
	c.run(time.Second)
	ask()
	if c.run(3 * tick); !slices.Equal(answers, []bool{true, true}) || former.drains != 2 || other.drains != 2 {
		t.Fatalf("answers %v, after %d and %d drains", answers, former.drains, other.drains)
	}
	c.members[0].dead = true
	ask()
	if c.run(pingInterval); len(answers) != 2 {
		t.Fatal("it did not wait")
	}
	if c.run(2 * time.Second); len(answers) != 3 {
		t.Fatal("it waits for a node that is down")
	}
}

func TestANoticeOfARedirectStartsNoDrain(t *testing.T) {
	c := newPortedCrowd(t)
	target, other := c.serve(2, 7), c.serve(3, 7)
	redirect, ended := topology.Redirect{ID: 9, Slot: 7, Digest: 5}, 0
	for _, to := range []topology.NodeID{2, 0} {
		c.members[0].Notify(to, redirect, func() { ended++ })
	}
	if ended > 0 {
		t.Fatal("it did not wait")
	}
	c.run(3 * tick)
	if ended != 2 || len(target.noted) != 2 || !slices.Equal(other.noted, []topology.Redirect{redirect}) || target.drains+len(target.advanced) > 0 {
		t.Errorf("%d have ended, and left %+v and %+v", ended, target, other)
	}
}

func TestAShardIsOrphanedOnlyIfANodeWithWatchersFails(t *testing.T) {
	for _, watchers := range []bool{false, true} {
		c := newPortedCrowd(t)
		expect := func(when string, want bool) {
			t.Helper()
			for _, m := range c.members[2:4] {
				if got := m.Layout().Shards[0].Orphaned != 0; got != want {
					t.Errorf("with watchers %t, %s: node %d has orphaned %t", watchers, when, m.Self.ID, got)
				}
			}
		}
		if c.serve(1, topology.Slots-1); watchers {
			c.serve(2, 7)
		}
		c.lead(2)
		c.run(time.Second)
		c.members[0].dead = true
		c.run(2 * time.Second)
		expect("after a handover and a stop", false)
		c.members[1].dead = true
		c.run(orphanTime)
		expect("after a failure", watchers)
		c.run(5 * time.Second)
		expect("long after it", false)
	}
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
	m := c.start(c.cluster.Nodes[0], false)
	for _, version := range []wire.Version{clusterPortsSince - 1, clusterPortsSince} {
		r := foundingRecord(c.cluster, 0)
		r.Version = uint64(version)
		records, err := unpack(new(wire.Format), pack(version, r))
		if err != nil {
			t.Fatal(err)
		}
		m.adopt(records[0])
		if m.tickLayout(c.now); m.Layout().Direct != (version == clusterPortsSince) {
			t.Errorf("in format %d, Direct is %t", version, m.Layout().Direct)
		}
	}
	r := m.local().clone()
	r.Version, r.Nodes[2].ClusterAddr = r.Version+1, ""
	m.adopt(r)
	if m.tickLayout(c.now); m.Layout().Direct {
		t.Error("a node without the port is overlooked")
	}
}

func TestANodeThatIsDownStaysListedForAWhile(t *testing.T) {
	c := newPortedCrowd(t)
	expect := func(nodes int) {
		t.Helper()
		if running := c.members[0].Layout().Running; len(running) != nodes {
			t.Fatalf("%v are listed", running)
		}
	}
	c.members[3].dead = true
	c.run(orphanTime / 2)
	expect(4)
	c.run(orphanTime)
	expect(3)
}

func TestALayoutHasEachNodesPortForEveryKey(t *testing.T) {
	c := newPortedCrowd(t)
	ports := c.members[0].Layout().AnyKeyPorts
	for _, m := range c.members[:4] { // those of its region
		if port := (topology.Endpoint{Node: m.Self.ID, Addr: m.Self.ClientAddr}); port.Addr == "" || !slices.Contains(ports, port) {
			t.Errorf("%v lacks %v", ports, port)
		}
	}
}

func TestANodeIsDrainedOnlyOnceNoMapCanNameIt(t *testing.T) {
	c := newPortedCrowd(t)
	m := c.members[0]
	drainedAfter := func(change func(*Record)) bool {
		record := m.local().clone()
		change(record)
		m.records[m.Self.Region] = record
		m.tickLayout(c.now)
		return m.Layout().Drained
	}
	if drainedAfter(func(r *Record) { r.node(1).Active = false }) {
		t.Error("it still has replicas, and so may lead")
	}
	if !drainedAfter(func(r *Record) {
		elsewhere := r.Cells[slices.IndexFunc(r.Cells, func(p Placement) bool { return !slices.Contains(p.Holders(), 1) })]
		r.Cells = slices.Repeat([]Placement{elsewhere}, len(r.Cells))
	}) {
		t.Error("it has given up all its replicas")
	}
	if drainedAfter(func(r *Record) { r.node(1).Active = true }) {
		t.Error("it has been added again")
	}
}
