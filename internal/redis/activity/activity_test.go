package activity

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestRatesAreTrueWhetherOrNotTheRingReachesBack(t *testing.T) {
	for _, perSecond := range []int{100, 10_000} { // samples
		s, now := new(Samples), time.Duration(0)
		for i := range 10 * perSecond {
			key := fmt.Sprintf("cart:{u%d}", i)
			if now += time.Second / time.Duration(perSecond); i%10 == 0 {
				key = "cart:{hot}"
			}
			s.Add(now, []byte(key), 0, i%20 == 0)
		}
		rates := map[string]Rate{}
		s.Recent(now, func(name string, _ topology.Slot, r Rate) { rates[name] = rates[name].Plus(r) })
		if got, want := rates["hot"], float64(perSecond*CallsPerSample/20); math.Abs(got.Reads/want-1) > 0.1 || math.Abs(got.Writes/want-1) > 0.1 {
			t.Errorf("the hot user has %v, and should have %v of each", got, want)
		}
		if hot, cold := s.Frequency(now, []byte("cart:{hot}")), s.Frequency(now, []byte("pay:{hot}")); hot < 30 || cold != 0 {
			t.Errorf("the frequencies are %d and %d", hot, cold)
		}
		s.Recent(now+time.Minute, func(name string, _ topology.Slot, _ Rate) { t.Fatalf("%s is still busy", name) })
	}
}

// The bounds are over ten standard deviations wide.
func TestNoPlaceInARepeatedPipelineEscapesSampling(t *testing.T) {
	var tally Tally
	var sampled [CallsPerSample]int
	for i := range 1000 * CallsPerSample * len(sampled) {
		if tally.Samples() {
			sampled[i%len(sampled)]++
		}
	}
	for place, n := range sampled {
		if n < 650 || n > 1350 {
			t.Errorf("place %d has %d samples, of about 1,000", place, n)
		}
	}
}

func TestAFloodOfSlowCallsHidesNoSlowerOne(t *testing.T) {
	var l SlowLog
	if !l.Wants(time.Second, SlowRead) || l.Wants(time.Second, SlowRead+1) || !l.Wants(time.Second, 3*SlowRead) || !l.Wants(2*time.Second, SlowRead) {
		t.Error("the wrong calls are logged")
	}
	for range SlowEntries + 5 {
		l.Add(SlowEntry{})
	}
	if entries := l.Entries(); len(entries) != SlowEntries || entries[0].ID != SlowEntries+4 {
		t.Errorf("there are %d entries, from %d down", len(entries), entries[0].ID)
	}
}
