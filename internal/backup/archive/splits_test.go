package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// The slot of the one is in the lower half, and that of the other in the upper.
const staying, moving = "b", "a"

func (s *shard) hear(m stream.Move) { s.moves = s.moves.With([]stream.Move{m}) }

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
	parent.hear(stream.Move{To: 1, Date: parent.date})
	closed, opened := parent.date, parent.date+1e9
	parent.date += 2e9
	parent.flush(old)

	parent.expectValues(Ends, "second")
	parent.expectValues(closed-1, "second")
	if _, err := parent.read(parent.date); err == nil {
		t.Fatal("a moment after the close was read, though the new shard may have taken writes by then")
	}

	parent.hear(stream.Move{To: 1, Open: true, Date: opened})
	parent.write(0, "", "DEL", moving)
	parent.flush(old)
	parent.expectValues(Ends, "first")
	parent.expectValues(Latest, "second")

	child.date = closed
	child.write(0, "", "SET", moving, "second")
	child.date = opened
	child.hear(stream.Move{To: 1, Open: true, Date: opened})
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
		erasing.hear(stream.Move{To: 1, Open: true, Date: parent.date + 1e9})
		erasing.write(0, "", "HS.ERASE", moving)
		erasing.flush(g)
		if got := fmt.Sprint(must(parent.read(date))); strings.Contains(got, "first") || !strings.Contains(got, "stays") {
			t.Errorf("after an erasure in shard %d, the backup has %q", erasing.number, got)
		}
	}
}

func TestANewShardsLastWritesAreReadThoughItsParentsBackupHasStalled(t *testing.T) {
	parent, child, _, young := newFamily(t)
	child.hear(stream.Move{To: 1, Open: true, Date: child.date + 1e9})
	child.date += 1e9
	child.write(0, "", "SET", moving, "second")
	child.flush(young)
	parent.expectValues(Ends, "second")
	parent.expectValues(Latest, "first")
}

func TestABackupThatLacksANewShardHasNoMomentAfterTheClose(t *testing.T) {
	parent, _, old, young := newFamily(t)
	parent.check(young.Delete(t.Context()))
	closed := parent.date + 1e9
	parent.hear(stream.Move{To: 1, Date: closed})
	parent.date += 2e9
	parent.flush(old)
	if c := must(parent.archive.Catalog(t.Context())); c.Latest() != closed-1 || !slices.Equal(c.Lacking(), []topology.Shard{1}) {
		t.Errorf("the backup has %v, and lacks the shards %v", c.Spans(), c.Lacking())
	}
	parent.expectValues(Latest, "first")
	for _, date := range []stream.Date{closed, Ends} {
		if _, err := parent.read(date); !errors.As(err, new(Lack)) {
			t.Errorf("reading as of %d gives %v", date, err)
		}
	}
}

// The new shard has lost its data, and with that the tombstone, which its parent's backup still lists.
func TestAnErasureThatANewShardGaveUpHidesNoLaterWrite(t *testing.T) {
	parent, child, old, young := newFamily(t)
	opening := stream.Move{To: 1, Open: true, Date: parent.date + 1e9}
	parent.write(0, "", "HS.ERASE", moving)
	parent.date, child.date = opening.Date, opening.Date
	parent.hear(opening)
	child.hear(opening)
	child.write(0, "", "SET", moving, "second")
	parent.flush(old)
	child.flush(young)
	parent.expectValues(Ends, "second")
}
