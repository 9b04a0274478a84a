package wal

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func scrubAll(l *Log) error {
	for at := (Location{}); ; {
		next, err := l.Scrub(at)
		if at = next; err != nil || at == (Location{}) {
			return err
		}
	}
}

func TestTheScrubFindsDamageInEveryRecord(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	options, ignore := Options{FS: disk, SegmentBytes: 3 * scrubBytes}, func([]byte, Location) error { return nil }
	var records []Location
	fill := func(l *Log) {
		for range 12 {
			for range 1 + random.IntN(2) {
				records = append(records, l.Append(nil, make([]byte, 1+random.IntN([]int{100, 5000, 2 * scrubBytes}[random.IntN(3)]))))
			}
			check(l.Sync())
		}
	}
	l := must(Open(testDir, options, ignore))
	fill(l)
	check(l.Close())
	l = must(Open(testDir, options, ignore))
	fill(l)
	l.Append(nil, []byte("not synced"))
	flip := func(at Location) {
		file, b := must(disk.OpenReadWrite(l.segments.pathOf(at.Segment, segmentSuffix), "")), []byte{0}
		must(file.ReadAt(b, int64(at.Offset+at.Length)))
		must(file.WriteAt([]byte{b[0] ^ 1}, int64(at.Offset+at.Length)))
		check(file.Close())
	}
	for _, at := range records {
		check(scrubAll(l))
		if flip(at); !errors.Is(scrubAll(l), ErrDamaged) {
			t.Errorf("the scrub passes over %+v", at)
		}
		flip(at)
	}

	// A start has dealt with what it found, and must not be repeated for that.
	flip(records[3])
	check(l.Close())
	l = must(Open(testDir, options, ignore))
	check(errors.Join(scrubAll(l), l.Close()))
}
