package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

const (
	testDir    = "node/store"
	testVolume = testDir + "/00010"
)

var testSlots = topology.SlotRange{First: 10, End: 12}

// putMany applies keys that start with label, and adds them to want.
func putMany(sh *Bank, want content, label string) {
	for i := range 60 {
		slot, key, value := testSlots.First+topology.Slot(i%2), fmt.Append(nil, label, i), label+noise(i*20)
		space := []Space{Records, History, History}[i%3]
		check(sh.Apply(appendPut(nil, slot, space, key, []byte(value))))
		want[contentKey(slot, space, key)] = value
	}
}

// deleteSome deletes two in three of the keys that start with label.
func deleteSome(sh *Bank, want content, label string) {
	for i, key := range slices.Sorted(maps.Keys(want)) {
		if name := []byte(key[slotKeyBytes:]); i%3 > 0 && strings.HasPrefix(string(name[1:]), label) {
			check(sh.Apply(appendTransaction(nil, slotOfKey([]byte(key)), func(buf []byte) []byte {
				return appendRecord(buf, opDelete, Space(name[0]), name[1:], nil)
			})))
			delete(want, key)
		}
	}
}

// reclaim collects all garbage, and merges all tables.
func reclaim(s *Store) {
	s.Hurry()
	s.SetThrifty(true)
	check(s.Reclaim(context.Background(), func() int64 { return math.MaxInt64 }))
	s.Scrub()
}

// recovered opens a disk, and returns its meta and content.
func recovered(fs vfs.FS) (meta string, all content, err error) {
	s, err := Open(testDir, Options{FS: fs})
	if err != nil {
		return "", nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	sh, stored, err := s.Shard(testSlots)
	if err != nil {
		return "", nil, err
	}
	if sh.Lost() {
		return "", nil, ErrDamaged
	}
	if all, err = dump(sh); errors.Is(err, ErrDamaged) != (sh.Damage() != nil) {
		panic(fmt.Sprint("a read met ", err, ", and the shard noted ", sh.Damage()))
	}
	return string(stored), all, err
}

// crashableDisk may be cloned at any moment. Pebble's takes a read lock twice in
// Link and Lock, and deadlocks with a clone that comes in between.
type crashableDisk struct {
	*vfs.MemFS
	mu sync.Mutex
}

func (d *crashableDisk) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.Link(from, to)
}

func (d *crashableDisk) Lock(path string) (io.Closer, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.Lock(path)
}

func (d *crashableDisk) CrashClone(cfg vfs.CrashCloneCfg) *vfs.MemFS {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.CrashClone(cfg)
}

func TestPowerLossLeavesAWholeCheckpoint(t *testing.T) {
	type crash struct {
		disk    *vfs.MemFS
		written int32
	}
	var written atomic.Int32
	disk, crashes := &crashableDisk{MemFS: vfs.NewCrashableMem()}, make(chan crash, 10_000)
	s := must(Open(testDir, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			before, random := written.Load(), rand.New(rand.NewPCG(uint64(len(crashes)), 0))
			crashes <- crash{disk.CrashClone(vfs.CrashCloneCfg{}), before}
			crashes <- crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), before}
		}
		return nil
	})), FileBytes: 16 << 10}))
	sh, want, states := openShard(s, testSlots), content{}, map[string]content{}
	for _, meta := range []string{"1", "2", "3", "4", "5"} {
		switch meta {
		case "2", "5":
			deleteSome(sh, want, "")
		case "3":
			reclaim(s)
			sh.Erase()
			clear(want)
		}
		putMany(sh, want, meta)
		states[meta] = maps.Clone(want)
		check(sh.Freeze([]byte(meta)).Write())
		written.Add(1)
	}
	reclaim(s)
	check(s.Close())
	close(crashes)
	for c := range crashes {
		meta, got, err := recovered(c.disk)
		if err != nil || "0"+meta < fmt.Sprintf("0%.0d", c.written) || !maps.Equal(got, states[meta]) {
			t.Fatalf("after %d checkpoints, recovered meta %q with %d keys, %v", c.written, meta, len(got), err)
		}
	}
}

func TestFailedCheckpointLosesNothing(t *testing.T) {
	for kind, failure := range map[errorfs.OpKind]error{
		errorfs.OpCreate: syscall.ENOSPC, errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileWriteAt: syscall.ENOSPC, errorfs.OpFileSync: syscall.EIO,
	} {
		var failing atomic.Bool
		disk := vfs.NewCrashableMem()
		s := must(Open(testDir, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == kind {
				return failure
			}
			return nil
		}))}))
		sh, want := openShard(s, testSlots), content{}
		check(sh.Freeze(nil).Write())
		putMany(sh, want, "a")
		cp := sh.Freeze([]byte("meta"))
		failing.Store(true)
		if err := cp.Write(); !errors.Is(err, failure) {
			t.Fatalf("operation %d: Write returned %v", kind, err)
		}
		failing.Store(false)
		if !maps.Equal(must(dump(sh)), want) {
			t.Fatalf("operation %d: the shard changed", kind)
		}
		check(cp.Write())
		if meta, got, err := recovered(disk.CrashClone(vfs.CrashCloneCfg{})); meta != "meta" || !maps.Equal(got, want) {
			t.Fatalf("operation %d: recovered meta %q with %d keys, %v", kind, meta, len(got), err)
		}
		check(s.Close())
	}
}

func TestFullDiskDuringCompactionIsFatal(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && !strings.Contains(op.Path, lsm.StagedTable) {
			return syscall.ENOSPC
		}
		return nil
	}))
	fatal := make(chan error)
	s := must(Open(testDir, Options{FS: fs, Fatal: func(err error) {
		fatal <- err
		select {}
	}}))
	go func() {
		sh := openShard(s, testSlots)
		s.Hurry()
		for range 2 * lsm.MergeDepth {
			putMany(sh, content{}, "a")
			check(sh.Freeze(nil).Write())
		}
	}()
	if err := <-fatal; !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
}

func TestFailedManifestSyncIsFatal(t *testing.T) {
	var failing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	}))
	outcome := make(chan string)
	s := must(Open(testDir, Options{FS: fs, Fatal: func(err error) {
		outcome <- "fatal: " + err.Error()
		select {}
	}}))
	sh := openShard(s, testSlots)
	check(sh.Freeze(nil).Write())
	failing.Store(true)
	go func() { outcome <- fmt.Sprint("returned: ", sh.Freeze(nil).Write()) }()
	if got := <-outcome; !strings.HasPrefix(got, "fatal") || !strings.Contains(got, syscall.EIO.Error()) {
		t.Fatal(got)
	}
}

func TestAnotherFormatOrLayoutIsRefused(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(dir, Options{}))
	check(errors.Join(openShard(s, testSlots).Freeze(nil).Write(), s.Close()))
	s = must(Open(dir, Options{}))
	if _, _, err := s.Shard(topology.SlotRange{First: testSlots.First, End: testSlots.End + 1}); err == nil {
		t.Error("a shard opened with another number of slots")
	}
	sh := openShard(s, testSlots)
	check(sh.index().Write(nil, func(b lsm.Batch) error { return b.Set(lsm.StampKey(0), (wire.Newest+1).Append(nil, &sh.saved)) }))
	check(s.Close())
	s = must(Open(dir, Options{}))
	if _, _, err := s.Shard(testSlots); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("Shard returned %v", err)
	}
	check(s.Close())
}

func TestFileThatNoCheckpointNamesIsDeletedAtAStart(t *testing.T) {
	disk, want := filledDisk()
	named := filesIn(disk, testVolume, "*.history")
	check(vfs.Copy(disk, named[0], testVolume+"/000999.history"))
	_, got, err := recovered(disk)
	if left := filesIn(disk, testVolume, "*.history"); err != nil || !maps.Equal(got, want) || !slices.Equal(left, named) {
		t.Fatalf("recovered %d keys from %v, %v", len(got), left, err)
	}
}
