package archive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// The slot of the one is in the lower half, and that of the other in the upper.
const staying, moving = "b", "a"

// expectValues checks both keys, in a reading of all users and of each alone.
func (s *shard) expectValues(date stream.Date, ofMoving string) {
	s.Helper()
	for key, want := range map[string]string{staying: "stays", moving: ofMoving} {
		for _, names := range [][][]byte{nil, {[]byte(key)}} {
			if got, err := s.read(date, names...); err != nil || !strings.Contains(fmt.Sprint(got), want) {
				s.Fatalf("as of %d, a reading of %q lacks %q: %q (%v)", date, names, want, got, err)
			}
		}
	}
}

// newFamily returns a shard, and a child that has caught up with it. Each has a generation.
func newFamily(t *testing.T) (parent, child *shard, old, young *Generation) {
	parent, child = newShard(t, nil), newShard(t, nil)
	doubled := origin
	doubled.Splits = 1
	parent.archive = must(Create(t.Context(), bucket.Folder(parent.dir), nil, doubled))
	child.number, child.archive = 1, parent.archive
	parent.write(0, "", "SET", staying, "stays")
	parent.write(0, "", "SET", moving, "first")
	old, child.date = parent.copy(), parent.date
	child.write(0, "", "SET", moving, "first")
	return parent, child, old, child.copy()
}

func TestEveryMomentOfASplitHasBothHalves(t *testing.T) {
	parent, child, old, young := newFamily(t)
	before := parent.date
	parent.write(0, "", "SET", moving, "second")
	parent.date += 1e9
	parent.check(parent.archive.NoteMove(t.Context(), stream.Move{To: 1, Date: parent.date}))
	closed, opened := parent.date, parent.date+1e9
	parent.date += 2e9
	parent.flush(old)

	parent.expectValues(Ends, "second")
	parent.expectValues(closed-1, "second")
	if _, err := parent.read(parent.date); err == nil {
		t.Fatal("a moment after the close was read, though the new shard may have taken writes by then")
	}

	parent.check(parent.archive.NoteMove(t.Context(), stream.Move{To: 1, Open: true, Date: opened}))
	parent.write(0, "", "DEL", moving)
	parent.flush(old)
	parent.expectValues(Ends, "first")
	parent.expectValues(Latest, "second")

	child.date = closed
	child.write(0, "", "SET", moving, "second")
	child.date = opened
	child.write(0, "", "SET", moving, "third")
	child.date = parent.date
	child.flush(young)
	for date, want := range map[stream.Date]string{before: "first", closed: "second", opened - 1: "second", opened: "second", Latest: "third", Ends: "third"} {
		parent.expectValues(date, want)
	}
	if spans := must(parent.archive.Catalog(t.Context())).Spans(); len(spans) != 1 || spans[0] != (Span{before, parent.date}) {
		t.Errorf("the spans are %v", spans)
	}

	parent.copy()
	must(parent.archive.Prune(t.Context(), 0, Forever, false))
	parent.expectValues(Latest, "third")
}

func TestAnErasureInEitherShardOfASplitReachesTheOthersBackup(t *testing.T) {
	for _, inParent := range []bool{true, false} {
		parent, child, old, young := newFamily(t)
		erasing, g, date := child, young, parent.date
		if inParent {
			erasing, g, date = parent, old, Ends
		}
		parent.check(parent.archive.NoteMove(t.Context(), stream.Move{To: 1, Open: true, Date: parent.date + 1e9}))
		erasing.write(0, "", "HS.ERASE", moving)
		erasing.flush(g)
		if got := fmt.Sprint(must(parent.read(date))); strings.Contains(got, "first") || !strings.Contains(got, "stays") {
			t.Errorf("after an erasure in shard %d, the backup has %q", erasing.number, got)
		}
	}
}
