package health

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

const ms = time.Millisecond

// A node is in region 0 of three. Each other region has one node, numbered as itself.
type node struct {
	*Monitor
	now    time.Duration
	cut    topology.RegionSet
	probes int
	store  latency.Reading
	used   time.Duration
	supply Supply
}

func newNode() *node {
	n := &node{now: time.Hour}
	row := []time.Duration{0, 0, 0}
	n.Monitor = New(&topology.Cluster{Regions: []string{"a", "b", "c"}, RTT: [][]time.Duration{row, row, row}}, 0, n)
	n.run(2*window, func() {})
	return n
}

func (n *node) Witnesses(region topology.Region) []topology.NodeID {
	return []topology.NodeID{topology.NodeID(region)}
}

func (n *node) StoreLatency() latency.Reading { return n.store }

func (n *node) ProcessorTime() time.Duration { return n.used }

func (n *node) Supply() Supply { return n.supply }

func (n *node) Processors() int { return 4 }

func (n *node) Probe(id topology.NodeID) {
	if n.probes++; !n.cut.Has(topology.Region(id)) {
		n.Heard(id, topology.Region(id), n.now)
	}
}

func (n *node) run(span time.Duration, eachTurn func()) {
	for end := n.now + span; n.now < end; n.now += 10 * ms {
		n.Turned(0)
		eachTurn()
		n.Tick(n.now)
	}
}

func TestOneStallIsNoIllness(t *testing.T) {
	n := newNode()
	n.now += 5 * time.Second
	n.Turned(5 * time.Second)
	n.Synced(5 * time.Second)
	for range 300 {
		if n.Tick(n.now); n.Fitness(n.now).Delay != 0 {
			t.Fatalf("the delay is %v", n.Fitness(n.now).Delay)
		}
		n.run(10*ms, func() {})
	}
}

func TestDelayFollowsASlowDisk(t *testing.T) {
	n := newNode()
	if n.run(3*window, func() { n.Synced(70 * ms) }); n.Fitness(n.now).Delay != 70*ms {
		t.Fatalf("the delay is %v", n.Fitness(n.now).Delay)
	}
	if n.run(2*window, func() { n.Synced(ms) }); n.Fitness(n.now).Delay > 2*ms {
		t.Fatalf("once it is well, the delay is %v", n.Fitness(n.now).Delay)
	}
}

func TestANodeIsBusyWhileItsTurnsAreLate(t *testing.T) {
	n := newNode()
	if n.run(3*window, func() { n.Synced(70 * ms); n.Turned(2 * ms) }); n.Fitness(n.now).Busy {
		t.Fatal("a slow disk and short turns make it busy")
	}
	if n.run(window/2, func() { n.Turned(30 * ms) }); !n.Fitness(n.now).Busy {
		t.Fatal("it is not busy")
	}
	if n.run(3*window, func() {}); n.Fitness(n.now).Busy {
		t.Fatal("it stays busy")
	}
}

func TestTwoCripplingTurnsCountAtOnce(t *testing.T) {
	n := newNode()
	n.Turned(300 * ms)
	if n.Turned(200 * ms); n.Fitness(n.now).Delay != 100*ms {
		t.Fatalf("the delay is %v", n.Fitness(n.now).Delay)
	}
}

func TestOnlyWhatWorkDoesNotExplainIsIdleDelay(t *testing.T) {
	for name, c := range map[string]struct{ late, work, sync, least, most time.Duration }{
		"loaded":                  {late: 200 * ms, work: 200 * ms, sync: 200 * ms},
		"loaded on four cores":    {late: 200 * ms, work: 800 * ms, sync: 150 * ms},
		"starved":                 {late: 200 * ms, work: 20 * ms, least: 70 * ms, most: 100 * ms},
		"loaded with a slow disk": {late: 20 * ms, work: 20 * ms, sync: 300 * ms, least: 280 * ms, most: 280 * ms},
	} {
		n := newNode()
		for end := n.now + 3*window; n.now < end; {
			n.now, n.used = n.now+c.late, n.used+c.work
			n.Synced(c.sync)
			n.Turned(c.late)
			n.Tick(n.now)
		}
		if f := n.Fitness(n.now); f.IdleDelay < c.least || f.IdleDelay > c.most || f.Delay < c.late/2 {
			t.Errorf("%s: %v of a delay of %v is idle", name, f.IdleDelay, f.Delay)
		}
	}
}

func TestRoutesAreKnownOnlyWhileScouting(t *testing.T) {
	n := newNode()
	n.cut, n.probes = n.cut.With(2), 0
	expect := func(reached, reachable uint8) {
		t.Helper()
		if f := n.Fitness(n.now); f.Reached != reached || f.Reachable != reachable {
			t.Fatalf("it reaches %d to %d regions, not %d to %d", f.Reached, f.Reachable, reached, reachable)
		}
	}
	if n.run(time.Second, func() {}); n.probes != 0 {
		t.Fatalf("it sent %d probes unasked", n.probes)
	}
	expect(0, 2)
	n.run(patience/2, func() { n.Scout(n.now) })
	expect(1, 2)
	n.run(patience, func() { n.Scout(n.now) })
	expect(1, 1)
	n.run(time.Second, func() {})
	expect(0, 2)
}

func TestDelayFollowsTheStoresReads(t *testing.T) {
	n := newNode()
	read := func(took time.Duration) func() {
		return func() { n.store.Reads, n.store.Time = n.store.Reads+1, n.store.Time+took }
	}
	for _, took := range []time.Duration{200 * ms, ms} {
		if n.run(3*window, read(took)); n.Fitness(n.now).Delay != took {
			t.Errorf("with reads of %v, the delay is %v", took, n.Fitness(n.now).Delay)
		}
	}
	n.run(window+50*ms, func() { // one never ends, amid others that are quick
		read(ms)()
		n.store.Late += 10 * ms
	})
	if delay := n.Fitness(n.now).Delay; delay < window {
		t.Errorf("with a read that hangs, the delay is %v", delay)
	}
}

func TestGapsInAnswersDoNotMultiplyProbes(t *testing.T) {
	const span, gap = 10 * time.Second, 200 * time.Millisecond
	env := &threeWitnesses{node: newNode()}
	m := &Monitor{scout: scout{env: env, routes: []route{{region: 1}}}}
	for now := time.Hour; now < time.Hour+span; now += probeInterval {
		if m.Scout(now); now%gap == 0 {
			m.Heard(1, 1, now)
		}
	}
	if usual := int(span / probeInterval); env.probes > usual*5/4 {
		t.Fatalf("it sent %d probes, where a sound link gets %d", env.probes, usual)
	}
}

// threeWitnesses answer no probe by themselves.
type threeWitnesses struct{ *node }

func (w *threeWitnesses) Probe(topology.NodeID) { w.probes++ }

func (*threeWitnesses) Witnesses(topology.Region) []topology.NodeID {
	return []topology.NodeID{1, 2, 3}
}

func TestOnlyALastingLossOfNeededTimeCountsAsWithheld(t *testing.T) {
	for name, c := range map[string]struct {
		span, work time.Duration // the second in each 10 ms
		counts     bool
	}{
		"a busy node": {2 * window, 10 * ms, true},
		"a moment":    {window, 10 * ms, false},
		"an idle one": {9 * window, ms / 2, false},
	} {
		n := newNode()
		work := func() { n.used += c.work }
		n.run(5*window+50*ms, work)
		n.supply.Withheld = 0.4
		if n.run(c.span, work); n.Fitness(n.now).Processors.Withheld > 25 != c.counts || n.Fitness(n.now).Processors.PeakWithheld != 40 {
			t.Errorf("%s: %+v", name, n.Fitness(n.now).Processors)
		}
	}
}

func TestOnlyALastingStrainSaturates(t *testing.T) {
	n := newNode()
	n.run(50*ms, func() {})
	n.supply.Strained = true
	for windows := 1; windows <= 2; windows++ {
		if n.run(window, func() {}); n.Fitness(n.now).Processors.Saturated != (windows == 2) {
			t.Errorf("after %d s: %+v", windows, n.Fitness(n.now).Processors)
		}
	}
}

func TestALeaderProvesNothingWhileItIsIll(t *testing.T) {
	var r Record
	for now := time.Second; now <= time.Minute; now += time.Second {
		if now <= 4*time.Second {
			r.Note(Fitness{}, now)
		} else {
			r.Note(Fitness{IdleDelay: 2 * clearDelay}, now)
		}
	}
	if r.Longest != 3*time.Second {
		t.Errorf("it counts as having led well for %v", r.Longest)
	}
}
