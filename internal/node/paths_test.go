package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestTheCheckTriesEveryPath(t *testing.T) {
	c := smallCluster()
	c.Nodes[0].PeerAddr = "a.test:1"
	for _, trial := range []struct {
		gateway  bool
		obstacle string // a file where a folder belongs, which stops root too
	}{{false, ""}, {false, "data"}, {false, "data/a/store"}, {false, "data/a/log"}, {false, "home"}, {true, ""}} {
		root := t.TempDir()
		t.Setenv("HOME", filepath.Join(root, "home"))
		t.Setenv("XDG_CACHE_HOME", filepath.Join(root, "home"))
		p, obstacle := &config.Process{Cluster: c}, filepath.Join(root, trial.obstacle)
		if !trial.gateway {
			p.Self, p.Dir = c.Nodes[0], filepath.Join(root, "data", "a")
		}
		if trial.obstacle != "" && (os.MkdirAll(filepath.Dir(obstacle), 0o700) != nil || os.WriteFile(obstacle, nil, 0o600) != nil) {
			t.Fatal("cannot make", obstacle)
		}
		err := CheckPaths(p)
		if left, _ := os.ReadDir(root); trial.obstacle == "" && (err != nil || len(left) > 0) {
			t.Errorf("%+v gave %v, and left %v", trial, err, left)
		} else if trial.obstacle != "" && (err == nil || !strings.Contains(err.Error(), obstacle)) {
			t.Errorf("%+v gave %v", trial, err)
		}
	}
}

func TestTheCheckFindsAFolderBucketWithoutItsMarker(t *testing.T) {
	c, dir := smallCluster(), t.TempDir()
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	b, err := bucket.Open("file://" + dir)
	if err != nil {
		t.Fatal(err)
	}
	p := &config.Process{Cluster: c, Self: c.Nodes[0], Dir: t.TempDir(), HistoryBucket: b, Backup: &backup.Schedule{To: b}}
	for _, key := range []string{"history_bucket", "backup.to"} {
		if err := CheckPaths(p); err == nil || !strings.Contains(err.Error(), key+": "+dir+" has no file homestead-bucket") {
			t.Errorf("for %s, it gives %v", key, err)
		}
	}
	buckettest.FolderAt(t, dir)
	if err := CheckPaths(p); err != nil {
		t.Errorf("with the marker, it gives %v", err)
	}
}
