package group

import (
	"log/slog"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/wal"
)

func TestReplayPutsAMendOnTheRunThatReachesFurthestBack(t *testing.T) {
	l := NewLog(0, nil, nil)
	replay := func(first, last Index) {
		for index := first; index <= last; index++ {
			l.Replay(Header{Point: Point{1, index}, PrevTerm: 1}, wal.Location{Segment: 1})
		}
	}
	replay(1, 3)
	replay(5, 9) // after a hole
	replay(4, 6) // a mend
	replay(8, 9) // the rest of it, after another hole

	replay(7, 7) // a crash might end the second mend here
	if l.find(Point{1, 9}) == nil {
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
		l.Replay(Header{Point: Point{1, index}, PrevTerm: 1}, wal.Location{Segment: 3, Offset: uint32(index)})
	}
	g := New(Config{
		Self: 3, Checkpoint: Checkpoint{Members: founders}, Log: l, Marks: r.marks,
		Env: r, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	if m := g.describe(); m.Lost != (Point{1, 9}) || m.Trust != Broken {
		t.Errorf("the replica says %+v", m)
	}
	if segment, needed := l.SegmentAfter(0); !needed || segment != 3 {
		t.Error("the log lets go of its entries")
	}
}
