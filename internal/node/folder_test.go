package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func smallCluster() *topology.Cluster {
	c := &topology.Cluster{ID: "c", Regions: []string{"west", "east"}, Shards: 4}
	for i, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		c.Nodes = append(c.Nodes, topology.Node{ID: topology.NodeID(i + 1), Name: name, Region: topology.Region(i / 4)})
	}
	return c
}

func TestMistakesInTheClustersFileAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		change          func(*topology.Cluster)
		folder, byPeers bool
	}{
		"the regions' order": {func(c *topology.Cluster) { slices.Reverse(c.Regions) }, true, true},
		"another region":     {func(c *topology.Cluster) { c.Regions[1] = "north" }, true, true},
		"shards":             {func(c *topology.Cluster) { c.Shards++ }, true, true},
		"the node's id":      {func(c *topology.Cluster) { c.Nodes[0].ID = 9 }, true, true},
		"a founder's zone":   {func(c *topology.Cluster) { c.Nodes[7].Zone = "z" }, false, true},
		"an address":         {func(c *topology.Cluster) { c.Nodes[0].PeerAddr = "new:1" }, false, false},
		"a newcomer":         {func(c *topology.Cluster) { c.Newcomers = []topology.Node{{ID: 9}} }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir, right, changed := filepath.Join(t.TempDir(), "new", "folder"), smallCluster(), smallCluster()
			c.change(changed)
			if err := claimFolder(dir, right, right.Nodes[0]); err != nil {
				t.Fatal(err)
			}
			if err := claimFolder(dir, changed, changed.Nodes[0]); (err != nil) != c.folder {
				t.Errorf("opening the folder: %v", err)
			}
			if agree := slices.Equal(settingsOf(right), settingsOf(changed)); agree == c.byPeers {
				t.Errorf("peers agree: %v", agree)
			}
		})
	}
}

func TestAnIdentityOfVersion020IsCompleted(t *testing.T) {
	dir, c := t.TempDir(), smallCluster()
	if err := os.WriteFile(filepath.Join(dir, identityFile), []byte("cluster c with 4 shards, node a\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if claimFolder(dir, c, c.Nodes[1]) == nil {
		t.Error("another node opened it")
	}
	if err := claimFolder(dir, c, c.Nodes[0]); err != nil {
		t.Fatal(err)
	}
	if slices.Reverse(c.Regions); claimFolder(dir, c, c.Nodes[0]) == nil {
		t.Error("it opened with the regions in another order")
	}
}

func claimFolder(dir string, c *topology.Cluster, self topology.Node) error {
	claim, err := checkFolder(dir, c, self)
	if err != nil || claim == nil {
		return err
	}
	return claim()
}
