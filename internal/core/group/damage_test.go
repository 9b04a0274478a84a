package group

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/balance"
	"github.com/homestead-db/homestead/internal/storage/provenance"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

func TestReplayPutsAMendOnTheRunThatReachesFurthestBack(t *testing.T) {
	l := NewLog(0, nil, nil)
	replay := func(first, last Index) {
		for index := first; index <= last; index++ {
			l.Replay(Header{Point: Point{Term: 1, Index: index}, PrevTerm: 1}, wal.Location{Segment: 1})
		}
	}
	replay(1, 3)
	replay(5, 9) // after a hole
	replay(4, 6) // a mend
	replay(8, 9) // the rest of it, after another hole

	replay(7, 7) // a crash might end the second mend here
	if l.find(Point{Term: 1, Index: 9}) == nil {
		t.Error("half a mend has cost the log its last entries")
	}
	if replay(8, 9); l.First() != 1 || l.last().Index != 9 {
		t.Errorf("the log has entries %d to %d, and not 1 to 9", l.First(), l.last().Index)
	}
}

// The checkpoint that took the place of its first entries is missing.
func TestALogThatBeginsLateBesideNoCheckpointIsALoss(t *testing.T) {
	r := &replica{marks: memoryMarks{}}
	l := NewLog(0, r, nil)
	for index := Index(5); index <= 9; index++ {
		l.Replay(Header{Point: Point{Term: 1, Index: index}, PrevTerm: 1}, wal.Location{Segment: 3, Offset: uint32(index)})
	}
	g := New(Config{
		Account: new(balance.Ledger).Open(),
		Self:    3, Checkpoint: Checkpoint{Members: founders}, Log: l, Marks: r.marks,
		Env: r, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	if m := g.describe(); m.Lost != (Point{Term: 1, Index: 9}) || m.Trust != provenance.Broken {
		t.Errorf("the replica says %+v", m)
	}
	if segment, needed := l.SegmentAfter(0); !needed || segment != 3 {
		t.Error("the log lets go of its entries")
	}
}

func TestAReplicaStartsOnABlankLogThatBeginsLate(t *testing.T) {
	r := &replica{marks: memoryMarks{}}
	l := NewLog(0, r, nil)
	l.Replay(Header{Point: Point{Term: 1, Index: 5}, PrevTerm: 1, class: blank}, wal.Location{Segment: 3})
	g := New(Config{
		Account: new(balance.Ledger).Open(),
		Self:    3, Checkpoint: Checkpoint{Members: founders}, Log: l, Lost: true, Marks: r.marks,
		Env: r, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	if m := g.describe(); m.Trust != provenance.Broken {
		t.Errorf("the replica says %+v", m)
	}
}

func TestReplayOfEntriesThatWereAppendedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		spans []span // after entries 1 to 4, each in the next segment
		want  []uint32
	}{
		"all of them":              {[]span{{1, 1, 4}}, []uint32{2, 2, 2, 2}},
		"cut short":                {[]span{{1, 1, 2}}, []uint32{1, 1, 1, 1}},
		"cut short, and then more": {[]span{{1, 1, 2}, {1, 5, 5}}, []uint32{1, 1, 1, 1, 3}},
		"at the second try":        {[]span{{1, 1, 2}, {1, 1, 4}}, []uint32{3, 3, 3, 3}},
		"and then overwritten":     {[]span{{1, 1, 2}, {2, 3, 3}}, []uint32{2, 2, 3}},
	} {
		l := NewLog(0, nil, nil)
		for i, s := range append([]span{{1, 1, 4}}, c.spans...) {
			for index := s.first; index <= s.last; index++ {
				l.Replay(Header{Point: Point{Term: s.term, Index: index}, PrevTerm: 1}, wal.Location{Segment: uint32(i + 1)})
			}
		}
		var got []uint32
		for _, e := range l.entries {
			got = append(got, e.at.Segment)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the entries are in the segments %v", name, got)
		}
	}
}

// It may be hours before a copy of the data has brought it up to date.
func TestRemnantsKeepNoSegmentOnceTheOthersHaveVouched(t *testing.T) {
	r := newReplica(t)
	r.log.Replay(Header{Point: Point{Term: 4, Index: 1}}, wal.Location{Segment: 1})
	r.log.Replay(Header{Point: Point{Term: 5, Index: 1}}, wal.Location{Segment: 2})
	if segment, _ := r.log.SegmentAfter(0); segment != 1 {
		t.Fatal("the log let go of an overwritten entry while it rejoined")
	}
	r.join(5, Point{Term: 5, Index: 9})
	if segment, _ := r.log.SegmentAfter(0); segment != 2 {
		t.Error("the log still keeps it")
	}
}
