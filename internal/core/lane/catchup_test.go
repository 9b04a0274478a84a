package lane

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
)

// A copy used to need the cell's unfinished tail applied, which can take a takeover
// that the loading cell holds up. And one that got it no further would do, so two
// lagging cells loaded from each other for ever.
func TestCopyMustFillTheGapButNeedNotCoverTheTail(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[3]
	s.lose = func(m letter) bool { return m.involves(3) && is[*Batch](m) }
	owner.write("missed")
	c.replicator.Append(3, Vector{}, []byte("tail"), 0)
	s.run(100 * time.Millisecond)
	if _, gone := c.replicator.Needs(); gone {
		t.Fatal("the cell wants a copy, though it could fetch the entry")
	}

	for _, other := range s.cells[:3] {
		other.log().recent, other.log().sources, other.log().appliedBytes = nil, nil, 0
	}
	s.run(200 * time.Millisecond)
	want := c.state.Applied()
	want[0]++
	if needs, gone := c.replicator.Needs(); !gone || needs != want {
		t.Fatalf("the cell needs %v (%v), not %v", needs, gone, want)
	}
	if c.state.Meets(want) || s.cells[1].state.Meets(Vector{0, 0, 0, c.state.Logs[3].last + 1}) {
		t.Fatal("a cell would send a copy that lacks what is needed")
	}
}

// slowArchive is a cell whose log gives entries back only when the test says so.
type slowArchive struct {
	*testCell
	asked   []Source // by the last read
	reads   []func(Archive)
	answers []*Batch
}

func (a *slowArchive) ReadBack(sources []Source, _ int, done func(Archive)) {
	a.asked, a.reads = sources, append(a.reads, done)
}

func (a *slowArchive) SendBulk(_ topology.Region, m wire.Value) {
	a.answers = append(a.answers, m.(*Batch))
}

// Answering an empty region used to hold healthy nodes up until they lost their leases.
func TestReadingBackTinyEntriesDoesNotHoldUpTheHost(t *testing.T) {
	c := newShard(t).cells[0]
	env, lane := &slowArchive{testCell: c}, &track{log: new(Log)}
	var stored []*Batch // by position, from 1
	for source := range Source(2 * readBackEntries) {
		stored = append(stored, batch(8, lane.log.Last(), 8))
		lane.log.extend(stored[source].Entries, source+1)
	}
	lane.log.recent, lane.log.Final, c.replicator.env = nil, lane.log.last, env
	for prev := Position(0); prev < lane.log.last; env.reads, env.answers = nil, nil {
		for range 2 { // a repeat must not start a second read
			c.replicator.onFetch(lane, c.replicator.peers[0], &Fetch{Nonce: 1, Prev: prev, MaxBytes: 1 << 20})
		}
		if len(env.reads) != 1 || len(env.answers) != 0 {
			t.Fatalf("a fetch after %d caused %d reads, and %d answers before any ended", prev, len(env.reads), len(env.answers))
		}
		if len(env.asked) > readBackEntries {
			t.Fatalf("a fetch after %d asked for %d entries, which the host would decode in one turn", prev, len(env.asked))
		}
		read := env.asked[:min(len(env.asked), 1000)] // a read may stop short
		env.reads[0](func(source Source) []wire.Value {
			if !slices.Contains(read, source) {
				return nil
			}
			return []wire.Value{stored[source-1]}
		})
		if len(env.answers) != 1 || env.answers[0].Prev.Position != prev || len(env.answers[0].Entries) != len(read) || len(read) == 0 {
			t.Fatalf("a fetch after %d was answered with %v", prev, env.answers)
		}
		prev = env.answers[0].End().Position
	}
}

// The cell forgot how far it had fetched whenever a batch was on its way into its
// log, and so fetched the first one for ever.
func TestHeldTailOfSeveralBatchesBecomesFinal(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(m letter) bool { return is[*Batch](m) }
	owner.write("first")
	owner.write("second")
	s.run(20 * time.Millisecond)
	owner.replicator = NewReplicator(s.cluster, owner.state, 1, owner, owner.replicator.logger)
	owner.log().Promised = owner.log().Promised.Next(0)
	owner.proposed = nil
	owner.replicator.beginTenure(owner.replicator.lanes[0], owner.log().Promised)
	s.run(20 * time.Millisecond)

	// The others hold it all, but their leaders changed before any had confirmed it.
	log := owner.log()
	tail := &Batch{Epoch: log.Promised, Prev: log.PointAt(log.Final), Entries: log.recent[log.Final:]}
	for _, c := range s.cells[1:] {
		expectAccepted(t, c.state, tail, true)
		c.replicator = NewReplicator(s.cluster, c.state, 1, c, c.replicator.logger)
	}
	s.lose = nil
	if s.run(500 * time.Millisecond); owner.replicator.Tenure(0) == 0 {
		t.Fatalf("the owner's log is still %v", owner.log())
	}
}

func TestLogIsRetainedWhileTwoRegionsLackIt(t *testing.T) {
	s := newShard(t)
	owner := s.cells[0]
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to >= 2 }
	owner.write("confirmed")
	s.run(confinementTime + 2*spreadInterval)
	if _, retained := owner.state.Retained(); !retained || !owner.replicator.Confined(0) {
		t.Fatal("the owner would drop what two regions lack")
	}
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to == 3 }
	s.run(3 * spreadInterval)
	if _, retained := owner.state.Retained(); retained || owner.replicator.Confined(0) {
		t.Fatal("one lagging region holds the log up")
	}
}

// Two of three regions once dropped what the other lacked, and could not catch up
// after the third lost its disks.
func TestLogIsRetainedWhileTheCellItselfLags(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to == 0 }
	s.cells[1].replicator.Append(1, Vector{}, []byte("missed by region 0"), 0)
	s.run(2 * spreadInterval)
	s.cells[0].write("held by all")
	s.run(4 * spreadInterval)
	if _, retained := s.cells[0].state.Retained(); !retained {
		t.Fatal("a cell that lags in one lane would drop entries of another")
	}
}

func TestRecoveryFetchesOnlyTheTailFromAfar(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[3]
	owner.write("final")
	s.run(200 * time.Millisecond)
	finalTo := owner.log().Final
	s.lose = func(m letter) bool { return is[*Batch](m) && m.from == 0 && m.to != 3 }
	c.wipe()
	owner.write("tail")
	s.sent = nil
	if s.run(500 * time.Millisecond); c.replicator.InDoubt() || !c.has("tail") {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
	for _, m := range s.sent {
		if f, ok := m.body.(*Fetch); ok && m.from == 3 && f.Lane == 0 && f.Prev < finalTo && m.to != 2 {
			t.Errorf("the cell asked cell %d for what the nearest had", m.to)
		}
	}
}

// An answer that was slow to cross its link used to be asked for again twice a second.
func TestSlowAnswersAreNotAskedForAgainAndAgain(t *testing.T) {
	s := newShard(t)
	const entries, crossing = 10, 2 * time.Second
	s.lose = func(m letter) bool { return is[*Batch](m) && m.to == 3 }
	for range entries {
		s.cells[0].write(strings.Repeat("x", 90<<10))
	}
	s.run(100 * time.Millisecond)
	c := s.cells[3]
	c.links = flow.NewLinks(s.cluster, 3, 1, 1) // so that each answer has one entry
	c.elect()

	var link []letter
	answers := 0
	s.lose = func(m letter) bool {
		b, ok := m.body.(*Batch)
		if ok = ok && m.to == 3 && b.Lane == 0; ok {
			link, answers = append(link, m), answers+1
		}
		return ok
	}
	for c.log().Final < s.cells[0].log().Final && answers < 10*entries {
		if s.run(crossing); len(link) > 0 {
			s.mail, link = append(s.mail, link[0]), link[1:]
		}
	}
	if answers > 2*entries {
		t.Errorf("%d entries took %d answers", entries, answers)
	}
}

// The cell has the entry, and has forgotten that it is final. It used to ask for a copy, which
// the only region that had applied the entry may be in no state to send.
func TestRecoveryDoesNotFetchWhatTheCellHas(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	s.lose = func(m letter) bool { return m.to != 0 && m.from == 0 && !is[*Report](m) && !is[*Beacon](m) }
	owner.write("held")
	s.run(20 * time.Millisecond)
	held := owner.replicator.read(owner.replicator.lanes[0], owner.log().Final, owner.log().last, 1<<20, nil)
	held.Epoch = owner.log().Promised
	expectAccepted(t, c.state, held, true)
	c.reform()
	owner.log().Final++
	owner.write("tail")
	s.run(20 * time.Millisecond)
	log := owner.log()
	log.recent, log.sources, log.appliedBytes = log.recent[len(log.recent)-1:], nil, 0

	s.lose = func(m letter) bool {
		return m.from == 0 && m.to > 1 && is[*Batch](m) || m.from == 0 && m.to > 1 && is[*LogEnd](m)
	}
	if s.run(700 * time.Millisecond); c.replicator.InDoubt() || !c.has("tail") {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
}

// The first cell to report the best log had let go of it. The recovery asked that one for a
// copy, although another had the same entries.
func TestRecoveryTurnsToAnotherCellWithTheSameLog(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return is[*Batch](m) }
	s.cells[0].write("tail")
	s.run(50 * time.Millisecond)
	log := s.cells[0].log()
	tail := &Batch{Epoch: log.Promised, Prev: log.PointAt(log.last - 1), Entries: []Entry{*log.cached(log.last)}}
	expectAccepted(t, s.cells[2].state, tail, true)
	log.recent, log.sources = nil, nil

	s.lose = func(m letter) bool { return is[*Batch](m) && m.from == 0 }
	c := s.cells[1]
	c.reform()
	if s.run(700 * time.Millisecond); c.replicator.InDoubt() || !c.has("tail") {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
}

// Waiting for a share of a busy link counted as progress, so the recovery never began again.
func TestRecoveryGivesUpOnAnEntryThatItsSourceHasLost(t *testing.T) {
	s := newShard(t)
	s.lose = func(m letter) bool { return is[*Batch](m) }
	s.cells[0].write("unconfirmed")
	c := s.cells[1]
	for range 1000 { // other shards' lanes
		c.Link(0).Fetch(new(flow.Permit), time.Hour, s.now)
	}
	c.reform()
	s.run(time.Second)
	s.cells[0].wipe()
	s.lose = is[*Prepare] // as with two regions, where no takeover could go on without the cell
	if s.run(2 * adoptionTimeout); c.replicator.InDoubt() {
		t.Fatalf("the cell did not recover: %v", c.log())
	}
}

// The cell kept asking for a log that its source no longer had, though other lanes' entries waited for this one's final ones.
// One of those lanes then had it freeze and thaw, which kept the recovery from starting again.
func TestRecoveryFetchesFinalEntriesOnceItsSourceHasLostTheTail(t *testing.T) {
	s := newShard(t)
	owner, c := s.cells[0], s.cells[1]
	owner.write("final")
	s.run(200 * time.Millisecond)
	s.lose = is[*Batch]
	owner.write("tail")
	c.wipe()
	for c.replicator.recovery == nil || !c.replicator.recovery.adopting {
		s.run(10 * time.Millisecond)
	}

	log := owner.log() // which goes back to an old disk
	log.truncate(log.Final)
	owner.reform()
	s.lose = func(m letter) bool { return m.from == 0 && is[*RecoveryRequest](m) }
	if s.run(adoptionTimeout / 2); !c.has("final") {
		t.Fatalf("the cell has not fetched what is final: %v", c.log())
	}
}
