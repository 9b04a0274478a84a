package lane

import (
	"errors"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// Three epochs in a row, of the first three regions.
const (
	first  Epoch = 8
	second Epoch = 17
	third  Epoch = 26
)

// stateWith returns a cell that has taken the records, and its lane 0.
func stateWith(t *testing.T, records ...wire.Value) (*State, *Log) {
	t.Helper()
	s := NewState(3, 4)
	for _, record := range records {
		expectAccepted(t, s, record, true)
	}
	return s, &s.Logs[0]
}

func expectAccepted(t *testing.T, s *State, record wire.Value, want bool) {
	t.Helper()
	if accepted, err := s.Apply(record, 1); accepted != want || err != nil {
		t.Fatalf("%+v: accepted is %v, with error %v; the log: %v", record, accepted, err, &s.Logs[0])
	}
}

func final(b *Batch) *Batch {
	b.Final = b.End().Position
	return b
}

func TestSealFencesLowerEpochs(t *testing.T) {
	s, log := stateWith(t, batch(first, Point{}, first), &Seal{Epoch: second})
	expectAccepted(t, s, batch(first, log.Last(), first), false)
	expectAccepted(t, s, final(batch(0, log.Last(), first)), true) // a fact, whoever says it
	expectAccepted(t, s, batch(second, log.Last(), second), true)
}

func TestSealOutlivesTheLog(t *testing.T) {
	s, _ := stateWith(t, &Seal{Epoch: second})
	s.Forget(2)
	var restarted State
	if err := wire.Decode(wire.Append(nil, s), &restarted); err != nil {
		t.Fatal(err)
	}
	expectAccepted(t, &restarted, batch(first, Point{}, first), false)
}

func TestBatchNeedsThePrecedingEntryByEpochAndPosition(t *testing.T) {
	s, _ := stateWith(t, batch(first, Point{}, first, first))
	expectAccepted(t, s, batch(third, point(second, 2), third), false)
	expectAccepted(t, s, batch(third, point(first, 3), third), false)
	expectAccepted(t, s, batch(third, point(first, 2), third), true)
}

func TestAcceptingAHigherEpochSeals(t *testing.T) {
	s, log := stateWith(t, batch(second, Point{}, first))
	expectAccepted(t, s, batch(first, log.Last(), first), false)
}

func TestFetchingFromAHigherEpochSeals(t *testing.T) {
	// It was the third epoch that made this entry final, and the second lacks it.
	fetched := final(batch(0, Point{}, first))
	fetched.Promised = third
	s, log := stateWith(t, fetched)
	expectAccepted(t, s, batch(second, log.Last(), second), false)
}

func TestEntriesAreDroppedOnlyForTheirReplacements(t *testing.T) {
	s, log := stateWith(t, batch(first, Point{}, first, first, first), &Seal{Epoch: second}, batch(second, Point{}, first))
	if log.Last() != point(first, 3) {
		t.Fatalf("a seal and a batch without a conflict left %v", log)
	}
	expectAccepted(t, s, batch(second, Point{}, first, second), true)
	if log.Last() != point(second, 2) || !log.Holds(point(first, 1)) {
		t.Fatalf("a conflict at 2 left %v", log)
	}
}

func TestConflictBetweenFinalEntriesStopsTheCell(t *testing.T) {
	s, _ := stateWith(t, final(batch(first, Point{}, first)))
	if _, err := s.Apply(final(batch(second, Point{}, second)), 2); !errors.Is(err, ErrDiverged) {
		t.Fatalf("the error is %v", err)
	}
}

func TestEntryOfFormat4WaitsForTheHandoffThatItFollows(t *testing.T) {
	follower := final(batch(first, Point{}, first))
	follower.Entries[0].After = []Handoff{{Lane: 1, Point: Point{Position: 1}}}
	s, _ := stateWith(t, follower)
	if _, _, ready := s.Next(0); ready {
		t.Fatal("the entry was applied without its handoff")
	}
	handoff := final(batch(second, Point{}, second))
	handoff.Lane = 1
	expectAccepted(t, s, handoff, true)
	for _, want := range []ID{1, 0} {
		if id, _, ready := s.Next(0); !ready || id != want {
			t.Fatalf("lane %d came next (%v), not lane %d", id, ready, want)
		}
	}
}

func TestLoadKeepsEntriesBeyondTheCopy(t *testing.T) {
	source, _ := stateWith(t, final(batch(first, Point{}, first, first)))
	source.Next(0)
	source.Next(0)
	s, log := stateWith(t, batch(first, Point{}, first, first, first))
	s.Loaded(source.Summary())
	if log.Applied != 2 || log.Last() != point(first, 3) {
		t.Fatalf("the log is %v", log)
	}
}

func TestFormerLeaderGoesBackToAnOlderCopy(t *testing.T) {
	source, _ := stateWith(t, final(batch(first, Point{}, first)))
	source.Next(0)
	entries := batch(first, Point{}, first, first, first)
	leader, _ := stateWith(t, entries)
	former, log := stateWith(t, final(entries))
	for range entries.Entries {
		former.Next(0)
	}
	summary := source.Summary()
	leader.Continue(summary)
	if former.Loaded(summary); log.Applied != 1 || log.Last() != point(first, 3) {
		t.Fatalf("the log is %v", log)
	}
	expectAccepted(t, former, final(batch(first, log.Last())), true)
	if _, next, _ := former.Next(0); next.Position != 2 {
		t.Fatalf("entry %d is applied next", next.Position)
	}
}
