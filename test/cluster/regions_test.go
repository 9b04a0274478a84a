package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

// regionFaults are the ways in which a region goes dark, and comes back.
var regionFaults = []struct{ verb, undo string }{
	{"wipe", "start"}, {"pause", "resume"}, {"cut", "heal"}, {"cut-from", "heal"}, {"cut-to", "heal"},
}

func TestARegionGoesDarkAndReturns(t *testing.T) {
	t.Parallel()
	for _, f := range regionFaults {
		t.Run(f.verb, func(t *testing.T) {
			w := start(t)
			keys := newKeys(usWest)
			w.underLoad(func() {
				w.incrementAll(usWest, keys...)
				w.fault(f.verb, usWest)
				w.incrementAll(usEast, keys...)
				w.awaitHome(usEast, usEast, true, keys...) // the nearest live region
				w.fault(f.undo, usWest)
				w.awaitHome(usWest, usWest, true, newKeys(usWest)...)
				w.incrementAll(usWest, keys...)
			})
			w.expectEverywhere(3, keys...)
		})
	}
}

func TestOnlyAThirdRegionHasTheLastWrites(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.fault("cut", usEast) // the heir, which therefore misses what follows
	for range 3 {
		w.incrementAll(usWest, keys...)
	}
	w.fault("wipe", usWest)
	w.fault("heal", usEast)
	w.incrementAll(usEast, keys...)
	for _, region := range w.othersThan(usWest) {
		w.expectAll(region, "strong", 4, keys...)
	}
}

func TestAHomeIsCutOff(t *testing.T) {
	w := start(t)
	key := newKey(usWest)
	w.must(w.do(usWest, "SET", key, "before").Err())
	w.fault("cut", usWest)
	w.eventually("the home to refuse writes", func() error {
		err := w.do(usWest, "SET", key, "tail").Err()
		if err == nil {
			t.Fatal("a cut-off home confirmed a write")
		}
		if hasCode(err, "TRYAGAIN") {
			return nil
		}
		return err
	})
	w.eventually("a new home", func() error {
		return w.do(usEast, "HS.DO", key, "ONCE", "newer", "RUN", 3, "SET", key, "newer").Err()
	})
	time.Sleep(history.StalenessBound)
	for _, level := range []string{"bounded", "session", "strong"} {
		if got, err := w.do(usWest, "HS.DO", key, "READ", level, "RUN", 2, "GET", key).Result(); !hasCode(err, "TRYAGAIN") {
			t.Errorf("a %s read in the cut-off region gave %v, %v", level, got, err)
		}
	}
	w.fault("heal", usWest)
	w.awaitHome(usWest, usWest, true, newKeys(usWest)...)
	w.expectEverywhere("newer", key)
}

func TestEveryOtherRegionStops(t *testing.T) {
	w := start(t)
	key := newKey(euWest)
	w.incrementAll(euWest, key)
	w.fault("pause", w.othersThan(euWest)...)
	w.expectNoConfirmation(euWest, key)
	w.fault("resume", w.othersThan(euWest)...)
	w.incrementAll(euWest, key)
}

func TestBystandersAreNeverRefused(t *testing.T) {
	w := start(t)
	w.run("when one link is cut", func(w world) {
		w.fault("cut", usWest, usEast)
		defer w.fault("heal")
		w.expectNoRefusals(w.cluster.Regions)
	})
	w.awaitReady()
	w.run("when another region dies", func(w world) {
		w.fault("kill", usEast)
		w.expectNoRefusals(w.othersThan(usEast))
	})
}

// expectNoRefusals has each region write its own users and read everyone's, for
// longer than any lease or staleness bound.
func (w world) expectNoRefusals(regions []string) {
	keys := map[string][]string{}
	var all []string
	for _, region := range regions {
		keys[region] = newKeys(region)
		all = append(all, keys[region]...)
	}
	for began := time.Now(); time.Since(began) < 2*history.StalenessBound; {
		for _, region := range regions {
			writes := w.pipeline(region, keys[region], increment)
			reads := w.pipeline(region, all, func(key string) []any { return []any{"HS.DO", key, "READ", "bounded", "RUN", 2, "EXISTS", key} })
			if writes.err != nil || reads.err != nil {
				w.Fatalf("%v after the fault, %s gave %v to writes and %v to reads", time.Since(began), region, writes.err, reads.err)
			}
		}
	}
}

func TestARegionIsDrainedForMaintenance(t *testing.T) {
	w := start(t)
	w.underLoad(func() {
		keys := newKeys(euNorth)
		w.incrementAll(euNorth, keys...)
		w.must(w.cluster.Admin(w.Context(), euNorth, "DRAIN"))
		w.awaitHome(euNorth, euNorth, false, keys...)
		w.incrementAll(euNorth, keys...)
		w.must(w.cluster.Admin(w.Context(), euNorth, "UNDRAIN"))
		w.awaitHome(euNorth, euNorth, true, newKeys(euNorth)...)
		w.expectAll(euNorth, "session", 2, keys...)
	})
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := start(t)
			var faults strings.Builder
			defer func() { t.Logf("the faults were:\n%s", &faults) }() // after any failure
			_, report, err := verify.Run(t.Context(), w.cluster, verify.Options{
				Duration: 25 * time.Second, Seed: seed, Faults: verify.FaultNames(), Binary: devtest.Binary(t), Check: untimed, Log: &faults,
			})
			w.must(err)
			w.expectPass(report)
		})
	}
}
