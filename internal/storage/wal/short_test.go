package wal

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARulerAgreesWithAddingUpEachSegment(t *testing.T) {
	const size = 80
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var ruler Ruler
		counted := []int{size}
		for segment := range uint32(20) {
			bytes := []int{1, random.IntN(size), size, 3 * size}[random.IntN(4)]
			if ruler = ruler.Ended(segment+1, bytes, size); bytes >= size*7/8 {
				bytes = size
			}
			counted = append(counted, bytes)
		}
		from, segments := random.Uint32N(22), random.Uint32N(15)
		want := from
		for left := int(segments) * size; want > 0 && counted[want-1] <= left; left -= counted[want] {
			want--
		}
		if got := ruler.Back(from, segments); got != want {
			t.Fatalf("of %v, %d full segments before %d begin at %d, not %d", counted, segments, from, want, got)
		}
	}
}

func TestStartsAndPurgesTakeNeitherBudgetNorRoom(t *testing.T) {
	const starts, segmentBytes = 10, 1 << 20
	dir := t.TempDir()
	var all []logged
	for start := range starts {
		var replayed []logged
		l := must(Open(dir, Options{SegmentBytes: segmentBytes}, func(record []byte, at Location) error {
			replayed = append(replayed, logged{string(record), at})
			return nil
		}))
		if !slices.Equal(replayed, all) || l.Damage() != (Location{}) {
			t.Fatalf("start %d finds %d of %d records, and damage at %v", start, len(replayed), len(all), l.Damage())
		}
		for range 2 {
			record := strings.Repeat("x", 1000*start)
			l.Purge()
			all = append(all, logged{record, l.Append(nil, []byte(record))})
			check(l.Sync())
		}
		if back := l.Ruler().Back(all[len(all)-1].at.Segment, 1); back > 1 {
			t.Errorf("after %d starts, one segment's worth begins at %d", start, back)
		}
		for at := must(l.Scrub(Location{})); at != (Location{}); {
			at = must(l.Scrub(at))
		}
		check(l.Close())
	}
	var bytes int64
	for _, name := range must(vfs.Default.List(dir)) {
		bytes += must(os.Stat(vfs.Default.PathJoin(dir, name))).Size()
	}
	if bytes > 2*segmentBytes {
		t.Errorf("%d small records take %d bytes", len(all), bytes)
	}
}
