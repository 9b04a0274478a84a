package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/redis/go-redis/v9/logging"

	"github.com/homestead-db/homestead/internal/atomicfile"
	"github.com/homestead-db/homestead/internal/config"
	"github.com/homestead-db/homestead/internal/dev"
	"github.com/homestead-db/homestead/internal/node"
)

// A condition is what is wrong with a node's disk. Tests put it in a file beside
// the node's folder, which the disk consults before it does anything.
type condition string

const (
	sound       condition = ""
	full        condition = "full"
	failingSync condition = "failing-sync"
	frozen      condition = "frozen"
	// A volatile disk lives in memory, so that it knows what was synced. Once it is
	// unplugged, that and a random part of the rest go to the node's folder.
	volatile  condition = "volatile"
	unplugged condition = "unplugged"
)

// scantMemory makes for frequent checkpoints, and for reads that reach the disk.
const scantMemory = 2 << 20

// TestMain lets the test binary stand in for "homestead node --config FILE".
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "node" {
		logging.Disable() // go-redis would report every node that a test has stopped
		os.Exit(m.Run())
	}
	if err := runOnBadDisk(os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// startOnBadDisks starts a cluster whose nodes' disks can be put in a condition.
func startOnBadDisks(t *testing.T, first condition, o dev.Options) world {
	var err error
	o.Dir = t.TempDir()
	if o.Binary, err = os.Executable(); err == nil {
		err = os.WriteFile(filepath.Join(o.Dir, "all.disk"), []byte(first), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return startWith(t, o)
}

// conditionFile is for one node's disk, or for "all".
func conditionFile(nodeDir, name string) string {
	return filepath.Join(nodeDir, "..", "..", name+".disk")
}

func (w world) setDisk(name string, c condition) {
	w.Helper()
	w.must(atomicfile.Write(conditionFile(w.cluster.Nodes[0].Dir, name), []byte(c), 0o600))
}

// cutPower stops every node of a cluster on volatile disks.
func (w world) cutPower() {
	w.Helper()
	w.setDisk("all", unplugged)
	for _, n := range w.cluster.Nodes {
		w.awaitExit(n.Name)
	}
	w.setDisk("all", sound)
}

type badDisk struct{ dir, node string }

func runOnBadDisk(configPath string) error {
	p, err := config.Load(configPath)
	if err != nil {
		return err
	}
	disk, fs := badDisk{p.Dir, p.Self.Name}, vfs.Default
	if disk.condition() == volatile {
		if fs, err = disk.inMemory(); err != nil {
			return err
		}
	}
	p.FS, p.MemoryBytes = errorfs.Wrap(fs, errorfs.InjectorFunc(disk.before)), scantMemory
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return node.Run(ctx, p, "test", node.NewLogger(os.Stderr, p.Cluster))
}

func (d badDisk) condition() condition {
	text, err := os.ReadFile(conditionFile(d.dir, d.node))
	if err != nil {
		text, _ = os.ReadFile(conditionFile(d.dir, "all"))
	}
	return condition(text)
}

func (d badDisk) before(op errorfs.Op) error {
	syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	grows := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
	for ; ; time.Sleep(time.Millisecond) {
		switch c := d.condition(); {
		case c == full && grows:
			return syscall.ENOSPC
		case c == failingSync && syncs:
			return syscall.EIO
		case c == frozen, c == unplugged && (syncs || op.Kind == errorfs.OpLink): // Pebble's Link can deadlock with a clone
		default:
			return nil
		}
	}
}

func (d badDisk) inMemory() (vfs.FS, error) {
	memory := vfs.NewCrashableMem()
	err := memory.MkdirAll(d.dir, 0o700)
	for dir := d.dir; err == nil && dir != "/"; dir = filepath.Dir(dir) {
		var parent vfs.File
		if parent, err = memory.OpenDir(filepath.Dir(dir)); err == nil {
			err = errors.Join(parent.Sync(), parent.Close())
		}
	}
	go func() {
		for d.condition() != unplugged {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(200 * time.Millisecond) // syncs that had begun end, and unsynced writes pile up
		random := rand.New(rand.NewPCG(uint64(d.node[len(d.node)-1]), 0))
		left := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25, RNG: random})
		if _, err := vfs.Clone(left, vfs.Default, d.dir, d.dir); err != nil {
			panic(err)
		}
		os.Exit(1)
	}()
	return memory, err
}
