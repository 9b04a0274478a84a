// Package devtest starts real clusters for tests.
package devtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/dev"
)

// sharedCores is the least number of cores on which the clusters of several
// test packages can run at once without starving each other.
const sharedCores = 16

// Start starts a cluster, by default in a temporary folder and on free ports,
// and stops it when the test ends. A failed test shows the nodes' last logs.
func Start(t testing.TB, o dev.Options) *dev.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	if o.Log == nil {
		o.Log = t.Output()
	}
	TakeTurn(t)
	cluster, err := dev.Start(t.Context(), o)
	if err != nil {
		t.Fatal("start the cluster:", err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, n := range cluster.Manifest().Nodes {
				t.Logf("%s (%s):\n%s", n.Name, n.State, n.LogTail())
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error("stop the cluster:", err)
		}
	})
	return cluster
}

// Binary returns $HOMESTEAD_BINARY, or else builds the program, once.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("HOMESTEAD_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	// The go command removes the test binary's folder afterwards.
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := self + ".homestead"
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/homestead-db/homestead/cmd/homestead").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build homestead: %w\n%s", err, output)
	}
	return path, nil
})

// turn is this process's hold on the machine. Its tests share it, so that one
// test can start several clusters.
var turn struct {
	sync.Mutex
	holders int
	lock    *os.File
}

// TakeTurn waits, on a small machine, until no other test package runs a
// cluster, and keeps them waiting until the test ends. Start calls it.
func TakeTurn(t testing.TB) {
	t.Helper()
	if runtime.NumCPU() >= sharedCores {
		return
	}
	turn.Lock()
	defer turn.Unlock()
	if turn.holders == 0 {
		path := filepath.Join(os.TempDir(), fmt.Sprintf("homestead-devtest-%d.lock", os.Getuid()))
		lock, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
		if err == nil {
			err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
		}
		if err != nil {
			t.Fatal("wait for other packages' clusters:", err)
		}
		turn.lock = lock
	}
	turn.holders++
	t.Cleanup(func() {
		turn.Lock()
		defer turn.Unlock()
		if turn.holders--; turn.holders == 0 {
			_ = turn.lock.Close()
		}
	})
}
