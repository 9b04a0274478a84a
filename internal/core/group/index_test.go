package group

import (
	"testing"

	"github.com/homestead-db/homestead/internal/storage/wal"
)

func TestALogKeepsAsManyEntriesAsItsIndexHasMemoryFor(t *testing.T) {
	const entries = 4 * minEntries
	l := NewLog(0, nil, nil)
	for i := range Index(entries) {
		l.add(Header{Point: Point{Index: i + 1}}, wal.Location{Segment: 1})
	}
	for _, step := range []struct {
		memoryBytes int64
		checkpoint  Index
		kept        int
	}{
		{entries * indexedBytes, entries, entries},
		{3 * minEntries * indexedBytes, entries, 3 * minEntries},
		{0, 2 * minEntries, 2 * minEntries},
		{0, entries, minEntries},
	} {
		l.Compact(1, step.checkpoint)
		if l.FitIndex(step.memoryBytes, step.checkpoint); entries+1-int(l.First()) != step.kept {
			t.Errorf("%+v: the log begins at %d", step, l.First())
		}
	}
}
