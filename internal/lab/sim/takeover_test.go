package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
)

var regionFaults = map[string]func(*world, topology.Region) (end func()){
	"wipe":     func(w *world, r topology.Region) func() { return w.wipe(w.nodesIn(r)...) },
	"pause":    func(w *world, r topology.Region) func() { return w.pause(w.in(r)...) },
	"cut":      func(w *world, r topology.Region) func() { return w.isolate(r, bothWays) },
	"cut-from": func(w *world, r topology.Region) func() { return w.isolate(r, outward) },
	"cut-to":   func(w *world, r topology.Region) func() { return w.isolate(r, inward) },
}

func TestLostRegionsUsersAreWritableWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	for name, fault := range regionFaults {
		for lost := range topology.Region(4) {
			t.Run(name+"/"+regionNames[lost], func(t *testing.T) {
				t.Parallel()
				playOn(t, referenceLayout(), 1, func(w *world) {
					nearest, partition := w.cluster.ByDistance(lost)[1], w.homed(lost, "user")
					w.must(w.move(w.gateway(lost), partition, lost))
					clients := w.startWorkload(400*millisecond, 0)
					home := w.probe(w.gateway(lost), partition, true)
					w.run(w.between(second, 2*second))

					end, began := fault(w, lost), w.now
					home.stopped = true
					elsewhere := w.probe(w.gateway(nearest), partition, true)
					w.run(4 * second)
					w.stop(elsewhere)
					outage := elsewhere.outage(began)
					w.expect(outage <= 3*second, "the users were not writable for %v", outage)
					w.expect(w.home(w.gateway(nearest), partition) == regionNames[nearest], "the lane did not go to the nearest region")

					end()
					t.Logf("writable after %v, and lanes back after %v", outage, w.await(20*second, w.unsettled))
					clients.stopped = true
				})
			})
		}
	}
}

func TestTakerFetchesWritesThatOnlyAThirdRegionHolds(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		// Neither a relay nor a fetch may bring the writes to the taker early.
		w.apart(regions(usWest), bothWays, usEast, euWest)
		mend := w.apart(regions(euNorth), outward, usEast, euWest)
		var last *request
		for range 5 {
			last = w.write(w.gateway(usWest), partition)
			w.run(10 * millisecond)
		}
		w.must(last)
		w.expect(w.last(usEast, usWest) < w.last(euNorth, usWest), "the taker has the writes already")
		w.wipe(w.nodesIn(usWest)...)
		mend()

		w.run(3 * second)
		w.expect(w.home(w.gateway(usEast), partition) == "us-east", "us-east did not take over")
		w.expect(w.must(w.write(w.gateway(usEast), partition)).Position == 6, "confirmed writes were lost")
	})
}

func TestCutOffHomeRefusesAndItsTailNeverSurfaces(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(euWest, "user")
		w.must(w.write(w.gateway(euWest), partition))
		heal, began := w.isolate(euWest, bothWays), w.now
		inside := w.probe(w.gateway(euWest), partition, false)
		w.run(3 * second)
		w.stop(inside)
		for _, r := range inside.requests {
			age := r.Start - began
			w.expect(r.Kind != history.Write || r.Outcome != history.OK, "a write was confirmed")
			w.expect(r.Kind != history.Write || age < second || r.Outcome == history.Refused, "a write after %v was not refused", age)
			w.expect(age < 2*second || r.Outcome == history.Refused && r.End-r.Start < 10*millisecond, "a %s after %v was not refused at once", r.Kind, age)
		}
		w.expect(w.last(euWest, euWest) > w.last(euNorth, euWest), "the home has no unconfirmed tail")

		newer := w.must(w.write(w.gateway(euNorth), partition))
		heal()
		w.await(recoveryTime, w.unsettled)
		w.expect(newer.Position == 2 && w.must(w.write(w.gateway(euWest), partition)).Position == 3, "the tail has surfaced")
	})
}

func TestOneNodeHoldsItsUsersUpForASecondAtMost(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world, ...*process) func(){
		"death": (*world).kill, "pause": (*world).pause, "wipe": (*world).wipe,
	} {
		for index := range topology.CellSize {
			t.Run(fmt.Sprintf("%s/%d", name, index+1), func(t *testing.T) {
				t.Parallel()
				play(t, func(w *world) {
					home := w.probe(w.gateway(usEast), w.homed(usEast, "user"), true)
					partner := w.probe(w.gateway(usWest), w.homed(usWest, "user"), true)
					w.run(w.between(200*millisecond, 400*millisecond))
					end := fault(w, w.nodesIn(usEast)[index])
					w.run(2 * second)
					end()
					w.run(4 * second) // the lead goes back to the first node, too
					w.stop(home, partner)

					var longest time.Duration
					for _, r := range append(home.requests, partner.requests...) {
						w.expect(r.Outcome == history.OK, "a request failed: %+v", r.Op)
						longest = max(longest, r.End-r.Start)
					}
					t.Logf("longest wait %v", longest)
					w.expect(longest <= second, "a request waited %v", longest)
					w.expect(w.coverage[takeover] == 0, "a lane was taken over")
				})
			})
		}
	}
}

// probeAll writes each region's own partition, and its farthest region's.
func (w *world) probeAll(except topology.RegionSet) (probers []*prober) {
	for region := range topology.Region(w.regions) {
		if far := w.cluster.ByDistance(region)[w.regions-1]; !except.Has(region) {
			probers = append(probers, w.probe(w.gateway(region), w.homed(region, "user"), false))
			if !except.Has(far) {
				probers = append(probers, w.probe(w.gateway(region), w.homed(far, "user"), false))
			}
		}
	}
	return probers
}

func (w *world) expectNoRefusals(probers []*prober) {
	w.stop(probers...)
	for _, p := range probers {
		w.expect(p.failure() == "", "a request failed: %s", p.failure())
	}
}

func TestCutLinkRefusesNothing(t *testing.T) {
	t.Parallel()
	for a := range topology.Region(4) {
		for b := a + 1; b < 4; b++ {
			for _, d := range []direction{outward, inward, bothWays} {
				t.Run(fmt.Sprintf("%s %s %s", regionNames[a], d, regionNames[b]), func(t *testing.T) {
					t.Parallel()
					playOn(t, referenceLayout(), 1, func(w *world) {
						probers := append(w.probeAll(0), w.probe(w.gateway(a), w.homed(b, "user"), false))
						w.run(w.between(200*millisecond, 400*millisecond))
						heal := w.apart(regions(a), d, b)
						w.run(2500 * millisecond)
						heal()
						w.run(500 * millisecond)
						w.expectNoRefusals(probers)
						w.expect(w.coverage[takeover] == 0, "a lane was taken over")
					})
				})
			}
		}
	}
}

func TestLostRegionRefusesNothingHomedElsewhere(t *testing.T) {
	t.Parallel()
	for lost := range topology.Region(4) {
		t.Run(regionNames[lost], func(t *testing.T) {
			t.Parallel()
			playOn(t, referenceLayout(), 1, func(w *world) {
				probers := w.probeAll(topology.RegionSet(0).With(lost))
				w.run(300 * millisecond)
				restart := w.wipe(w.nodesIn(lost)...)
				w.run(3 * second)
				restart()
				w.await(20*second, w.unsettled)
				w.expectNoRefusals(probers)
			})
		})
	}
}

func TestDrainRefusesNothing(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(euWest, "user")
		w.run(3 * second) // until the others are steady enough to be given lanes
		probers := []*prober{w.probe(w.gateway(euWest), partition, false)}
		w.insist(euWest, call.Drain, 0)
		w.run(2 * second)
		w.expect(w.home(w.gateway(euWest), partition) == "eu-north", "the lane has not left")
		w.insist(euWest, call.Undrain, 0)
		w.await(5*second, w.unsettled)
		w.expectNoRefusals(probers)
	})
}

// Its neighbour needs a region that is 130 ms away. The lease, 50 ms and one round trip make 1.2 s.
func TestATakeoverAsksForConsentBeforeTheLeaseEnds(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.run(w.between(second, 2*second))
		began, restart := w.now, w.kill(w.nodesIn(euNorth)...)
		w.until("a takeover", func() bool { return w.coverage[takeover] > 0 })
		w.expect(w.now-began < 1230*millisecond, "the takeover took %v", w.now-began)
		restart()
	})
}
