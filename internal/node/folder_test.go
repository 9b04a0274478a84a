package node

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/storage/marks"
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

func claimFolder(dir string, c *topology.Cluster, self topology.Node) error {
	found, err := folder.Check(dir, c, self)
	if err != nil {
		return err
	}
	return cmp.Or(folder.MakeParts(dir), found.Claim())
}

func TestAStartThatFailsLeavesAnOlderFolderAsItWas(t *testing.T) {
	const older = "cluster c with 4 shards, node a\n"
	dir, c := t.TempDir(), smallCluster()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err = errors.Join(err, os.WriteFile(filepath.Join(dir, folder.Identity), []byte(older), 0o600)); err != nil {
		t.Fatal(err)
	}
	n := &node{config: &config.Process{Cluster: c, Self: c.Nodes[0]}, self: c.Nodes[0]}
	n.config.Dir, n.config.ClientListen = dir, taken.Addr().String()
	err = n.openStore(t.Context())
	left, _ := os.ReadDir(dir)
	if identity, _ := os.ReadFile(filepath.Join(dir, folder.Identity)); err == nil || string(identity) != older || len(left) != 1 {
		t.Errorf("after %v, the identity is %q, among %d files", err, identity, len(left))
	}
	if err := errors.Join(taken.Close(), n.marks.Close(), marks.Forget(dir)); err != nil {
		t.Fatal(err)
	}
}
