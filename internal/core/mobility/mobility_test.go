package mobility

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const (
	usWest topology.Region = iota
	usEast
	euWest
	euNorth

	millisecond = time.Millisecond
	second      = time.Second
)

// A script takes one account, which lives in us-west, through the model.
type script struct {
	*model
	*testing.T
	user *account
}

// newScript starts with leaders that have been in office for a minute.
func newScript(t *testing.T) script {
	m := newModel(scenario{Workload: workload.Reference()})
	return script{m, t, &account{hash: m.random.Uint64(), placed: true}}
}

func (s script) pass(d time.Duration) { s.advance(s.now + d) }

// writes makes n writes, each a pause after the reply to the last.
func (s script) writes(from topology.Region, n int, pause time.Duration) {
	for range n {
		wait := max(s.cluster.RTT[from][s.user.home], nearest(s.cluster, from))
		s.write(s.user, from, s.now)
		s.pass(wait + pause)
	}
}

// browse reads from some regions ten times a second.
func (s script) browse(d time.Duration, from ...topology.Region) {
	for range d / (100 * millisecond) {
		for _, region := range from {
			s.read(s.user, region)
		}
		s.pass(100 * millisecond)
	}
}

func (s script) expect(home topology.Region, moves float64) {
	s.Helper()
	if s.user.home != home || s.moves != moves {
		s.Fatalf("home is %d after %v moves, want %d after %v", s.user.home, s.moves, home, moves)
	}
}

func TestIdlePartitionMovesOnTheFirstRead(t *testing.T) {
	s := newScript(t)
	s.writes(usWest, 1, idleTime+10*millisecond)
	s.browse(100*millisecond, euNorth)
	s.expect(euNorth, 1)
}

func TestPartitionStaysWhenAMoveWouldSaveNothing(t *testing.T) {
	s := newScript(t)
	s.browse(second, usEast)
	s.writes(usEast, 40, second)
	s.expect(usWest, 0)
}

func TestTravellerStraightFromHomeWaitsOnce(t *testing.T) {
	s := newScript(t)
	s.writes(usWest, 20, 0)
	s.writes(euNorth, 20, 0)
	s.writes(usWest, 20, 0)
	s.expect(usWest, 2)
	if s.slow != 2 {
		t.Errorf("%v slow writes, want one each way", s.slow)
	}
}

func TestReturnHomeNeedsNoWrite(t *testing.T) {
	for _, stay := range []int{1, 30} {
		s := newScript(t)
		for range stay {
			s.browse(second, euNorth)
			s.writes(euNorth, 1, 0)
		}
		s.browse(500*millisecond, usWest)
		s.expect(usWest, 2)
	}
}

func TestOneReadDoesNotEndATrip(t *testing.T) {
	s := newScript(t)
	for range 20 {
		s.writes(euNorth, 1, 0)
		s.browse(2*second, euNorth)
		s.read(s.user, usWest)
	}
	s.expect(euNorth, 1)
}

func TestAlternatingWritersMoveItAtMostTwice(t *testing.T) {
	pauses := []time.Duration{0, 100 * millisecond, second, 2500 * millisecond, 5 * second, 9 * second, 9990 * millisecond}
	for _, pair := range [][2]topology.Region{{usWest, euNorth}, {euNorth, usWest}, {euWest, usWest}, {usEast, euNorth}} {
		for _, pause := range pauses {
			for _, reading := range []time.Duration{0, min(pause, 100*millisecond), pause} {
				s := newScript(t)
				reading = reading.Truncate(100 * millisecond)
				for i := range 40 {
					s.browse(reading, pair[i%2])
					s.writes(pair[i%2], 1, pause-reading)
				}
				if s.moves > 2 {
					t.Errorf("%v, pausing %v and reading for %v of it: %v moves", pair, pause, reading, s.moves)
				}
			}
		}
	}
}

func TestSellerNeverMoves(t *testing.T) {
	for _, readers := range [][]topology.Region{{usWest, usEast, euWest, euNorth}, {euWest, euNorth}, {usWest, euNorth}, {euNorth}} {
		for _, pause := range []time.Duration{100 * millisecond, second, 4 * second, 9900 * millisecond} {
			s := newScript(t)
			for range 40 {
				s.browse(100*millisecond, usWest)
				s.writes(usWest, 1, 0)
				s.browse(pause-100*millisecond, readers...)
			}
			s.expect(usWest, 0)
		}
	}
}

func TestPartitionThatIsReadFromEverywhereStaysWithoutWrites(t *testing.T) {
	s := newScript(t)
	s.writes(usWest, 1, 0)
	s.browse(time.Minute, euWest, euNorth)
	s.expect(usWest, 0)
}

func TestContestEndsWhenOneSideStops(t *testing.T) {
	s := newScript(t)
	for range 5 {
		s.writes(euNorth, 1, second)
		s.writes(usWest, 1, second)
	}
	s.writes(euNorth, streakWrites-1, second)
	s.expect(usWest, 2)
	s.writes(euNorth, 1, second)
	s.expect(euNorth, 3)
}

func TestContestGoesToTheRegionWithMostWrites(t *testing.T) {
	s := newScript(t)
	for range 40 {
		s.writes(euNorth, 5, 0)
		s.writes(usWest, 1, 0)
	}
	s.expect(euNorth, 3)
}

func TestStrayWriteLeavesABusyPartition(t *testing.T) {
	s := newScript(t)
	s.every(10*millisecond, func() { s.write(s.user, usWest, s.now) })
	s.writes(euNorth, 5, 15*second)
	s.expect(usWest, 0)
}

func TestOrderedMoveHoldsForAWhile(t *testing.T) {
	s := newScript(t)
	s.move(s.user, euNorth, Ordered)
	s.pass(second)
	s.browse(second, usWest)
	s.writes(usWest, 1, idleTime+second)
	s.expect(euNorth, 1)
	s.writes(usWest, 1, 0)
	s.expect(usWest, 2)
}

func TestNewLeaderMovesOnWritesButNotYetOnReads(t *testing.T) {
	s := newScript(t)
	s.writes(usWest, 1, 0)
	s.elect()
	s.browse(9*second, euNorth)
	s.expect(usWest, 0)
	s.writes(euNorth, 1, 0)
	s.expect(euNorth, 1)
}

func TestForgottenSellerIsNotTakenForIdle(t *testing.T) {
	p, random := New(clusterOf(workload.Reference()), usWest, 0, 64), rand.New(rand.NewPCG(1, 2))
	seller := random.Uint64()
	p.Write(seller, usWest, time.Minute)
	for range 1000 {
		p.Write(random.Uint64(), usWest, time.Minute+second)
	}
	if p.Visit(seller, euNorth, time.Minute+2*second) != Stay {
		t.Error("a read took a partition that was written 2 s ago")
	}
}

func TestExportMovesLittleAndLeavesRoomForTravellers(t *testing.T) {
	const seconds = 20
	s := newScript(t)
	s.every(2*millisecond, func() { s.read(&account{hash: s.random.Uint64(), placed: true}, euNorth) })
	s.pass(seconds * second / 2)
	s.browse(seconds*second/2, euNorth)
	if limit := float64(savedMoves + seconds*second/moveInterval); s.user.home != euNorth || s.moves > limit {
		t.Errorf("%v moves, against a limit of %v, and the traveller's home is %d", s.moves, limit, s.user.home)
	}
}

func TestRequestsAreLimitedAcrossGoroutines(t *testing.T) {
	p := New(clusterOf(workload.Reference()), usWest, 0, tableSize)
	var (
		asked   atomic.Int32
		readers sync.WaitGroup
	)
	for range 4 {
		readers.Go(func() {
			for range 1000 {
				if p.Ask(rand.Uint64(), false, second) {
					asked.Add(1)
				}
			}
		})
	}
	readers.Wait()
	if asked.Load() != asksPerTick || !p.Ask(1, false, second+readTick) {
		t.Errorf("%d requests in a tick, want %d and then more", asked.Load(), asksPerTick)
	}
}

func TestFewWritesOfTheReferenceWorkloadAreSlow(t *testing.T) {
	got := play(variant("", func(s *scenario) { s.duration = 100 * second }))
	if slow, moves := got.slow/got.writes, got.moves/got.trips; slow > 0.0012 || moves > 2 {
		t.Errorf("%.3f%% of writes are slow, with %.2f moves a trip", 100*slow, moves)
	}
}

func BenchmarkRead(b *testing.B) {
	p := New(clusterOf(workload.Reference()), usWest, 0, tableSize)
	for i := uint64(0); b.Loop(); i++ {
		p.Read(i%20_000*0x9e3779b97f4a7c15, time.Duration(i)*50*time.Microsecond)
	}
}
