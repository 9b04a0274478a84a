package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/lab/blockdev"
)

// syncAsANode begins a sync, and sleeps until it has ended.
func syncAsANode(l *Log) error {
	fd, _ := l.Signal()
	ended, err := l.BeginSync(nil)
	for ; !ended; ended, err = l.EndSync() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
		_, _ = unix.Read(fd, make([]byte, 8))
	}
	return err
}

func expectWhole(t *testing.T, dir string, all []logged) {
	t.Helper()
	l, got := open(vfs.Default, dir)
	if !slices.Equal(got, all) || damaged(l) {
		t.Fatalf("replayed %d records of %d; damage: %v", len(got), len(all), l.Damage())
	}
	check(l.Close())
}

func TestSyncsThatAreOnlyBegunAreAsGoodAsAny(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(vfs.Default, dir)
	var all []logged
	random := rand.New(rand.NewPCG(4, 4))
	for range 100 {
		all = append(all, appendSome(l, random)...)
		last := all[len(all)-1]
		ended, err := l.BeginSync(nil)
		all = append(all, logged{"meanwhile", l.Append(nil, []byte("meanwhile"))})
		for ; !ended; ended, err = l.EndSync() {
			runtime.Gosched()
		}
		if errors.Is(err, ErrMustWait) {
			err = l.Sync()
		}
		check(err)
		if got, err := l.Read(last.at); err != nil || string(got) != last.record {
			t.Fatalf("Read(%v) returned %d bytes, %v", last.at, len(got), err)
		}
	}
	all = append(all, logged{"last", l.Append(nil, []byte("last"))})
	_, _ = l.BeginSync(nil)
	check(l.Close())
	expectWhole(t, dir, all)
}

func TestNoSyncWaitsForANewSegment(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(vfs.Default, dir)
	all := []logged{fillOverHalf(l, "first")}
	for _, size := range []int{testSegmentBytes / 2, testSegmentBytes / 2, 2 << 20} {
		awaitReady(l)
		for _, record := range []string{"in the last segment", string(make([]byte, size))} {
			all = append(all, logged{record, l.Append(nil, []byte(record))})
		}
		if err := syncAsANode(l); err != nil {
			t.Fatalf("with a record of %d bytes: %v", size, err)
		}
		killed := t.TempDir()
		for segment := range all[len(all)-1].at.Segment {
			name := "/" + fileName(segment+1, segmentSuffix)
			check(os.WriteFile(killed+name, readFile(vfs.Default, dir+name), 0o600))
		}
		expectWhole(t, killed, all)
	}
	if ended, err := l.BeginSync(nil); !ended || err != nil {
		t.Errorf("a sync of nothing has ended: %v (%v)", ended, err)
	}
	check(l.Close())
}

// A misled file has another's descriptor. A sync that is begun goes by that, where errorfs cannot reach it.
type misled struct {
	vfs.File
	other *os.File
}

func (f misled) Fd() uintptr { return f.other.Fd() }

func TestSyncFinishesASegmentThatFoundNoRoom(t *testing.T) {
	dir, full := t.TempDir(), must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer func() { check(full.Close()) }()
	l, _ := open(vfs.Default, dir)
	all := []logged{fillOverHalf(l, "first")}
	ready := awaitReady(l)
	ready.file = misled{ready.file, full}
	for _, record := range []string{"in the last segment", all[0].record} {
		all = append(all, logged{record, l.Append(nil, []byte(record))})
	}
	if err := syncAsANode(l); !errors.Is(err, ErrMustWait) {
		t.Fatalf("the sync returned %v", err)
	}
	if segments := numbered(must(vfs.Default.List(dir)), segmentSuffix); len(segments) != 1 {
		t.Errorf("the segments are %v, and the second has no header", segments)
	}
	all = append(all, logged{"meanwhile", l.Append(nil, []byte("meanwhile"))})
	check(errors.Join(l.Sync(), l.Close()))
	expectWhole(t, dir, all)
}

func TestSyncThatIsOnlyBegunFailsTheLog(t *testing.T) {
	readOnly := must(os.Open(os.DevNull))
	defer func() { check(readOnly.Close()) }()
	for step, spoil := range map[string]func(*Log, *spare){
		"the last segment's write": func(l *Log, _ *spare) { l.writer.file = misled{l.writer.file, readOnly} },
		"the next one's":           func(_ *Log, s *spare) { s.file = misled{s.file, readOnly} },
		"the rename":               func(l *Log, s *spare) { check(os.Remove(l.segments.pathOf(s.number, spareSuffix))) },
	} {
		l, _ := open(vfs.Default, t.TempDir())
		first := fillOverHalf(l, "safe")
		spoil(l, awaitReady(l))
		l.Append(nil, []byte("lost"))
		l.Append(nil, []byte(first.record))
		if err := syncAsANode(l); err == nil || errors.Is(err, ErrMustWait) {
			t.Errorf("%s failed, and the sync returned %v", step, err)
		}
		if syncAsANode(l) == nil || l.Sync() == nil || l.Close() == nil {
			t.Errorf("%s failed, and the log went on", step)
		}
	}
}

// The power fails just after a sync that began a segment, or else while a frozen disk holds it up.
func TestDeviceLosesPowerAtAChangeOfSegment(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			dir := t.TempDir()
			disk := blockdev.New(t, blockdev.Options{FileSystem: fileSystem})
			disk.Replace(dir)
			var synced []logged
			for life := range 6 {
				l, got := open(vfs.Default, dir)
				if len(got) < len(synced) || !slices.Equal(got[len(got)-len(synced):], synced) || damaged(l) {
					t.Fatalf("life %d: the %d records do not end with the %d synced; damage: %v", life, len(got), len(synced), l.Damage())
				}
				synced = []logged{fillOverHalf(l, strconv.Itoa(life))}
				l.Release(synced[0].at.Segment) // so that later lives recycle
				awaitReady(l)
				next := logged{synced[0].record, l.Append(nil, []byte(synced[0].record))}
				if life%2 == 0 {
					check(syncAsANode(l))
					synced = append(synced, next)
				} else {
					disk.Freeze()
					if ended, err := l.BeginSync(nil); ended {
						t.Errorf("a sync has ended on a frozen disk: %v", err)
					}
				}
				disk.CutPower()
				_ = l.Close()
				disk.Reboot()
			}
		})
	}
}

// BenchmarkChangeOfSegment fills a segment with each operation, and times the syncs that begin one apart from the others.
func BenchmarkChangeOfSegment(b *testing.B) {
	for _, files := range []string{"new", "recycled"} {
		b.Run(files, func(b *testing.B) {
			l, record := must(Open(b.TempDir(), Options{SegmentBytes: 32 << 20}, nil)), benchRecord()
			times, at := map[string][]time.Duration{}, l.Append(nil, record)
			check(l.Sync())
			for b.Loop() {
				for segment, kind := at.Segment, "other"; at.Segment == segment; {
					for range 100 {
						at = l.Append(nil, record)
					}
					time.Sleep(time.Millisecond) // about 100 MB a second at most
					start := time.Now()
					err := syncAsANode(l)
					if errors.Is(err, ErrMustWait) {
						err = l.Sync()
					}
					if check(err); at.Segment != segment {
						kind = "first"
					}
					times[kind] = append(times[kind], time.Since(start))
				}
				if files == "recycled" {
					l.Release(at.Segment)
				}
			}
			for kind, sorted := range times {
				slices.Sort(sorted)
				b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), kind+"-p50-µs")
				b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), kind+"-p99-µs")
			}
			check(l.Close())
		})
	}
}
