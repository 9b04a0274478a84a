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
	"github.com/homestead-db/homestead/internal/storage/folder"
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
	if err = errors.Join(err, os.WriteFile(filepath.Join(p.Dir, folder.Identity), []byte(older), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = running.Close() }()
	expect := func(complaint string) {
		t.Helper()
		if err := Check(p); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("the check gave %v, want %q", err, complaint)
		}
		if identity, _ := os.ReadFile(filepath.Join(p.Dir, folder.Identity)); string(identity) != older {
			t.Fatalf("the identity is now %q", identity)
		}
	}
	p.FS = diskWithRoom{vfs.Default, 1 << 30}
	expect("homestead restore-folders --in-place")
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
