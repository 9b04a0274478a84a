package lane

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/wire"
)

// A copy used to need the cell's unfinished tail applied, which can take a takeover
// that the loading cell holds up. And one that got it no further would do, so two
// lagging cells loaded from each other for ever.
func TestCopyMustFillTheGapButNeedNotCoverTheTail(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[3]
	s.lose = func(m letter) bool { return m.involves(3) && is[*Batch](m) }
	owner.write("missed")
	c.envoy.Append(3, Vector{}, []byte("tail"), 0)
	s.run(100 * time.Millisecond)
	if _, gone := c.envoy.Needs(); gone {
		t.Fatal("the cell wants a copy, though it could fetch the entry")
	}

	for _, other := range s.cells[:3] {
		other.log().recent, other.log().sources, other.log().appliedBytes = nil, nil, 0
	}
	s.run(200 * time.Millisecond)
	want := c.state.Applied()
	want[0]++
	if needs, gone := c.envoy.Needs(); !gone || needs != want {
		t.Fatalf("the cell needs %v (%v), not %v", needs, gone, want)
	}
}

// slowArchive is a cell whose log takes a millisecond to give back each entry.
type slowArchive struct {
	*testCell
	batches []*Batch // by position, from 1
}

func (a slowArchive) Archived(source Source) []wire.Value {
	a.now += time.Millisecond
	return []wire.Value{a.batches[source-1]}
}

// Answering an empty region used to hold healthy nodes up until they lost their leases.
func TestReadingBackTinyEntriesDoesNotHoldUpTheHost(t *testing.T) {
	c := newShard(t).cells[0]
	archive, lane := slowArchive{testCell: c}, &track{log: new(Log)}
	for source := range Source(1000) {
		b := batch(8, lane.log.Last(), 8)
		archive.batches = append(archive.batches, b)
		lane.log.extend(b.Entries, source+1)
	}
	lane.log.recent, c.envoy.env = nil, archive
	for prev := Position(0); prev < lane.log.last; {
		began := c.now
		b := c.envoy.read(lane, prev, lane.log.last)
		if took := c.now - began; len(b.Entries) == 0 || took > readBackTime {
			t.Fatalf("reading %d entries after %d took %v", len(b.Entries), prev, took)
		}
		prev = b.End().Position
	}
}

func TestLogIsRetainedWhileTwoRegionsLackIt(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to >= 2 }
	owner.write("confirmed")
	s.run(confinementTime + 2*spreadInterval)
	if _, retained := owner.state.Retained(); !retained || !owner.envoy.Confined(0) {
		t.Fatal("the owner would drop what two regions lack")
	}
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to == 3 }
	s.run(3 * spreadInterval)
	if _, retained := owner.state.Retained(); retained || owner.envoy.Confined(0) {
		t.Fatal("one lagging region holds the log up")
	}
}
