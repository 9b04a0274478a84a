package directory

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestANodeOfABackupMustBeListed(t *testing.T) {
	c := newCrowd(t, 3)
	for i := range c.cluster.Nodes {
		c.cluster.Nodes[i].PeerAddr = "spare:1"
	}
	record := *foundingRecord(c.cluster, 0)
	record.Nodes = append(record.Nodes, Node{Node: topology.Node{ID: 8, Name: "added"}, Active: true}, Node{Node: topology.Node{ID: 9, Name: "drained"}})
	record.Nodes[1].Active = false // but it still has replicas
	c.cluster.Nodes[1].PeerAddr = ""
	if names, err := Unlisted(pack(wire.Newest, &record), c.cluster); err != nil || !slices.Equal(names, []string{"2", "added"}) {
		t.Errorf("it misses %q: %v", names, err)
	}
}

// The records of a copy have the original's address for a node that the copy's file leaves out.
func TestClientsAreNotSentToAnUnlistedNodeThatNobodyHasHeard(t *testing.T) {
	c := newCrowd(t, 3)
	for i := range c.cluster.Nodes {
		c.cluster.Nodes[i].PeerAddr, c.cluster.Nodes[i].ClientAddr = "original:1", "original:2"
	}
	config := c.members[2].Config
	config.Saved = pack(wire.Newest, foundingRecord(c.cluster, 0))
	for i := range c.cluster.Nodes {
		c.cluster.Nodes[i].PeerAddr, c.cluster.Nodes[i].ClientAddr = "spare:1", "spare:2"
	}
	c.cluster.Nodes[0].PeerAddr, c.cluster.Nodes[0].ClientAddr = "", ""
	for shard, s := range New(config).Layout().Shards {
		if s.Leader.Addr != "spare:2" || s.Primary.Node != s.Leader.Node {
			t.Errorf("shard %d has %+v", shard, s)
		}
	}
}
