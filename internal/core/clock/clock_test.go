package clock

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const ms = time.Millisecond

// A machine has a clock, and knows the true date.
type machine struct {
	*Clock
	Readings
	date  time.Duration
	draws uint64
}

func newMachine() *machine {
	const date = 1_800_000_000 * time.Second
	m := &machine{Readings: Readings{Wall: date, Boot: time.Hour, Monotonic: time.Hour}, date: date}
	m.Clock = New(0, m, slog.New(slog.DiscardHandler))
	return m
}

func (m *machine) Now() time.Duration { return m.Monotonic }
func (m *machine) Clocks() Readings   { return m.Readings }

func (m *machine) Random() uint64 {
	m.draws++
	return m.draws
}

func (m *machine) pass(d time.Duration) {
	m.date, m.Wall, m.Boot, m.Monotonic = m.date+d, m.Wall+d, m.Boot+d, m.Monotonic+d
}

// consult is ask for a neighbour, beside a jury abroad that bears out whatever the neighbours agree on.
func (m *machine) consult(node topology.NodeID, skew, out, back time.Duration) {
	m.ask(node, 0, skew, out, back)
	agreed := *m.agree(nil)
	m.jury.jurors, agreed.most = nil, min(agreed.most, agreed.least+maxSpread)
	for far := range topology.NodeID(2 * jurorsPerRegion) {
		m.jury.hear(juror{witness{100 + far, agreed}, 1 + topology.Region(far%2)})
	}
	m.Tick()
}

// ask asks a node whose clock is off by skew, over a path with two delays.
func (m *machine) ask(node topology.NodeID, region topology.Region, skew, out, back time.Duration) {
	query := m.Ask()
	m.pass(out)
	answer := &Answer{Query: *query, Wall: m.date + skew}
	m.pass(back)
	m.Hear(node, region, answer)
	m.Tick()
}

// bounds returns the agreed date, relative to the true one.
func (m *machine) bounds() (earliest, latest time.Duration, known bool) {
	date, known := m.Date(m.Now())
	return date.Earliest - m.date, date.Latest - m.date, known
}

func TestTheDateHoldsTheTruthWhateverOneClockSays(t *testing.T) {
	for seed := range uint64(200) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMachine()
		upTo := func(limits ...time.Duration) time.Duration {
			return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))])))
		}
		var skews [5]time.Duration // by node, and first the machine's own
		culprit, knowns := random.IntN(len(skews)), 0
		for range 200 {
			if random.IntN(10) == 0 {
				skews[culprit] = upTo(10*ms, time.Second, 1e6*time.Hour/4) * time.Duration(1-2*random.IntN(2))
				m.Wall = m.date + skews[0]
				m.Leapt()
			}
			node := 1 + random.IntN(len(skews)-1)
			m.consult(topology.NodeID(node), skews[node], upTo(ms, 100*ms, 3*time.Second), upTo(ms, 100*ms))
			if earliest, latest, known := m.bounds(); known {
				// The machine's own error passes only while no right witness can see it.
				unseen := earliest == skews[0] && latest == earliest && !slices.ContainsFunc(m.witnesses, func(w witness) bool {
					return skews[w.node] == 0 && !w.asOf(m.Now()).overlaps(m.own)
				})
				if knowns++; !unseen && (earliest > 0 || latest < 0) || max(earliest, -latest, latest-earliest) > maxSpread {
					t.Fatalf("seed %d: the date is from %v to %v off, with skews %v", seed, earliest, latest, skews)
				}
			}
		}
		if knowns < 100 {
			t.Errorf("seed %d: the date was known only %d times", seed, knowns)
		}
	}
}

func TestARightClockIsExactHoweverSlowTheWitnesses(t *testing.T) {
	for _, skew := range []time.Duration{0, 10 * ms, time.Hour, -time.Hour} {
		m := newMachine()
		m.consult(1, 0, 5*ms, 25*ms)
		m.consult(2, skew, 40*ms, 90*ms)
		if earliest, latest, known := m.bounds(); !known || earliest != 0 || latest != 0 {
			t.Errorf("beside a skew of %v, the date is from %v to %v off (known: %v)", skew, earliest, latest, known)
		}
	}
}

func TestAVagueWitnessDoesNotOutweighAnExactOne(t *testing.T) {
	m := newMachine()
	m.Wall += 20 * ms
	m.Leapt()
	m.consult(1, 0, ms, ms)
	m.consult(2, 0, 40*ms, 40*ms)
	if earliest, _, known := m.bounds(); !known || earliest > 0 {
		t.Errorf("the date is %v ahead (known: %v)", earliest, known)
	}
}

func TestTwoClocksMustAgree(t *testing.T) {
	m := newMachine()
	expect := func(earliest, latest time.Duration, known bool, trouble string) {
		t.Helper()
		if e, l, k := m.bounds(); k != known || k && (e != earliest || l != latest) || m.Status().Trouble() != trouble {
			t.Fatalf("the date is from %v to %v off (known: %v), and the trouble is %q", e, l, k, m.Status().Trouble())
		}
	}
	unknown := Status{Unknown: true}.Trouble()
	expect(0, 0, false, unknown)
	m.consult(1, 300*ms, 0, 0)
	expect(0, 300*ms, true, "")
	m.consult(1, -2*time.Hour, 0, 0)
	expect(0, 0, false, unknown)
	m.consult(2, -2*time.Hour, 0, 0)
	expect(-2*time.Hour, -2*time.Hour, true, "its clock is 2h0m0s ahead of the other nodes', so it goes by theirs")
	m.Wall -= 2*time.Hour + time.Minute
	expect(-2*time.Hour, -2*time.Hour, true, "its clock is 1m0s behind the other nodes', so it goes by theirs")
	m.pass(time.Minute)
	expect(0, 0, false, unknown)
}

func TestASilentWitnessGivesWayToAFarOne(t *testing.T) {
	m := newMachine()
	m.consult(1, time.Hour, 0, 0)
	for range 20 {
		m.pass(100 * ms)
		m.consult(2, 0, 0, 0)
		m.consult(3, 0, 30*ms, 30*ms)
	}
	if len(m.witnesses) != 2 || m.witnesses[0].node != 2 || m.witnesses[1].node != 3 {
		t.Errorf("the witnesses are %+v", m.witnesses)
	}
}

func TestJitterMakesNoTimeToLiveGrow(t *testing.T) {
	m := newMachine()
	m.Wall -= 100 * ms
	m.consult(1, 0, 3*ms, 0)
	_, before, _ := m.bounds()
	m.consult(1, 0, 0, 0)
	if _, after, _ := m.bounds(); after != before {
		t.Errorf("the latest bound went from %v to %v", before, after)
	}
}

func TestALeapEndsAnEra(t *testing.T) {
	for name, c := range map[string]struct {
		wall, boot time.Duration
		leaps      bool
	}{
		"suspended":        {time.Minute, time.Minute, true},
		"wall alone":       {10 * ms, 0, true},
		"boot alone":       {0, 10 * ms, true},
		"set back, asleep": {-time.Hour, time.Minute, true},
		"set back":         {-time.Hour, 0, true},
		"nudged":           {ms, 0, false},
	} {
		m := newMachine()
		m.consult(1, 0, 0, 0)
		era, late := m.Era(), &Answer{Query: *m.Ask(), Wall: m.date}
		m.Wall, m.Boot = m.Wall+c.wall, m.Boot+c.boot
		m.Tick() // which must not hide it
		if _, ok := m.In(era); ok == c.leaps || m.Leapt() != c.leaps || m.Leapt() {
			t.Errorf("%s: the era goes on: %v", name, ok)
		}
		m.Hear(1, 0, late)
		_, ok := m.In(era)
		if _, _, known := m.bounds(); c.leaps && (ok || known) {
			t.Errorf("%s: something outlived its era", name)
		}
	}
}

func TestSlewIsNoLeap(t *testing.T) {
	for _, step := range []time.Duration{ms, -ms} {
		m := newMachine()
		for range 1000 {
			m.pass(12 * ms)
			if m.Wall, m.Slew = m.Wall+step, m.Slew+step; m.Leapt() {
				t.Fatalf("a slew of %v was a leap", m.Slew)
			}
			m.Tick()
		}
		if m.Wall += 10 * step; !m.Leapt() {
			t.Errorf("a slew of %v hid a leap", m.Slew)
		}
	}
}

func TestSmallLeapsAddUpAndDriftDoesNot(t *testing.T) {
	for gain, want := range map[time.Duration]bool{ms: true, -ms: true, ms / 10: false, -ms / 10: false} {
		m, leapt := newMachine(), false
		for range 1000 {
			m.pass(10 * ms)
			m.Wall += gain
			leapt = m.Leapt() || leapt
			m.Tick()
		}
		if leapt != want {
			t.Errorf("a gain of %v at each tick is a leap: %v", gain, leapt)
		}
	}
}
