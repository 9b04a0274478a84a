package lane

import (
	"strings"
	"testing"
	"time"
)

func TestAnOpeningReplacesAnEarlierLeadersWrite(t *testing.T) {
	var log Log
	epoch := Epoch(0).Next(0)
	log.extend([]Entry{
		{Point: point(epoch, 1), Opens: true},
		{Point: point(epoch, 2), Payload: []byte("never committed")},
		{Point: point(epoch, 3), Payload: []byte("nor this")},
	}, 1)
	log.extend([]Entry{{Point: Point{Epoch: epoch, Term: 1, Position: 2}, Opens: true}}, 2)
	if last := log.Last().Position; last != 2 || !log.cached(2).Opens {
		t.Fatalf("the log ends at %d, and its second entry is %+v", last, log.cached(2))
	}
}

// backUpWithStrays returns what gives the owner an old disk, on which its log ends
// in writes that it never committed. Its next leader opens a tenure in their place.
func (c *testCell) backUpWithStrays(writes int) (restore func()) {
	old := c.clone(c.state).(*State)
	last := old.Logs[0].Last()
	strays := &Batch{Epoch: last.Epoch, Prev: last}
	for range writes {
		last.Position++
		strays.Entries = append(strays.Entries, Entry{Point: last, Payload: []byte("stray")})
	}
	expectAccepted(c.t, old, strays, true)
	c.elect()
	c.run(50 * time.Millisecond)
	return func() {
		c.state, c.proposed = old, nil
		c.reform()
	}
}

// expectApplied ends all faults, and holds every cell to the same writes.
func (s *shard) expectApplied(want string) {
	s.t.Helper()
	s.lose = nil
	s.run(10 * time.Second)
	for _, c := range s.cells {
		var writes []string
		for _, e := range c.log().recent {
			if !e.Opens && e.Position <= c.log().Applied {
				writes = append(writes, string(e.Payload))
			}
		}
		if got := strings.Join(writes, " "); got != want || c.replicator.InDoubt() {
			s.t.Errorf("cell %d has applied %q, not %q (in doubt: %v)", c.region, got, want, c.replicator.InDoubt())
		}
	}
}

func TestRecoveryReplacesStrayWrites(t *testing.T) {
	for strays := 1; strays <= 4; strays++ { // fewer than the real entries, as many, and more
		s := newShard(t)
		owner := s.cells[0]
		restore := owner.backUpWithStrays(strays)
		owner.write("one")
		owner.write("two")
		s.run(200 * time.Millisecond)
		for _, c := range s.cells {
			c.replicator.batchBytes = 1
		}
		restore()
		s.expectApplied("one two")
	}
}

func TestStrayWritesDoNotSpreadToAnotherRecoveringCell(t *testing.T) {
	s := newShard(t)
	owner, restarted := s.cells[0], s.cells[1]
	restore := owner.backUpWithStrays(3)
	s.lose = func(m letter) bool { return m.to == 1 && is[*Batch](m) }
	owner.write("confirmed")
	for owner.log().Final < owner.replicator.Head(0) {
		s.run(10 * time.Millisecond)
	}
	restore()
	restarted.reform()
	s.lose = func(m letter) bool { return m.from == 0 && is[*Fetch](m) }
	s.run(300 * time.Millisecond)
	s.expectApplied("confirmed")
}

func TestStrayWritesGoThoughTheFirstBatchIsFenced(t *testing.T) {
	for strays := 2; strays <= 4; strays++ {
		s := newShard(t)
		owner := s.cells[0]
		restore := owner.backUpWithStrays(strays)
		// The others hold these without knowing them to be final.
		log := owner.log()
		tail := batch(log.Promised, log.Last(), log.Promised, log.Promised)
		tail.Entries[0].Payload, tail.Entries[1].Payload = []byte("one"), []byte("two")
		for _, c := range s.cells[1:] {
			expectAccepted(t, c.state, tail, true)
			c.replicator.batchBytes = entryOverheadBytes + 1
		}
		restore()
		s.lose = is[*Prepare]
		for owner.replicator.lanes[0].intake.fetch == nil {
			s.run(10 * time.Millisecond)
		}
		// A promise gets into the cell's log just ahead of the answer.
		owner.stalled = true
		owner.Propose(&Seal{Epoch: owner.log().Promised.Next(1)})
		s.run(100 * time.Millisecond)
		owner.stalled = false
		// Beacons reach it before any fetch that it makes once it has recovered.
		s.lose = func(m letter) bool {
			return is[*Prepare](m) || m.from == 0 && is[*Fetch](m) && !owner.replicator.InDoubt()
		}
		if s.run(500 * time.Millisecond); owner.replicator.InDoubt() {
			t.Errorf("with %d strays, the promise held the recovery up", strays)
		}
		s.expectApplied("one two")
	}
}

func TestLateAnswerDoesNotMakeStrayWritesFinal(t *testing.T) {
	s := newShard(t)
	owner, other := s.cells[0], s.cells[1]
	restore := owner.backUpWithStrays(1)
	opening := owner.log().last
	owner.write("confirmed")
	s.run(200 * time.Millisecond)
	restore()
	// This answers a fetch from before the disks went back.
	other.replicator.Receive(0, &Fetch{Nonce: 1, Prev: opening})
	s.expectApplied("confirmed")
}

func TestLoadDropsStrayWrites(t *testing.T) {
	copied := final(batch(first, Point{}, first, first, first))
	copied.Entries[0].Opens, copied.Entries[1].Opens = true, true
	copied.Entries[1].Term, copied.Entries[2].Term = 1, 1
	source, _ := stateWith(t, copied)
	for range copied.Entries {
		source.Next(0)
	}
	own := batch(first, Point{}, first, first, first, first)
	own.Entries[0].Opens = true
	s, log := stateWith(t, own)
	s.Loaded(source.Summary())
	if log.last != 3 || log.Tenure != 2 || log.first() != 4 {
		t.Fatalf("the log is %v, in the tenure from %d, and offers entries from %d", log, log.Tenure, log.first())
	}
}
