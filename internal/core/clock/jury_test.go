package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Any two clocks are wrong alike, or all of one region's. Node 0 is the machine itself.
func TestClocksThatAreWrongTogetherAreOutvoted(t *testing.T) {
	for seed := range uint64(2000) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMachine()
		regions, skew := 2+random.IntN(3), time.Duration(1-2*random.IntN(2))*time.Hour
		skews, whole := make([]time.Duration, 3*regions), random.IntN(2) == 0
		if first := 3 * random.IntN(regions); whole {
			skews[first], skews[first+1], skews[first+2] = skew, skew, skew
		} else {
			skews[random.IntN(len(skews))], skews[random.IntN(len(skews))] = skew, skew
		}
		m.Wall += skews[0]
		m.Leapt()
		known := false
		for _, i := range random.Perm(len(skews) - 1) {
			node := i + 1
			delay := time.Duration(node/3)*30*ms + ms
			m.ask(topology.NodeID(node), topology.Region(node/3), skews[node], delay, delay)
			var earliest, latest time.Duration
			if earliest, latest, known = m.bounds(); known && (earliest > 0 || latest < 0) {
				t.Fatalf("seed %d: the date is from %v to %v off, with skews %v", seed, earliest, latest, skews)
			}
		}
		if tie := whole && regions == 2; known == tie {
			t.Fatalf("seed %d: with skews %v, the date is known: %v", seed, skews, known)
		}
	}
}

// Clocks abroad grow vague as they stay silent, until they would bear anything out.
func TestALongCutLetsNoWrongNeighboursPrevail(t *testing.T) {
	const skew = 6 * time.Second
	m := newMachine()
	for far := range topology.NodeID(3) {
		m.ask(10+far, 1, 0, 30*ms, 30*ms)
	}
	for cut := range 400 {
		m.pass(time.Second)
		m.ask(1, 0, skew, ms, ms)
		m.ask(2, 0, skew, ms, ms)
		if earliest, _, known := m.bounds(); known && earliest > 0 {
			t.Fatalf("after %d s, the date is %v ahead", cut, earliest)
		}
	}
	if trouble := m.Status().Trouble(); trouble != "" {
		t.Errorf("status blames the clock for a cut: %s", trouble)
	}
	for far := range topology.NodeID(3) {
		m.ask(10+far, 1, 0, 30*ms, 30*ms)
	}
	if earliest, latest, known := m.bounds(); !known || earliest > 0 || latest < 0 {
		t.Errorf("after the cut, the date is from %v to %v off, and known: %v", earliest, latest, known)
	}
}
