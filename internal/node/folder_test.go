package node

import (
	"cmp"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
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

func TestTheWayBackClosesOnlyWithAStartThatCanSucceed(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = taken.Close() }()
	for format, complaint := range map[wire.Version]string{5: "restore-folders --in-place", 6: "listening"} {
		c := smallCluster()
		p := &config.Process{Cluster: c, Self: c.Nodes[0]}
		p.Dir, p.ClientListen = t.TempDir(), taken.Addr().String()
		n := &node{config: p, self: p.Self}
		err := cmp.Or(leaveFolder(p, founding.Inherited, format), n.openStore(t.Context()))
		if left, _ := folder.Check(p.Dir, c, p.Self); err == nil || !strings.Contains(err.Error(), complaint) || left.Format != format {
			t.Errorf("after %v, a folder in format %d is %+v", err, format, left)
		}
		if format == 6 {
			err = errors.Join(n.marks.Close(), marks.Forget(p.Dir), claimFolder(p.Dir, c, p.Self))
			if left, _ := folder.Check(p.Dir, c, p.Self); err != nil || left.Format != wire.Floor {
				t.Errorf("once claimed, it is %+v: %v", left, err)
			}
		}
	}
}
