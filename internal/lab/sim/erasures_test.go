package sim

import (
	"strings"
	"testing"
)

// Each script here lets a replica give something up, and at once destroys what the fault model
// allows. The steps are listed in journal/decisions/erasures.md.

// One member lags while another leaves, so the leaver is among a write's few holders.
func TestAnyLossMayFollowARetirement(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.nodesPerRegion = 4
	for lost := range 4 {
		playOn(t, l, scriptSeeds, func(w *world) {
			partition, nodes := w.homed(usWest, "user"), w.nodesIn(usEast)
			w.reassign(nodes[3], nil, nodes[2:3])
			w.until("the fourth voter", func() bool { return len(nodes[2].cells()[0].Group().Members().Voters) == 4 })
			heal := w.apart(regions(usWest, usEast), outward, euWest, euNorth)
			slow := w.freeze(nodes[1])
			w.must(w.write(w.gateway(usWest), partition))
			w.until("the retirement", func() bool { return nodes[2].cells()[0].Group().Retired() })
			w.reboot(nodes...)
			w.wipe(append(w.nodesIn(usWest), nodes[lost])...)
			slow()
			heal()
			w.endFaults()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// A former leader has applied writes that the copy lacks, and goes back as it switches to that.
func TestAnyLossMayFollowASwitchToAnOlderCopy(t *testing.T) {
	t.Parallel()
	wentBack := 0
	playOn(t, crampedLayout(), 6, func(w *world) {
		stop, former := w.strandBusyHalves(), w.leader(usEast)
		var heal, reconnect func()
		switched := false
		w.overhear = func(p *process, event string) {
			if p == former && heal == nil && strings.HasPrefix(event, "too far behind") {
				heal, reconnect = w.cut([]*process{former}, inward, others(w.nodesIn(usEast), former)), w.isolate(usWest, bothWays)
			}
			switched = switched || p == former && event == loaded
		}
		w.until("a merge under another leader", func() bool { return heal != nil && len(copies(w.nodesIn(usEast)...)) > 0 })
		if next := w.leader(usEast).cells()[0].Lanes().Applied(); !next.Covers(new(former.cells()[0].Lanes().Applied())) {
			wentBack++
		}
		heal()
		w.runUntil(recoveryTime, func() bool { return switched })
		w.expect(switched, "the former leader has not switched")
		w.wipe(pick(w.random, w.nodesIn(usWest), []*process{w.leader(usWest), w.leader(usEast), w.leader(euWest), w.leader(euNorth)})...)()
		reconnect()
		stop()
	})
	if wentBack == 0 {
		t.Error("no former leader was ahead")
	}
}
