package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const ms = time.Millisecond

// A path is a link that some windows keep full.
type path struct {
	now            time.Duration
	trip           time.Duration
	bytesPerSecond int
}

// run returns the link's use and queue, on average over the second half of a span.
func (p *path) run(span time.Duration, windows ...*Window) (use float64, queue time.Duration) {
	steps := int(span / ms)
	for step := range steps {
		bytes := 0
		for _, w := range windows {
			bytes += w.Bytes(p.now)
		}
		crossing := time.Duration(bytes) * time.Second / time.Duration(p.bytesPerSecond)
		trip := max(p.trip, crossing)
		p.now += ms
		for _, w := range windows {
			w.Observe(p.now-trip, true, p.now)
		}
		if step >= steps/2 {
			use, queue = use+float64(crossing)/float64(trip), queue+trip-p.trip
		}
	}
	return use / float64(steps/2), queue / time.Duration(steps/2)
}

func TestWindowFollowsItsLink(t *testing.T) {
	w, p := NewWindow(copyQueue, initialCopyBytes, 8<<20), path{now: time.Hour}
	for _, link := range []path{
		{trip: 30 * ms, bytesPerSecond: 20e6},
		{trip: 30 * ms, bytesPerSecond: 2e6},  // other traffic has come
		{trip: 30 * ms, bytesPerSecond: 50e6}, // and gone
		{trip: 180 * ms, bytesPerSecond: 10e6},
		{trip: 60 * ms, bytesPerSecond: 10e6},
	} {
		p.trip, p.bytesPerSecond = link.trip, link.bytesPerSecond
		if use, queue := p.run(2*time.Minute, &w); use < 0.9 || queue > copyQueue*3/2 || w.Spare(p.now) {
			t.Errorf("on %+v it uses %.2f with a queue of %v, and spare is %v", link, use, queue, w.Spare(p.now))
		}
	}
	p.bytesPerSecond = 1e9
	if p.run(10*time.Second, &w); !w.Spare(p.now) || w.Bytes(p.now) != w.MaxBytes() {
		t.Errorf("on a link that it cannot fill it has %d bytes, and spare is %v", w.Bytes(p.now), w.Spare(p.now))
	}
	if later := p.now + time.Minute; w.Spare(later) || w.Bytes(later) != initialCopyBytes {
		t.Error("it relies on what it knew a minute ago")
	}
}

func TestBusyMachinesAreNotTakenForAQueue(t *testing.T) {
	w, random, now := NewWindow(copyQueue, initialCopyBytes, 8<<20), rand.New(rand.NewPCG(1, 2)), time.Hour
	for range 3000 {
		now += 20 * ms
		w.Observe(now-30*ms-time.Duration(random.ExpFloat64()*float64(30*ms)), true, now)
	}
	if w.Bytes(now) < w.MaxBytes()/2 {
		t.Errorf("the window has %d bytes", w.Bytes(now))
	}
}

func TestLatecomerGetsItsShare(t *testing.T) {
	first, second := NewWindow(copyQueue, initialCopyBytes, 8<<20), NewWindow(copyQueue, initialCopyBytes, 8<<20)
	p := path{now: time.Hour, trip: 30 * ms, bytesPerSecond: 10e6}
	p.run(5*time.Second, &first)
	use, queue := p.run(2*time.Minute, &first, &second)
	if a, b := first.Bytes(p.now), second.Bytes(p.now); use < 0.9 || queue > 3*copyQueue || a > 3*b || b > 3*a {
		t.Errorf("windows of %d and %d use %.2f, with a queue of %v", a, b, use, queue)
	}
}

func newTestLinks() *Links {
	return NewLinks(&topology.Cluster{RTT: [][]time.Duration{{0, 30 * ms, 60 * ms}}}, 0, 1<<20, 1<<20)
}

func TestFetchesShareTheWindowInTurn(t *testing.T) {
	link, now := newTestLinks().From(1), time.Hour
	lanes, served := make([]Permit, 200), make([]int, 200)
	for round := range 70 {
		asked, answered := 0, []int(nil)
		for i := range lanes {
			if bytes := link.Fetch(&lanes[i], time.Second, now); bytes > 0 {
				asked, served[i], answered = asked+bytes, served[i]+1, append(answered, i)
			}
		}
		// At first each lane knows only of those that came before it.
		if asked < initialFetchBytes || asked > initialFetchBytes && round > 0 || asked > 4*initialFetchBytes {
			t.Fatalf("%d bytes were asked for in round %d", asked, round)
		}
		for _, i := range answered {
			lanes[i].Release()
		}
		now += 30 * ms
	}
	for i, n := range served {
		if n < 5 {
			t.Errorf("lane %d had %d turns", i, n)
		}
	}
	if bytes := link.Fetch(new(Permit), time.Second, now+time.Second); bytes != initialFetchBytes {
		t.Errorf("once the others have left, a lane gets %d bytes", bytes)
	}
}

func TestNodeCopiesOneShardAtATimeOnceItIsGranted(t *testing.T) {
	links, now := newTestLinks(), time.Hour
	link, turn := links.From(1), new(Permit)
	if links.Tick(now) != nil || !links.From(0).MayCopy(now) || link.MayCopy(now) {
		t.Fatal("only a copy from another region needs the coordinator")
	}
	m := links.Tick(now)
	if links.Granted(&TurnGrant{m.Wanted}, now); !link.MayCopy(now) || links.From(2).MayCopy(now) {
		t.Fatalf("the grant of %+v had the wrong effect", m)
	}
	if link.Copy(turn, now); link.MayCopy(now) || !link.MayCopy(now+claimTime) {
		t.Error("a copy must hold its turn, but not for ever")
	}
	for began := now; !links.From(2).MayCopy(now); now += 10 * ms {
		if links.Tick(now); now-began > 2*turnTime {
			t.Fatal("a silent coordinator holds the node up")
		}
	}
}

func TestCopiesWithinARegionGoSideBySide(t *testing.T) {
	link, copies := newTestLinks().From(0), 0
	for ; link.MayCopy(time.Hour) && copies < 100; copies++ {
		link.Copy(new(Permit), time.Hour)
	}
	if copies != localTurns {
		t.Errorf("%d began at once", copies)
	}
}

func TestCoordinatorAddsCopiesOnlyWhileALinkHasRoom(t *testing.T) {
	var s LinkCoordinator
	now, link := time.Hour, topology.RegionSet(0).With(1)
	var copying [250]topology.RegionSet
	// Each copy takes a second, and the link has room for so many.
	run := func(span time.Duration, nodes []topology.RegionSet, room int) (copies int) {
		for end := now + span; now < end; now += askInterval {
			m := TurnRequest{Wanted: link}
			if copies < room {
				m.Spare = link
			}
			copies = 0
			for i := range nodes {
				if now%time.Second == time.Duration(i%10)*askInterval {
					nodes[i] = 0
				}
				m.Copying = nodes[i]
				if nodes[i] |= s.Answer(topology.NodeID(len(nodes)-i), &m, []topology.Region{1, 2}, now).Regions; nodes[i] != 0 {
					copies++
				}
			}
		}
		return copies
	}
	for _, room := range []int{1, 8, 1} {
		if copies := run(time.Minute, copying[:], room); copies > room || copies < min(room, 2) {
			t.Errorf("with room for %d copies, there are %d", room, copies)
		}
	}
	if copies := run(2*turnTime, make([]topology.RegionSet, 3), 1); copies != 1 {
		t.Errorf("after the holder fell silent, there are %d copies", copies)
	}
}

func TestTurnsDoubleWhileCopiesAreBrief(t *testing.T) {
	var s LinkCoordinator
	var brief [250]topology.RegionSet
	now, link, rounds := time.Hour, topology.RegionSet(0).With(1), 0
	for ; brief[len(brief)-1] == 0 && rounds < len(brief); rounds++ {
		now += askInterval
		for i := range brief {
			brief[i] = s.Answer(topology.NodeID(i+1), &TurnRequest{Wanted: link, Brief: brief[i]}, []topology.Region{1}, now).Regions
		}
	}
	if rounds != 8 {
		t.Errorf("%d nodes had turns after %d rounds", len(brief), rounds)
	}
}

func TestACopyThatFillsItsLinkEarnsNoTurn(t *testing.T) {
	for bytesPerSecond, want := range map[int]int{500_000: 0, 1e9: 1} {
		link, p := newTestLinks().From(1), path{now: time.Hour, trip: 30 * ms, bytesPerSecond: bytesPerSecond}
		p.run(time.Second, &link.Copies)
		if link.Copied(time.Second, p.now); link.earned(p.now) != want {
			t.Errorf("at %d bytes a second, it has earned %d", bytesPerSecond, link.earned(p.now))
		}
	}
}
