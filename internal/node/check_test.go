package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/node/config"
)

type diskWithRoom struct {
	vfs.FS
	free uint64
}

func (d diskWithRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1 << 40}, nil
}

func TestAnUpgradeIsCheckedWhileTheOlderReleaseRuns(t *testing.T) {
	const older = "cluster c with 4 shards, node a\n"
	c := smallCluster()
	p := &config.Process{Cluster: c, Self: c.Nodes[0]}
	p.Dir = t.TempDir()
	running, err := pebble.Open(filepath.Join(p.Dir, storeFolder), &pebble.Options{})
	if err = errors.Join(err, os.WriteFile(filepath.Join(p.Dir, identityFile), []byte(older), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = running.Close() }()
	expect := func(complaint string) {
		t.Helper()
		if err := Check(p); (err == nil) != (complaint == "") || err != nil && !strings.Contains(err.Error(), complaint) {
			t.Errorf("the check gave %v, want %q", err, complaint)
		}
		if identity, _ := os.ReadFile(filepath.Join(p.Dir, identityFile)); string(identity) != older {
			t.Fatalf("the identity is now %q", identity)
		}
	}
	p.FS = diskWithRoom{vfs.Default, 1 << 30}
	expect("")
	p.FS = diskWithRoom{vfs.Default, 1 << 20}
	expect("MiB of free space")
	if os.Getuid() != 0 {
		if err := os.Mkdir(filepath.Join(p.Dir, logFolder), 0o500); err != nil {
			t.Fatal(err)
		}
		expect("must be able to read and write")
	}
	p.Self = c.Nodes[1]
	expect("holds the data of")
	c.Shards = 1 << 30
	expect("ulimit")
}

func TestANodeOfTwoRegionsMustBeAbleToNoteItsFolder(t *testing.T) {
	home, c := t.TempDir(), smallCluster()
	p := &config.Process{Cluster: c, Self: c.Nodes[0]}
	p.Dir, c.Regions = t.TempDir(), []string{"west", "east"}
	check := func() error {
		t.Setenv("HOME", home)
		t.Setenv("XDG_CACHE_HOME", filepath.Join(home, "cache"))
		return Check(p)
	}
	err := check()
	if left, _ := os.ReadDir(home); err != nil || len(left) > 0 {
		t.Errorf("the check gave %v, and left %v", err, left)
	}
	link := filepath.Join(home, "link")
	if err := os.Symlink(p.Dir, link); err != nil {
		t.Fatal(err)
	}
	for _, home = range []string{p.Dir, link} {
		if err := check(); err == nil || !strings.Contains(err.Error(), "would go missing") {
			t.Errorf("with a cache in %s, which is the node's folder, the check gave %v", home, err)
		}
	}
	home = os.DevNull
	if err := check(); err == nil || !strings.Contains(err.Error(), "XDG_CACHE_HOME") || WaitsOut(err) {
		t.Errorf("without a cache the check gave %v", err)
	}
	if c.Regions = append(c.Regions, "eu"); check() != nil {
		t.Errorf("with three regions the check gave %v", check())
	}
}
