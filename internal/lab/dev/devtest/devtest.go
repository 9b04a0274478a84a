// Package devtest starts real clusters for tests.
package devtest

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/lab/dev"
)

// sharedCores is the least number of cores on which the clusters of several
// test packages can run at once without starving each other.
const sharedCores = 16

// Start starts a cluster, by default in a temporary folder and on free ports,
// and stops it when the test ends. A failed test then sums up the nodes' logs,
// which "go test -artifacts" keeps in full.
func Start(t testing.TB, o dev.Options) *dev.Cluster {
	t.Helper()
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	var exits strings.Builder
	o.Log = cmp.Or[io.Writer](o.Log, &exits)
	TakeTurn(t)
	cluster, err := dev.Start(t.Context(), o)
	if err != nil {
		t.Fatal("start the cluster:", err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			nodes := cluster.Manifest().Nodes
			t.Logf("the cluster at %s:\n%s", time.Now().Format(time.TimeOnly), postmortem(nodes))
			if err := os.CopyFS(filepath.Join(t.ArtifactDir(), cluster.Manifest().ID), os.DirFS(filepath.Dir(nodes[0].Log))); err != nil {
				t.Log("keep the logs:", err)
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error("stop the cluster:", err)
		}
		if t.Failed() && exits.Len() > 0 {
			t.Logf("its supervisor said:\n%s", &exits)
		}
	})
	return cluster
}

// SkipIfShort leaves a test of real processes out of "go test -short". Binary calls it.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs real processes")
	}
}

// Binary returns $HOMESTEAD_BINARY, or else builds the program, once.
func Binary(t testing.TB) string {
	t.Helper()
	SkipIfShort(t)
	if _, timed := t.(*testing.B); !timed {
		_ = os.Setenv(pool.PoisonVariable, "1") // fails only for a bad name
	}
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
	output, err := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-o", path, "github.com/homestead-db/homestead/cmd/homestead").CombinedOutput()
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
