package wal

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testDir          = "node/log"
	testSegmentBytes = 32 << 10
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

type logged struct {
	record string
	at     Location
}

func open(fs vfs.FS, dir string) (l *Log, replayed []logged) {
	l = must(Open(dir, Options{FS: fs, SegmentBytes: testSegmentBytes}, func(record []byte, at Location) error {
		replayed = append(replayed, logged{string(record), at})
		return nil
	}))
	return l, replayed
}

// appendSome appends records that are empty, small or larger than a segment.
func appendSome(l *Log, random *rand.Rand) (added []logged) {
	for range 1 + random.IntN(4) {
		record := make([]byte, random.IntN([]int{1, 100, 100, 3000, 3000, 9000, 9000, 40_000}[random.IntN(8)]))
		_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(record)
		split := random.IntN(len(record) + 1)
		added = append(added, logged{string(record), l.Append(record[:split], record[split:])})
	}
	return added
}

func writeLog(fs vfs.FS, dir string, syncs int) (all []logged) {
	l, _ := open(fs, dir)
	random := rand.New(rand.NewPCG(1, 1))
	for range syncs {
		all = append(all, appendSome(l, random)...)
		check(l.Sync())
	}
	check(l.Close())
	return all
}

func readFile(fs vfs.FS, path string) []byte {
	file := must(fs.Open(path))
	defer func() { check(file.Close()) }()
	return must(io.ReadAll(file))
}

func rewrite(fs vfs.FS, dir string, segment uint32, change func([]byte) []byte) {
	path := fs.PathJoin(dir, fileName(segment, segmentSuffix))
	data := change(readFile(fs, path))
	file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
	must(file.Write(data))
	check(file.Close())
}

// Power is lost at a random file operation, again and again, while segments
// are being recycled.
func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var all []logged // ever in the log; the first synced of them for certain
		var synced int
		var released uint32
		for life := range 30 {
			var crashed atomic.Pointer[vfs.MemFS]
			var fuse atomic.Int64
			before, tear := disk, vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(seed, 1))}
			l, replayed := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if fuse.Add(-1) == 0 {
					crashed.Store(before.CrashClone(tear))
				}
				return nil
			})), testDir)

			first := 0
			if len(replayed) > 0 {
				first = slices.Index(all, replayed[0])
			}
			end := first + len(replayed)
			if damaged(l) || first < 0 || end < synced || end > len(all) || !slices.Equal(replayed, all[first:end]) ||
				(first > 0 && all[first-1].at.Segment >= released) {
				t.Fatalf("seed %d, life %d: replayed records %d to %d of %d, %d synced; damaged: %v", seed, life, first, end, len(all), synced, damaged(l))
			}
			all, synced = all[:end], end

			for fuse.Store(1 + random.Int64N(80)); crashed.Load() == nil; {
				all = append(all, appendSome(l, random)...)
				check(l.Sync())
				if fuse.Load() > 0 {
					synced = len(all)
					released = max(released, all[max(0, synced-1-random.IntN(30))].at.Segment)
					l.Release(released)
				}
			}
			check(l.Close())
			disk = crashed.Load()
		}
	}
}

func TestRecycledSegmentsDoNotReplayOldRecords(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l, _ := open(fs, testDir)
	var at Location
	for at.Segment < 3 {
		at = l.Append(nil, []byte("old"))
		check(l.Sync())
	}
	l.Release(3)
	check(l.Close())
	for _, spare := range numbered(must(fs.List(testDir)), spareSuffix) {
		if path := testDir + "/" + fileName(spare, spareSuffix); len(readFile(fs, path)) == 0 { // prepared too late for its segment
			check(fs.Remove(path))
		}
	}

	l, want := open(fs, testDir)
	want = append(want, logged{"new", l.Append(nil, []byte("new"))})
	check(l.Sync())
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	check(l.Close())
	if !bytes.Contains(readFile(crashed, testDir+"/"+fileName(4, segmentSuffix)), []byte("old")) {
		t.Fatal("the newest segment is not a recycled one")
	}
	l, got := open(crashed, testDir)
	if !slices.Equal(got, want) || damaged(l) {
		t.Fatalf("replayed %v, want %v; damaged: %v", got, want, damaged(l))
	}
	check(l.Close())
}

func damaged(l *Log) bool { return l.Damage() != Location{} }

// expectDamage checks that the log has lost only the records that it must, that it reports
// damage no earlier than those, and that it goes on.
func expectDamage(t *testing.T, fs vfs.FS, dir string, all []logged, gone func(Location) bool) {
	t.Helper()
	want := slices.DeleteFunc(slices.Clone(all), func(r logged) bool { return gone(r.at) })
	l, got := open(fs, dir)
	if !slices.Equal(got, want) || !damaged(l) {
		t.Fatalf("replayed %d records, want %d; damage: %v", len(got), len(want), l.Damage())
	}
	for _, r := range got {
		if record, err := l.Read(r.at); err != nil || string(record) != r.record {
			t.Fatalf("Read(%v) returned %d bytes, %v", r.at, len(record), err)
		}
		if !r.at.Before(l.Damage()) && slices.ContainsFunc(all, func(lost logged) bool { return gone(lost.at) && r.at.Before(lost.at) }) {
			t.Fatalf("the last damage is said to be at %v, and a record after %v is lost", l.Damage(), r.at)
		}
	}
	after := logged{"after", l.Append(nil, []byte("after"))}
	check(l.Close())
	if l, got = open(fs, dir); !slices.Equal(got, append(want, after)) || !l.Damage().Before(after.at) {
		t.Fatalf("at the next start, replayed %d records, want %d; damage: %v", len(got), len(want)+1, l.Damage())
	}
	l.Release(after.at.Segment)
	check(l.Close())
	if l, got = open(fs, dir); !slices.Equal(got, []logged{after}) || damaged(l) {
		t.Fatalf("after a release, replayed %d records; damage: %v", len(got), l.Damage())
	}
	check(l.Close())
}

func TestFlippedBitCostsOneRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for i := range 2 * len(writeLog(vfs.NewMem(), testDir, 20)) {
		fs := vfs.NewMem()
		all := writeLog(fs, testDir, 20)
		at := all[i/2].at
		l, _ := open(fs, testDir)
		rewrite(fs, testDir, at.Segment, func(data []byte) []byte {
			data[at.Offset+random.Uint32N(frameHeaderBytes+at.Length*uint32(i%2))] ^= 1 << random.IntN(8)
			return data
		})
		if _, err := l.Read(at); !errors.Is(err, ErrDamaged) {
			t.Fatalf("Read of a damaged record: %v", err)
		}
		check(l.Close())
		expectDamage(t, fs, testDir, all, func(r Location) bool { return r == at })
	}
}

func TestFlippedBitInAHeaderCostsNothing(t *testing.T) {
	all := writeLog(vfs.NewMem(), testDir, 20)
	for segment := range all[len(all)-1].at.Segment {
		for _, offset := range []int{0, 8, 12, 16, 20, 2000, headerSumOffset, blockBytes, blockBytes + 4, blockBytes + 8, blockBytes + 12} {
			fs := vfs.NewMem()
			writeLog(fs, testDir, 20)
			rewrite(fs, testDir, segment+1, func(b []byte) []byte { b[offset] ^= 4; return b })
			expectDamage(t, fs, testDir, all, func(Location) bool { return false })
		}
	}
}

func TestDamagedFileCostsOnlyWhatIsGone(t *testing.T) {
	all := writeLog(vfs.NewMem(), testDir, 20)
	for _, segment := range []uint32{3, all[len(all)-1].at.Segment} {
		for name, harm := range map[string]struct {
			change    func([]byte) []byte
			from, end uint32
		}{
			"missing":     {nil, 0, maxSegmentBytes},
			"empty":       {func([]byte) []byte { return nil }, 0, maxSegmentBytes},
			"a bad block": {func(b []byte) []byte { clear(b[blockBytes : 2*blockBytes]); return b }, blockBytes, 2 * blockBytes},
			"no header":   {func(b []byte) []byte { clear(b[:blockBytes]); return b }, 0, blockBytes},
		} {
			t.Run(name, func(t *testing.T) {
				dir := t.TempDir()
				writeLog(vfs.Default, dir, 20)
				if harm.change == nil {
					check(vfs.Default.Remove(dir + "/" + fileName(segment, segmentSuffix)))
				} else {
					rewrite(vfs.Default, dir, segment, harm.change)
				}
				expectDamage(t, vfs.Default, dir, all, func(at Location) bool {
					return at.Segment == segment && at.Offset < harm.end && at.Offset+frameHeaderBytes+at.Length > harm.from
				})
			})
		}
	}
}

func TestSegmentThatIsCutShortIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	all := writeLog(fs, testDir, 20)
	rewrite(fs, testDir, 3, func(b []byte) []byte { return b[:blockBytes+19] })
	expectDamage(t, fs, testDir, all, func(at Location) bool { return at.Segment == 3 })
}

func TestAnotherFormatIsRefusedAndKept(t *testing.T) {
	fs := vfs.NewMem()
	writeLog(fs, testDir, 20)
	rewrite(fs, testDir, 2, func(b []byte) []byte {
		b[len(magic)]++
		order.PutUint32(b[headerSumOffset:], crc32.Checksum(b[:headerSumOffset], castagnoli))
		return b
	})
	before := fs.String()
	if _, err := Open(testDir, Options{FS: fs}, nil); err == nil || errors.Is(err, ErrDamaged) || fs.String() != before {
		t.Fatalf("Open returned %v, and left\n%s", err, fs)
	}
}

func TestFailuresAreSticky(t *testing.T) {
	for kind, failure := range map[errorfs.OpKind]error{
		errorfs.OpFileWriteAt: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO, errorfs.OpRename: syscall.EIO,
	} {
		disk, failing := vfs.NewCrashableMem(), new(atomic.Bool)
		l, _ := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == kind {
				return failure
			}
			return nil
		})), testDir)
		want := []logged{{"safe", l.Append(nil, []byte("safe"))}}
		check(l.Sync())
		for _, now := range []bool{true, false} {
			failing.Store(now)
			l.Append(nil, make([]byte, testSegmentBytes))
			if err := l.Sync(); !errors.Is(err, failure) {
				t.Fatalf("operation %d, failing %v: Sync returned %v", kind, now, err)
			}
		}
		if err := l.Close(); !errors.Is(err, failure) {
			t.Fatalf("operation %d: Close returned %v", kind, err)
		}
		l, got := open(disk.CrashClone(vfs.CrashCloneCfg{}), testDir)
		if !slices.Equal(got, want) || damaged(l) {
			t.Fatalf("operation %d: replayed %d records; damaged: %v", kind, len(got), damaged(l))
		}
		check(l.Close())
	}
}

func TestOversizedRecordFailsTheLog(t *testing.T) {
	l, _ := open(vfs.NewMem(), testDir)
	l.Append([]byte{1}, make([]byte, MaxRecordBytes))
	if l.Close() == nil {
		t.Fatal("the record was accepted")
	}
}

func TestAppendSyncAndReadRunTogether(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(vfs.Default, dir)
	appended := make(chan logged, 4)
	var all []logged
	var syncer sync.WaitGroup
	syncer.Go(func() {
		for r := range appended {
			check(l.Sync())
			if got, err := l.Read(r.at); err != nil || string(got) != r.record {
				t.Errorf("Read(%v) returned %d bytes, %v", r.at, len(got), err)
			}
			l.Release(r.at.Segment - 1)
			all = append(all, r)
		}
	})
	random := rand.New(rand.NewPCG(3, 3))
	for range 100 {
		for _, r := range appendSome(l, random) {
			appended <- r
		}
	}
	close(appended)
	syncer.Wait()
	if _, err := l.Read(all[0].at); !errors.Is(err, ErrReleased) {
		t.Errorf("Read of a released record: %v", err)
	}
	check(l.Close())
	l, got := open(vfs.Default, dir)
	kept := all[len(all)-1].at.Segment - 1
	if want := slices.DeleteFunc(all, func(r logged) bool { return r.at.Segment < kept }); !slices.Equal(got, want) {
		t.Errorf("replayed %d records, want %d", len(got), len(want))
	}
	check(l.Close())
}

// Whatever overwrites part of a segment, Open replays only what was appended, in order.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint16(blockBytes+4), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(uint8(1), uint16(blockBytes+batchHeaderBytes), make([]byte, 600))
	f.Fuzz(func(t *testing.T, record uint8, offset uint16, junk []byte) {
		fs := vfs.NewMem()
		all := writeLog(fs, testDir, 8)
		rewrite(fs, testDir, all[int(record)%len(all)].at.Segment, func(data []byte) []byte {
			copy(data[int(offset)%len(data):], junk)
			return data
		})
		l, got := open(fs, testDir)
		if kept := slices.DeleteFunc(all, func(r logged) bool { return !slices.Contains(got, r) }); !slices.Equal(got, kept) {
			t.Fatalf("replayed %d records, of which %d are the log's", len(got), len(kept))
		}
		check(l.Close())
	})
}
