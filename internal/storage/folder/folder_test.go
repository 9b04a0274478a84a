package folder

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

func smallCluster() *topology.Cluster {
	c := &topology.Cluster{ID: "c", Regions: []string{"west", "east"}, Shards: 4}
	for i, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		c.Nodes = append(c.Nodes, topology.Node{ID: topology.NodeID(i + 1), Name: name, Region: topology.Region(i / 4)})
	}
	return c
}

func claimFolder(dir string, c *topology.Cluster, self topology.Node) error {
	found, err := Check(dir, c, self)
	if err != nil {
		return err
	}
	return cmp.Or(MakeParts(dir), found.Claim())
}

func TestAnIdentityOfVersion020IsCompleted(t *testing.T) {
	dir, c := t.TempDir(), smallCluster()
	if err := os.WriteFile(filepath.Join(dir, Identity), []byte("cluster c with 4 shards, node a\n"), 0o600); err != nil {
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

func TestALaterReleasesFolderIsRefusedButNotBlamed(t *testing.T) {
	dir, c := t.TempDir(), smallCluster()
	path := filepath.Join(dir, Identity)
	if err := claimFolder(dir, c, c.Nodes[0]); err != nil {
		t.Fatal(err)
	}
	identity, err := os.ReadFile(path)
	if err = errors.Join(err, os.WriteFile(path, bytes.Replace(identity, []byte(formatLine(wire.Floor)), []byte(formatLine(wire.Newest+1)), 1), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := claimFolder(dir, c, c.Nodes[0]); err == nil || !strings.HasSuffix(err.Error(), "run the release that wrote it") {
		t.Fatal(err)
	}
}
