package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const testDir = "node/store"

var testSlots = topology.SlotRange{First: 10, End: 12}

// putMany applies keys that start with label, and adds them to want.
func putMany(sh *Shard, want content, label string) {
	for i := range 60 {
		slot, key, value := testSlots.First+topology.Slot(i%2), fmt.Append(nil, label, i), strings.Repeat(label, i*20)
		check(sh.Apply(appendPut(nil, slot, Records, key, []byte(value))))
		want[contentKey(slot, Records, key)] = value
	}
}

func compact(s *Store) {
	whole := spanOf(testSlots)
	check(s.base.(*pebbleBase).db.Compact(context.Background(), whole.start, whole.end, false))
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
// Link, and deadlocks with a clone that comes in between.
type crashableDisk struct {
	*vfs.MemFS
	mu sync.Mutex
}

func (d *crashableDisk) Link(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.Link(from, to)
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
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && written.Load() > 0 {
			before, random := written.Load(), rand.New(rand.NewPCG(uint64(len(crashes)), 0))
			crashes <- crash{disk.CrashClone(vfs.CrashCloneCfg{}), before}
			crashes <- crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), before}
		}
		return nil
	}))}))
	sh, want, states := openShard(s, testSlots), content{}, map[string]content{}
	for _, meta := range []string{"1", "2", "3", "4"} {
		if meta == "3" {
			compact(s)
			sh.Erase()
			clear(want)
		}
		putMany(sh, want, meta)
		states[meta] = maps.Clone(want)
		check(sh.Freeze([]byte(meta)).Write())
		written.Add(1)
	}
	check(s.Close())
	close(crashes)
	for c := range crashes {
		meta, got, err := recovered(c.disk)
		if err != nil || meta < fmt.Sprint(c.written) || !maps.Equal(got, states[meta]) {
			t.Fatalf("after %d checkpoints, recovered meta %q with %d keys, %v", c.written, meta, len(got), err)
		}
	}
}

func TestFailedCheckpointLosesNothing(t *testing.T) {
	for kind, failure := range map[errorfs.OpKind]error{
		errorfs.OpCreate: syscall.ENOSPC, errorfs.OpFileWrite: syscall.ENOSPC, errorfs.OpFileSync: syscall.EIO,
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
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && !strings.Contains(op.Path, stagingDir) {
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
		for range 2 * mergeDepth {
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
	failing.Store(true)
	go func() { outcome <- fmt.Sprint("returned: ", openShard(s, testSlots).Freeze(nil).Write()) }()
	if got := <-outcome; !strings.HasPrefix(got, "fatal") || !strings.Contains(got, syscall.EIO.Error()) {
		t.Fatal(got)
	}
}

// filledDisk returns a closed store that has tables and a blob file.
func filledDisk() (*vfs.MemFS, content) {
	disk := vfs.NewCrashableMem()
	s := must(Open(testDir, Options{FS: disk}))
	sh, want := openShard(s, testSlots), content{}
	for _, label := range []string{"a", "b", "c"} {
		if label == "c" {
			check(s.Close())
			moveValuesToBlobFile(disk)
			s = must(Open(testDir, Options{FS: disk}))
			sh = openShard(s, testSlots)
		}
		putMany(sh, want, label)
		check(sh.Freeze([]byte("meta")).Write())
	}
	check(s.Close())
	// The system gets round to writing the witness, which the store never syncs.
	for _, path := range []string{testDir, testDir + "/witness", testDir + "/witness/10"} {
		check(must(disk.Open(path)).Sync())
	}
	return disk, want
}

// moveValuesToBlobFile merges a closed store as v0.3.0 did.
func moveValuesToBlobFile(disk vfs.FS) {
	options := &pebble.Options{FS: disk, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation}
	options.Logger = pebbleLogger{log: slog.New(slog.DiscardHandler)}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 20, TargetGarbageRatio: 1}
	}
	db, whole := must(pebble.Open(testDir, options)), spanOf(testSlots)
	check(errors.Join(db.Compact(context.Background(), whole.start, whole.end, false), db.Close()))
}

// flipBit changes a bit of the first file that has some text, where it has it.
func flipBit(disk vfs.FS, suffix, text string) {
	for _, name := range must(disk.List(testDir)) {
		if strings.HasSuffix(name, suffix) {
			file := must(disk.OpenReadWrite(testDir+"/"+name, vfs.WriteCategoryUnspecified))
			data := must(io.ReadAll(file))
			if at := strings.Index(string(data), text); at >= 0 {
				must(file.WriteAt([]byte{data[at] ^ 1}, int64(at)))
				return
			}
		}
	}
	panic("no file has the text")
}

func TestDamagedShardGoesOnTakingWrites(t *testing.T) {
	for _, suffix := range []string{".sst", ".blob"} {
		disk, want := filledDisk()
		flipBit(disk, suffix, strings.Repeat(map[string]string{".sst": "c", ".blob": "b"}[suffix], 1100))
		s := must(Open(testDir, Options{FS: disk}))
		s.Hurry()
		sh, other := openShard(s, testSlots), openShard(s, topology.SlotRange{First: 100, End: 101})
		for range 3 * mergeDepth { // like a follower, which only its merges make read
			putMany(sh, want, "a")
			check(sh.Freeze([]byte("meta")).Write())
		}
		check(s.Reclaim(t.Context(), func() int64 { return 1 << 30 }))
		if _, err := dump(sh); !errors.Is(err, ErrDamaged) || sh.Damage() == nil || other.Damage() != nil {
			t.Fatalf("%s: read %v, with damage %v, and in the other shard %v", suffix, err, sh.Damage(), other.Damage())
		}

		clear(want)
		putMany(sh.Spare(), want, "d")
		sh = sh.Switch()
		check(errors.Join(sh.Damage(), sh.Freeze([]byte("meta")).Write(), s.Close()))
		if _, got, err := recovered(disk); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%s: after a switch, recovered %d keys, %v", suffix, len(got), err)
		}
	}
}

func TestLostOrTruncatedFileIsDamage(t *testing.T) {
	disk, want := filledDisk()
	for _, name := range must(disk.List(testDir)) {
		for _, truncate := range []bool{false, true} {
			if !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob") && !strings.HasPrefix(name, "MANIFEST") {
				continue
			}
			fs, path := disk.CrashClone(vfs.CrashCloneCfg{}), testDir+"/"+name
			data := must(io.ReadAll(must(fs.Open(path))))
			check(fs.Remove(path))
			if truncate {
				must(must(fs.Create(path, vfs.WriteCategoryUnspecified)).Write(data[:len(data)/2]))
			}
			// The shard has no need of an earlier manifest, or of the table that names the format.
			if meta, got, err := recovered(fs); !errors.Is(err, ErrDamaged) && (err != nil || meta != "meta" || !maps.Equal(got, want)) {
				t.Errorf("%s, truncated %v: %v", name, truncate, err)
			}
		}
	}
}

func TestDamagedManifestDoesNotHideACheckpoint(t *testing.T) {
	disk, _ := filledDisk()
	for _, name := range must(disk.List(testDir)) {
		if strings.HasPrefix(name, "MANIFEST") {
			file := must(disk.OpenReadWrite(testDir+"/"+name, vfs.WriteCategoryUnspecified))
			data := must(io.ReadAll(file))
			must(file.WriteAt([]byte{^data[len(data)-2]}, int64(len(data)-2)))
		}
	}
	if _, got, err := recovered(disk); !errors.Is(err, ErrDamaged) {
		t.Fatalf("recovered %d keys, %v", len(got), err)
	}
}

func TestFlippedBitIsNeverServed(t *testing.T) {
	disk, want := filledDisk()
	random, noticed := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for _, name := range must(disk.List(testDir)) {
		_, kind, _ := strings.Cut(name, ".")
		for trial := 0; trial < 12 && (kind == "sst" || kind == "blob"); trial++ {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			file := must(fs.OpenReadWrite(testDir+"/"+name, vfs.WriteCategoryUnspecified))
			data := must(io.ReadAll(file))
			at := []int{random.IntN(len(data)), len(data) - 1 - random.IntN(min(len(data), 900))}[trial%2]
			must(file.WriteAt([]byte{data[at] ^ 1<<random.IntN(8)}, int64(at)))
			check(file.Close())
			if meta, got, err := recovered(fs); errors.Is(err, ErrDamaged) {
				noticed[kind]++
			} else if err != nil || meta != "meta" || !maps.Equal(got, want) {
				t.Errorf("%s, byte %d of %d: recovered meta %q with %d keys, %v", name, at, len(data), meta, len(got), err)
			}
		}
	}
	if noticed["sst"] == 0 || noticed["blob"] == 0 {
		t.Fatalf("damage was noticed in only %v", noticed)
	}
}

func TestAnotherFormatOrLayoutIsRefused(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(dir, Options{}))
	check(openShard(s, testSlots).Freeze(nil).Write())
	if _, _, err := s.Shard(topology.SlotRange{First: testSlots.First, End: testSlots.End + 1}); err == nil {
		t.Error("a shard opened with another number of slots")
	}
	check(s.base.write(nil, func(b batch) error { return b.Set(formatKey, []byte("2")) }))
	check(s.Close())
	if _, err := Open(dir, Options{}); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("Open returned %v", err)
	}
}
