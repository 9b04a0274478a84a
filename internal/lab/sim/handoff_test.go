package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A handoff from us-west to eu-north takes about 200 ms from the order to the new
// home's first confirmed write. Deaths come every millisecond around each local
// commit, and less often while messages cross.
var handoffSteps = []time.Duration{0, 1, 2, 3, 4, 20, 31, 32, 33, 34, 35, 50, 62, 64, 66, 80, 91, 92, 93, 94, 96, 100, 115, 130, 150, 185}

func TestDeathAtEachStepOfAHandoff(t *testing.T) {
	t.Parallel()
	victims := map[string]topology.Region{"old home": usWest, "old partner": usEast, "new home": euNorth, "new partner": euWest}
	for name, victim := range victims {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, step := range handoffSteps {
				playOn(t, referenceLayout(), 1, func(w *world) {
					partition := w.homed(usWest, "user")
					w.must(w.write(w.gateway(usWest), partition))
					w.move(w.leader(usWest), partition, euNorth)
					probers := []*prober{w.probe(w.gateway(usWest), partition, true), w.probe(w.gateway(euNorth), partition, false)}
					w.run(step * millisecond)
					w.wipe(w.nodesIn(victim)...)
					w.run(300 * millisecond)
					w.stop(probers...)

					w.run(3 * second)
					homes := map[string]bool{}
					for _, region := range w.cluster.ByDistance(victim)[1:] {
						homes[w.home(w.gateway(region), partition)] = true
					}
					w.expect(len(homes) == 1 && !homes[regionNames[victim]], "after a death at %d ms, the homes are %v", step, homes)
					w.must(w.write(w.gateway(w.anyRegionBut(victim)), partition))
				})
			}
		})
	}
}

func TestWritesBehindAHandoffGoToTheNewHome(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.move(w.gateway(usWest), partition, usEast)
		probers := []*prober{w.probe(w.gateway(usWest), partition, false), w.probe(w.gateway(usEast), partition, false)}
		w.run(500 * millisecond)
		w.expectNoRefusals(probers)
	})
}

// eu-north hears of the new home's write long before the handoff that it follows.
func TestNewHomesWritesAreAppliedAfterTheHandoff(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.run(second)
		heal := w.apart(regions(usWest), outward, euNorth)
		w.write(w.gateway(usWest), partition)
		w.must(w.move(w.gateway(usWest), partition, usEast))
		last := w.must(w.write(w.gateway(usEast), partition))
		w.run(second)
		heal()
		w.run(second)
		w.expect(w.must(w.read(w.gateway(euNorth), partition, history.Session)).ID == last.ID, "the old home's write came out on top")
	})
}

func TestSessionReadsItsWritesInEveryRegionAtOnce(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		s := w.newSession()
		for from := range topology.Region(w.regions) {
			for to := range topology.Region(w.regions) {
				partition := w.homed(from, "user")
				write := w.must(s.do(w.gateway(from), history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}))
				read := w.must(s.do(w.gateway(to), history.Op{Kind: history.Read, Partition: partition, Level: history.Session}))
				w.expect(read.ID == write.ID, "a write in %s was not read in %s", write.Region, read.Region)
			}
		}
	})
}

func TestGatewayFrozenBeforeATakeoverAndManyMovesIsRight(t *testing.T) {
	t.Parallel()
	const partitions, rounds = 500, 200
	playOn(t, referenceLayout(), 1, func(w *world) {
		all := func(via *process, op history.Op) (requests []*request) {
			for i := range partitions {
				if op.Partition = w.homed(usEast, fmt.Sprint(i)); op.Kind == history.Write {
					op.ID = w.nextWrite()
				}
				requests = append(requests, w.send(via, &request{Op: op}))
			}
			for _, r := range requests {
				w.must(r)
			}
			return requests
		}
		stale := w.gateway(euWest)
		all(stale, history.Op{Kind: history.Write})
		resume := w.pause(stale)

		w.wipe(w.nodesIn(usEast)...)
		w.kill(w.leader(euWest))
		w.run(3 * second)
		for round := range rounds {
			to := regions(usWest, euWest, euNorth)[round%3]
			all(w.gateway(euNorth), history.Op{Kind: history.Move, Home: regionNames[to]})
		}
		written := all(w.gateway(euNorth), history.Op{Kind: history.Write})

		resume()
		for i, r := range all(stale, history.Op{Kind: history.Read, Level: history.Strong}) {
			w.expect(r.ID == written[i].ID, "a wrong answer: %+v", r.Op)
		}
		for _, r := range all(stale, history.Op{Kind: history.Write}) {
			w.expect(r.Position == 3, "a wrong answer: %+v", r.Op)
		}
	})
}

func TestCutOffRegionStopsServingReads(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition := w.homed(usWest, "user")
		w.isolate(euNorth, inward)
		w.must(w.write(w.gateway(usWest), partition))
		w.run(history.StalenessBound)
		for _, level := range []history.Level{history.Bounded, history.Session, history.Strong} {
			r := w.wait(w.read(w.leader(euNorth), partition, level))
			w.expect(r.Outcome == history.Refused, "a stale %s read was not refused", level)
		}
	})
}

func TestPausedLeaderWakesUpDeposed(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		partition, old := w.homed(usWest, "user"), w.leader(usWest)
		heal := w.cut([]*process{old}, inward, w.processes)
		resume := w.pause(old)
		last := w.must(w.write(w.nodesIn(usWest)[1], partition))
		reads := []*request{w.read(old, partition, history.Session), w.read(old, partition, history.Strong)}
		resume()
		w.run(100 * millisecond)
		heal()
		for _, r := range reads {
			w.expect(w.wait(r).Outcome != history.OK || r.ID == last.ID, "a deposed leader answered")
		}
	})
}
