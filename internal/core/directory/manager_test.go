package directory

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/split"
)

func TestAnotherLeaderPlansWhileTheRecordsCellLacksAQuorum(t *testing.T) {
	for dead, want := range []int{1: 0, 2: 1} {
		c := newCrowd(t, 6)
		first, watcher := c.cluster.ShardOf(recordSlot), c.members[5]
		for _, id := range watcher.Plan(first).Settled.Voters[:dead] {
			c.members[id-1].dead = true
		}
		c.run(3 * time.Second)
		planners := 0
		for shard := range topology.Shard(c.cluster.Shards) {
			watcher.manager.appointed = false
			if p := &watcher.local().Cells[shard]; shard != first && !p.stuck(watcher.Down) {
				if watcher.Claim(shard, p.Settled, 0, split.Progress{}); watcher.manager.appointed {
					planners++
				}
			}
		}
		if planners != want {
			t.Errorf("with %d of its members dead, the leaders of %d other cells plan", dead, planners)
		}
	}
}

func TestARestartOnANewFileKeepsTheOldAddresses(t *testing.T) {
	c := newCrowd(t, 3)
	c.cluster.Nodes[1].PeerAddr = "old:1"
	config := c.members[0].Config
	config.Save = func(saved []byte) { config.Saved = saved }
	New(config).Tick()
	c.cluster.Nodes[1].PeerAddr = "new:1"
	d := New(config)
	if listed, _ := d.Lookup(2); listed.PeerAddr != "new:1" || d.Announced(2) != "old:1" {
		t.Errorf("it has %q and %q", listed.PeerAddr, d.Announced(2))
	}
}

// Until then it would hold up every order that needs all nodes.
func TestAStoppedStandbyIsSoonUnlisted(t *testing.T) {
	c := newCrowd(t, 3)
	manager, standby := c.members[0], c.start(topology.Node{ID: 7, Name: "7"}, false)
	manager.LostAfter = time.Minute
	next := manager.local().clone()
	next.Version++
	if err := next.register(standby.Self, wire.Newest); err != nil {
		t.Fatal(err)
	}
	manager.adopt(next)
	standby.dead, c.members[2].dead = true, true
	for range 6 * time.Second / tick {
		manager.Claim(c.cluster.ShardOf(recordSlot), next.Cells[0].Settled, 0, split.Progress{})
		manager.amendments = nil // there is no store to answer them
		c.run(tick)
	}
	seen, next := manager.survey(c.now), next.clone()
	if next.replan(seen); next.node(7) != nil || seen.lost[3] {
		t.Errorf("it lists %v, and has lost %v", next.Nodes, seen.lost)
	}
}
