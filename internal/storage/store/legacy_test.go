package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
)

var legacyShards = []topology.SlotRange{testSlots, otherSlots}

// longToHistory stands for the commands' own rule.
func longToHistory(effects []byte) []byte {
	return Relocate(effects, func(key, value []byte) (Space, []byte) {
		if len(value) >= 256 {
			return History, key
		}
		return Records, key
	}, false)
}

// legacyDisk returns a store as v0.3.0 laid it out, with blob files, and what each shard is to have.
func legacyDisk() (*crashableDisk, []content) {
	disk := &crashableDisk{MemFS: vfs.NewCrashableMem()}
	options := &pebble.Options{FS: disk, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 20, TargetGarbageRatio: 1}
	}
	db := must(pebble.Open(testDir, options))
	check(disk.MkdirAll(testDir+"/witness", folderMode))
	var want []content
	for shard, slots := range legacyShards {
		want = append(want, content{})
		for i := range 40 {
			key, value, space := fmt.Append(nil, "key", i), fmt.Sprint(shard, noise(i*30)), Records
			check(db.Set([]byte(contentKey(slots.First, Records, key)), []byte(value), pebble.NoSync))
			if len(value) >= 256 {
				space = History
			}
			want[shard][contentKey(slots.First, space, key)] = value
		}
		stamp := wire.Version(1).Append(nil, &legacyStamp{slots.End, 7, []byte("meta")})
		check(errors.Join(db.Set(appendKey(nil, slots.First, []byte{0}), stamp, pebble.NoSync), db.Flush()))
		witness := must(disk.Create(fmt.Sprint(testDir, "/witness/", slots.First), vfs.WriteCategoryUnspecified))
		must(witness.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 7), ^uint64(7))))
		check(witness.Sync())
	}
	check(errors.Join(db.Close(), history.SyncDir(disk, testDir+"/witness"), syncParents(disk, testDir+"/witness")))
	return disk, want
}

// converted opens both shards, and says of each whether it is "whole", "lost" or "damaged".
func converted(t *testing.T, fs vfs.FS, want []content) string {
	t.Helper()
	s := must(Open(testDir, Options{FS: fs, Upgrade: longToHistory}))
	defer func() { _ = s.Close() }() // which fails after a bad blob file
	var states []string
	for shard, slots := range legacyShards {
		sh, meta, err := s.Shard(slots)
		check(err)
		switch got, err := dump(sh); {
		case sh.Lost():
			states = append(states, "lost")
		case errors.Is(err, ErrDamaged) && string(meta) == "meta":
			states = append(states, "damaged")
		case err == nil && string(meta) == "meta" && maps.Equal(got, want[shard]):
			states = append(states, "whole")
		default:
			t.Fatalf("shard %d has meta %q and %d keys, %v", shard, meta, len(got), err)
		}
	}
	return strings.Join(states, " ")
}

func convertInSteps(t *testing.T, bytes int64) {
	usual := conversionBytes
	conversionBytes = bytes
	t.Cleanup(func() { conversionBytes = usual })
}

func TestConversionSurvivesALossOfPowerAtAnyPoint(t *testing.T) {
	convertInSteps(t, 16<<10)
	disk, want := legacyDisk()
	crashes := make(chan *vfs.MemFS, 10_000)
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes <- disk.CrashClone(vfs.CrashCloneCfg{})
			crashes <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(crashes)), 0))})
			crashes <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		}
		return nil
	}))
	converted(t, watched, want)
	crashes <- disk.MemFS
	close(crashes)
	for fs := range crashes {
		if got, left := converted(t, fs, want), must(fs.List(testDir)); got != "whole whole" || len(left) != len(legacyShards) {
			t.Fatalf("the shards are %s, and the disk has\n%v", got, fs)
		}
	}
}

func TestInterruptedConversionGoesOnAtTheNextStart(t *testing.T) {
	disk, want := legacyDisk()
	ctx, cancel := context.WithCancel(t.Context())
	s := must(Open(testDir, Options{FS: disk, Upgrade: longToHistory, Opening: ctx}))
	openShard(s, testSlots)
	cancel()
	if _, _, err := s.Shard(otherSlots); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	check(s.Close())
	if got := converted(t, disk, want); got != "whole whole" {
		t.Fatal(got)
	}
}

func TestAConversionThatIsAlwaysInterruptedEnds(t *testing.T) {
	convertInSteps(t, 2<<10)
	disk, want := legacyDisk()
	starts := 0
	for err := context.Canceled; err != nil; starts++ {
		if !errors.Is(err, context.Canceled) || starts > 100 {
			t.Fatalf("start %d: %v", starts, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		steps := 0
		s := must(Open(testDir, Options{FS: disk, Upgrade: longToHistory, Opening: ctx, Converting: func(int64) {
			if steps++; steps == 3 {
				cancel()
			}
		}}))
		_, _, err = s.Shard(testSlots)
		check(s.Close())
		cancel()
	}
	if got := converted(t, disk, want); got != "whole whole" || starts < 3 {
		t.Fatalf("after %d starts the shards are %s", starts, got)
	}
}

// The store's folder may be a mount or a link, and have a file system's own files.
func TestConversionStaysInsideTheStore(t *testing.T) {
	disk, want := legacyDisk()
	check(disk.MkdirAll(testDir+"/lost+found", folderMode))
	confined := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		changes := op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileClose
		if changes && !strings.HasPrefix(op.Path, testDir+"/") && (op.Kind != errorfs.OpMkdirAll || op.Path != testDir) {
			t.Errorf("%+v", op)
		}
		return nil
	}))
	if got, left := converted(t, confined, want), must(disk.List(testDir)); got != "whole whole" || !slices.Contains(left, "lost+found") {
		t.Fatalf("the shards are %s, among %v", got, left)
	}
}

func TestAConversionThatVersion040BeganIsFinished(t *testing.T) {
	disk, want := legacyDisk()
	check(errors.Join(disk.Rename(testDir, testDir+".old"), disk.MkdirAll(testDir+".scratch/00000", folderMode)))
	if got, left := converted(t, disk, want), must(disk.List("node")); got != "whole whole" || len(left) != 1 {
		t.Fatalf("the shards are %s, and the folder has %v", got, left)
	}
}

func TestTheRoomToConvertIsKnownWithoutAChange(t *testing.T) {
	convertInSteps(t, 0)
	disk, want := legacyDisk()
	before, stored := disk.String(), int64(0)
	for _, value := range want[0] {
		stored += int64(len(value))
	}
	if room := RoomToConvert(disk, testDir, legacyShards); room < stored || room > 2*stored || disk.String() != before {
		t.Errorf("a shard of %d bytes needs %d, and the disk has\n%v", stored, room, disk)
	}
	if converted(t, disk, want); RoomToConvert(disk, testDir, legacyShards) != 0 {
		t.Error("a converted store needs room")
	}
}

func TestConversionKeepsWhatIsDamaged(t *testing.T) {
	first := func(disk vfs.FS, pattern string) string { return filesIn(disk, testDir, pattern)[0] }
	for name, c := range map[string]struct {
		spoil func(vfs.FS)
		want  string
	}{
		"a bit of a blob file": {func(disk vfs.FS) { flipBit(disk, filesIn(disk, testDir, "*.blob"), "0"+noise(900)) }, "damaged whole"},
		"a missing blob file":  {func(disk vfs.FS) { check(disk.Remove(first(disk, "*.blob"))) }, "damaged whole"},
		"a missing table":      {func(disk vfs.FS) { check(disk.Remove(first(disk, "*.sst"))) }, "lost whole"},
		"a missing manifest":   {func(disk vfs.FS) { check(disk.Remove(first(disk, "MANIFEST*"))) }, "lost lost"},
	} {
		disk, want := legacyDisk()
		c.spoil(disk)
		for range 2 {
			if got := converted(t, disk, want); got != c.want || len(must(disk.List(testDir+"/"+legacyFolder))) == 0 {
				t.Errorf("%s: the shards are %s, want %s", name, got, c.want)
			}
		}
	}
}
