package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/redis/go-redis/v9/logging"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/node"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A condition is what is wrong with a node's disk. Tests put it in a file beside
// the node's folder, which the disk consults before it does anything.
type condition string

const (
	sound       condition = ""
	full        condition = "full"
	failingSync condition = "failing-sync"
	frozen      condition = "frozen"
	// These two leave writes alone.
	frozenReads condition = "frozen-reads"
	slowReads   condition = "slow-reads"
	// A volatile disk lives in memory, so that it knows what was synced. Once it is
	// unplugged, that and a random part of the rest go to the node's folder.
	volatile  condition = "volatile"
	unplugged condition = "unplugged"
	// An overdrawn disk always has a little less room than its reserve.
	overdrawn condition = "overdrawn"
	// This one is for the machine's clock, and must hold when its node starts.
	hourAhead condition = "hour-ahead"
)

const holdingFormat = "holding %d bytes"

// holding is the condition of a disk of some size, which the node has to itself.
func holding(bytes int64) condition { return condition(fmt.Sprintf(holdingFormat, bytes)) }

// A part is a kind of file on a node's disk.
type part string

const (
	anyPart   part = ""
	theLog    part = "the log"
	aTable    part = "a table"
	otherPart part = "another file"
)

func partOf(path string) part {
	switch filepath.Ext(path) {
	case ".log", ".spare":
		return theLog
	case ".sst", ".blob":
		return aTable
	}
	return otherPart
}

// in confines a condition to the writes and syncs of one part.
func (c condition) in(p part) condition {
	if p == anyPart {
		return c
	}
	return c + " in " + condition(p)
}

// injection is what a disk says, in its node's log, of a write or sync that it spoilt.
func injection(c condition, p part) string { return fmt.Sprintf("injected %s into %s", c, p) }

// scantMemory makes for frequent checkpoints, and for reads that reach the disk.
const scantMemory = 2 << 20

// TestMain lets the test binary stand in for "homestead node --config FILE".
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) == 4 && os.Args[1] == "node":
		err = runOnBadDisk(os.Args[3])
	case len(os.Args) == 2 && os.Args[1] == "subscribe":
		err = runAudience()
	default:
		logging.Disable() // go-redis would report every node that a test has stopped
		os.Exit(m.Run())
	}
	if err != nil {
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
	w.fault("power-off", w.cluster.Regions...) // for their marks
	w.setDisk("all", sound)
}

// breakDisk puts a disk in a condition, and waits until a write or sync meets it.
func (w world) breakDisk(name string, c condition, confined, met part) {
	w.Helper()
	before := strings.Count(w.logOf(name), injection(c, met))
	w.setDisk(name, c.in(confined))
	w.eventually(name+" to have "+injection(c, met), func() error {
		if strings.Count(w.logOf(name), injection(c, met)) > before {
			return nil
		}
		region := w.cluster.NodesOf(name)[0].Region
		return errors.Join(errors.New("it has not"), // and large values hurry the next table
			w.do(w.othersThan(region)[0], "SET", newKey(region), strings.Repeat("x", scantMemory/64)).Err())
	})
}

// freezeDisk stops a whole disk, with writes to a table and to the log under way.
func (w world) freezeDisk(name string) {
	w.Helper()
	w.breakDisk(name, frozen, aTable, aTable)
	w.breakDisk(name, frozen, anyPart, theLog)
}

type badDisk struct {
	dir, node string

	mu     sync.Mutex
	last   condition
	readAt time.Time
	used   int64
	usedAt time.Time
}

func runOnBadDisk(configPath string) error {
	p, err := config.Load(configPath)
	if err != nil {
		return err
	}
	disk, fs := &badDisk{dir: p.Dir, node: p.Self.Name}, vfs.Default
	if disk.condition() == volatile {
		if fs, err = disk.inMemory(); err != nil {
			return err
		}
	}
	p.FS = sizedFS{opaqueFS{errorfs.Wrap(fs, errorfs.InjectorFunc(disk.before))}, disk}
	if disk.condition() == hourAhead {
		p.ClockError = func() time.Duration { return map[condition]time.Duration{hourAhead: time.Hour}[disk.condition()] }
	}
	if _, sized := disk.room(); !sized {
		p.MemoryBytes = scantMemory
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return node.Run(ctx, p, "test", node.NewLogger(os.Stderr, p.Cluster))
}

// condition is at most a millisecond old. A scan makes so many reads that looking
// before each would take longer than they do.
func (d *badDisk) condition() condition {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.readAt) > time.Millisecond {
		text, err := os.ReadFile(conditionFile(d.dir, d.node))
		if err != nil {
			text, _ = os.ReadFile(conditionFile(d.dir, "all"))
		}
		d.last, d.readAt = condition(text), time.Now()
	}
	return d.last
}

// room returns the use of a disk that has a size, as of the last few milliseconds.
func (d *badDisk) room() (usage vfs.DiskUsage, sized bool) {
	var size int64
	if d.condition() == overdrawn {
		return vfs.DiskUsage{AvailBytes: headroom.CriticalBytes + 16<<20, TotalBytes: 1 << 30}, true
	} else if _, err := fmt.Sscanf(string(d.condition()), holdingFormat, &size); err != nil {
		return usage, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.usedAt) > 10*time.Millisecond {
		d.used, d.usedAt = folderBytes(d.dir), time.Now()
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, size-d.used)), TotalBytes: uint64(max(size, d.used))}, true
}

// folderBytes counts a file once however many names it has, as a disk does.
func folderBytes(dir string) (bytes int64) {
	counted := map[uint64]bool{}
	_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err != nil || info.IsDir() { // files come and go
			return nil
		} else if inode := info.Sys().(*syscall.Stat_t).Ino; !counted[inode] {
			bytes, counted[inode] = bytes+info.Size(), true
		}
		return nil
	})
	return bytes
}

type sizedFS struct {
	vfs.FS
	disk *badDisk
}

func (fs sizedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage, sized := fs.disk.room(); sized {
		return usage, nil
	}
	return fs.FS.GetDiskUsage(path)
}

func (d *badDisk) filled() bool {
	usage, sized := d.room()
	return sized && usage.AvailBytes == 0
}

func (d *badDisk) before(op errorfs.Op) error {
	syncs := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
	reads := op.Kind == errorfs.OpFileReadAt
	if onReactor() {
		panic("the reactor waits for " + op.Path)
	}
	for first := true; ; first = false {
		now := d.condition()
		is := func(c condition) bool { return now == c || now == c.in(partOf(op.Path)) && (writes || syncs) }
		note := func(c condition) {
			if first && (writes || syncs) {
				fmt.Fprintln(os.Stderr, injection(c, partOf(op.Path)))
			}
		}
		switch {
		case (writes || op.Kind == errorfs.OpCreate) && (is(full) || d.filled()):
			note(full)
			return syscall.ENOSPC
		case is(failingSync) && syncs:
			note(failingSync)
			return syscall.EIO
		case is(frozen):
			note(frozen)
		case is(frozenReads) && reads:
		case is(slowReads) && reads:
			time.Sleep(200 * time.Millisecond)
			return nil
		case is(unplugged) && (syncs || op.Kind == errorfs.OpLink): // Pebble's Link can deadlock with a clone
		default:
			return nil
		}
		time.Sleep(time.Millisecond)
	}
}

// onReactor reports whether the caller is one that the node's leases depend on.
func onReactor() bool {
	var callers [64]uintptr
	for frames, more := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])]), true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); strings.Contains(frame.Function, "poll.(*Loop)") || strings.Contains(frame.Function, "host.(*actor).run") {
			return true
		}
	}
	return false
}

// opaqueFS hides the descriptors of files that are written. Given one, package
// directio makes its own system calls, which no condition would reach.
type opaqueFS struct{ vfs.FS }

type opaqueFile struct{ vfs.File }

func (opaqueFile) Fd() uintptr { return vfs.InvalidFd }

func opaque(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return opaqueFile{file}, nil
}

func (fs opaqueFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return opaque(fs.FS.Create(name, category))
}

func (fs opaqueFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return opaque(fs.FS.OpenReadWrite(name, category, options...))
}

func (d *badDisk) inMemory() (vfs.FS, error) {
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
