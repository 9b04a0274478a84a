package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Ordinary faults that lose no disk, with small logs. Then ONE loss, with no custody veto:
// a region, one disk in each region, or two disks of one cell. It comes at a random instant,
// or just after a destructive step is logged.
//
//	go test -c -o loss.test ./internal/lab/sim
//	./loss.test -test.run TestLossFuzz -test.timeout 0 -seeds 1-100000 -loss.workers 8
//	./loss.test -test.run TestLossFuzz -seeds 123 -events    # replay
//
// A failing seed prints "FAIL seed N". The bracket gives each region's state at the loss, by
// shard: L = loading a copy, then the replicas that
// hold data; * marks the region that was destroyed.
var (
	lossWorkers = flag.Int("loss.workers", 1, "seeds at a time")
	lossBudget  = flag.Duration("loss.budget", 0, "stop after this long")
	lossRelay   = flag.String("loss.relay", "", "only one of: regions, nodes, both, chain")
	lossMode    = flag.String("loss.mode", "", "only one of: region, each, two, none")
)

func TestLossFuzz(t *testing.T) {
	first, last := uint64(1), uint64(20)
	if n, _ := fmt.Sscanf(*seedsFlag, "%d-%d", &first, &last); n == 1 {
		last = first
	}
	var mu sync.Mutex
	var taken atomic.Uint64
	var wg sync.WaitGroup
	total, began := Coverage{}, time.Now()
	for range *lossWorkers {
		wg.Go(func() {
			for seed := first + taken.Add(1) - 1; seed <= last && (*lossBudget == 0 || time.Since(began) < *lossBudget); seed = first + taken.Add(1) - 1 {
				kind, coverage, err := lossRun(seed)
				mu.Lock()
				total["seeds"]++
				for event := range coverage {
					if destructive(event) || strings.HasPrefix(event, "loss: ") {
						total[event]++
					}
				}
				if err != nil {
					why := strings.ReplaceAll(err.Error(), "\n", " |")
					t.Fail()
					fmt.Printf("FAIL seed %d %s: %s\n", seed, kind, why[:min(len(why), 300)])
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	for _, event := range slices.Sorted(maps.Keys(total)) {
		fmt.Println("  ", total[event], event)
	}
}

func destructive(event string) bool {
	return slices.ContainsFunc([]string{"rebuilding the", "rebuild has lost", "discarding", "left its cell", "loading a copy of", "loaded a copy", "merging", "replacing entries"},
		func(s string) bool { return strings.Contains(event, s) })
}

// holding says how a region's cell of a shard stands, and which running members have data.
func (w *world) holding(region topology.Region, shard topology.Shard) (state string, empty []*process) {
	full := 0
	for _, p := range w.nodesIn(region) {
		for _, c := range p.cells() {
			switch lanes := c.Lanes(); {
			case c.Shard() != shard || !slices.Contains(c.Group().Members().Voters, p.node.ID):
			case c.Group().Last().Index == 0:
				empty = append(empty, p)
			case lanes.Loading:
				state = "L"
			}
		}
	}
	full = topology.CellSize - len(empty)
	return fmt.Sprint(state, full), empty
}

// exposed turns the custody's veto around: it returns a loss of the allowed kinds that would
// leave some write without a holder, if there is one.
func (w *world) exposed() (mode string, holders []*process) {
	for shard := range topology.Shard(w.shards) {
		for id := range lane.ID(w.regions) {
			if w.owed(shard)[id] == (lane.Point{}) {
				continue
			}
			holders := w.holders(shard, id)
			count, most := make(map[topology.Region]int), 0
			for _, p := range holders {
				count[p.node.Region]++
				most = max(most, count[p.node.Region])
			}
			if len(count) == 1 {
				return "region", holders
			} else if len(count) > 1 && most == 1 {
				return "each", holders
			}
		}
	}
	return "", nil
}

func lossRun(seed uint64) (kind string, _ Coverage, _ error) {
	random := newRandom(seed)
	l := randomLayout(random)
	l.regions, l.nodesPerRegion, l.shards = pick(random, 2, 3, 3, 3, 4, 4), pick(random, 3, 3, 3, 4, 5), pick(random, 1, 1, 1, 2)
	l.segmentBytes, l.keptSegments = pick(random, 1<<10, 4<<10, 16<<10), pick[uint32](random, 2, 2, 4, 16)
	l.limits.ChunkBytes, l.limits.BatchBytes = pick(random, 512, 1<<10, 4<<10), pick(random, 256, 1<<10, 4<<10)
	l.limits.DirtyBytes = pick[int64](random, 16<<10, 1<<20, 1<<20)
	l.limits.CheckpointInterval = pick(random, 300*millisecond, 2*second, 30*second, 30*second)
	l.diskTime, l.lostAfter = pick(random, 300*microsecond, 2*millisecond, 10*millisecond), pick(random, 0, 2*second)
	l.bandwidth = pick(random, 0, 0, 200<<10, 1<<20)
	// A relay of nodes needs logs that outlast a checkpoint, and one of regions needs slow fetches.
	relay := pick(random, "", "regions", "regions", "nodes", "nodes", "both", "chain", "chain")
	if *lossRelay != "" {
		relay = *lossRelay
	}
	switch relay {
	case "chain":
		l.regions, l.shards, l.bandwidth = pick(random, 3, 3, 3, 4), 1, 0
		l.segmentBytes, l.keptSegments, l.limits.BatchBytes = 64<<10, 4, 256
		l.limits.CheckpointInterval, l.limits.DirtyBytes = pick(random, 300*millisecond, 2*second), 1<<20
	case "nodes":
		l.segmentBytes, l.keptSegments = pick(random, 8<<10, 16<<10), pick[uint32](random, 4, 8)
		l.limits.CheckpointInterval, l.limits.DirtyBytes = 30*second, 1<<20
	case "regions":
		l.regions, l.shards = pick(random, 3, 3, 4), 1
		l.segmentBytes, l.keptSegments, l.limits.BatchBytes = pick(random, 16<<10, 32<<10), pick[uint32](random, 2, 4), 256
		l.limits.CheckpointInterval = pick(random, 300*millisecond, 2*second)
	}
	mode := pick(random, "region", "region", "each", "each", "two")
	if *lossMode != "" {
		mode = *lossMode
	}
	w := newWorld(random, l, flaggedTrace())
	w.tracef(nil, "seed %d: %+v", seed, l)
	kind = fmt.Sprintf("r%d n%d s%d %s before-loss", l.regions, l.nodesPerRegion, l.shards, mode)
	err := w.attempt(func() {
		w.await(recoveryTime, w.unsettled)
		for i := range pick(random, 10, 40, 80) {
			r := w.anyRegion()
			w.writeLarge(w.gateway(r), w.homed(r, fmt.Sprint("old", i)), 1500)
			w.run(10 * millisecond)
		}
		clear(w.coverage)
		clients := w.startWorkload(pick(random, 200*millisecond, 600*millisecond), pick(random, 0, 0.02, 0.15))
		clients.freight = 0
		n := &nemesis{world: w}
		burst := func(r topology.Region) func() {
			via, gap := pick(random, r, w.nearest(r)), pick(random, 4*millisecond, 20*millisecond)
			for i := range pick(random, 10, 40, 80) {
				w.after(time.Duration(i)*gap, func() {
					if !clients.stopped {
						w.writeLarge(w.gateway(via), w.homed(r, fmt.Sprint("burst", i%8)), 1500)
					}
				})
			}
			return nil
		}
		// everywhere does the same in each region, as a rollout or a power cut does.
		everywhere := func(choose func(topology.Region) []*process) (nodes []*process) {
			for r := range topology.Region(w.regions) {
				nodes = append(nodes, choose(r)...)
			}
			return nodes
		}
		nth := func() []*process {
			i := pick(random, 0, random.IntN(l.nodesPerRegion))
			return everywhere(func(r topology.Region) []*process { return w.nodesIn(r)[i : i+1] })
		}
		followers := func(r topology.Region) []*process { return others(w.nodesIn(r), w.leader(r)) }
		all := []func() func(){
			func() func() { return n.halt(n.victim()) },
			func() func() { return n.halt(n.victim(), n.victim()) },
			func() func() { return n.halt(w.nodesIn(n.focus)...) },
			func() func() { return n.halt(w.nodes()...) },
			func() func() { return n.halt(nth()...) },
			func() func() { return n.halt(everywhere(followers)...) },
			n.restartWithoutOne,
			n.shutDown,
			func() func() { return w.pause(n.victim()) },
			func() func() { return w.pause(nth()...) },
			func() func() { return w.freeze(n.victim()) },
			func() func() { return w.isolate(n.focus, n.direction()) },
			func() func() { return w.isolate(n.focus, bothWays) },
			func() func() { return w.isolate(n.focus, bothWays) },
			func() func() { return w.split(n.focus, w.anyRegionBut(n.focus), bothWays) },
			func() func() { return w.cut(w.in(n.focus), n.direction(), w.in(w.anyRegionBut(n.focus))) },
			func() func() { return n.unplug(n.victim()) },
			func() func() {
				return w.throttle(w.anyRegionBut(n.focus), n.focus, pick(random, 10<<10, 30<<10, 100<<10))
			},
			func() func() { return w.fillDisks(n.shortage(), n.victim()) },
			func() func() { return w.fillDisks(headroom.Tight, w.nodes()...) },
			func() func() { return w.fillDisks(n.shortage(), nth()...) },
			func() func() { return w.slow(n.victim(), n.sickness()) },
			n.reshuffle,
			n.reshuffle,
		}
		kinds := []func() func(){func() func() { return burst(n.focus) }}
		for range pick(random, 2, 3, 5, 24) {
			kinds = append(kinds, pick(random, all...))
		}
		// In a relay, regions or nodes take turns at being away under a heavy load, each
		// leaving at about the time that the last returns.
		legs := map[string][]func() func(){
			"regions": {all[2], all[12], all[12], all[14], all[17]},
			"nodes":   {all[3], all[4], all[4], all[4], all[5], all[9], all[20], all[22]},
		}
		legs["both"] = slices.Concat(legs["regions"], legs["nodes"])
		var leg func()
		leg = func() {
			if n.over {
				return
			}
			n.focus = w.anyRegionBut(n.focus)
			away := w.between(pick(random, 0, 2*second, 2*second), pick(random, 3*second, 7*second))
			if end := pick(random, legs[relay]...)(); end != nil {
				w.after(away, end)
			}
			busy := w.anyRegionBut(n.focus)
			for range pick(random, 0, 1, 2, 4) {
				home := pick(random, n.focus, w.anyRegion(), busy)
				w.after(w.between(0, away), func() { burst(home) })
			}
			w.after(max(0, away+w.between(-second, pick(random, 0, second, 5*second, 9*second))), leg)
		}
		// A chain leaves two regions each ahead of the other in some lane, and behind the third's log.
		if relay == "chain" {
			slow := w.anyRegion()
			hub := pick(random, w.nearest(slow), w.anyRegionBut(slow))
			var rest []*process
			for r := range topology.Region(w.regions) {
				if r != slow && r != hub {
					rest = append(rest, w.nodesIn(r)...)
				}
			}
			stock := func(home topology.Region, name string, writes int, gap time.Duration) {
				for i := range writes {
					w.writeLarge(w.gateway(hub), w.homed(home, fmt.Sprint(name, i%50)), 2000)
					w.run(gap)
				}
			}
			clients.stopped = true
			heal := w.isolate(slow, bothWays)
			w.run(3 * second)
			stock(slow, "pair", pick(random, 70, 90, 90), 10*millisecond)
			w.run(3 * second)
			heal()
			back := n.halt(rest...)
			stock(hub, "b", pick(random, 12, 16, 20), 220*millisecond)
			stock(hub, "c", 200, 3*millisecond)
			w.run(w.between(0, pick(random, second, 4*second)))
			n.focus = slow
			w.after(w.between(0, pick(random, 3*second, 10*second)), pick(random, all[2], all[12])())
			back()
			clients = w.startWorkload(600*millisecond, 0.02)
			clients.freight = 0
		} else if relay != "" {
			leg()
		}
		strike := func() {
			if !n.over && (relay == "" || w.chance(0.1)) {
				if end := pick(random, kinds...)(); end != nil {
					w.after(w.between(0, pick(random, 100*millisecond, second, 5*second, 9*second, 9*second)), end)
				}
			}
		}

		began, span, aimed := w.now, w.between(8*second, 30*second), w.chance(0.8)
		if relay == "chain" {
			span = w.between(0, 10*second)
		}
		ambushes, due := pick(random, 0, 6), false
		w.overhear = func(p *process, event string) {
			if !destructive(event) || p.folder == nil {
				return
			}
			delay := w.between(0, pick(random, 3*millisecond, 50*millisecond, 300*millisecond, second))
			if aimed && w.now-began > span/2 && w.chance(0.25) {
				w.after(delay, func() { due = true })
			} else if ambushes > 0 && w.chance(0.3) {
				ambushes--
				w.after(delay, func() {
					n.focus = pick(random, p.node.Region, w.nearest(p.node.Region))
					strike()
				})
			}
		}
		// The worst instants: two replicas of a cell are empty, or a cell has erased its data.
		worst := 0
		ripe := func() bool {
			if !aimed || w.now-began < span/3 {
				return false
			}
			score := 0
			for r := range topology.Region(w.regions) {
				state, empty := w.holding(r, 0)
				if len(empty) >= 2 && mode == "each" || strings.ContainsAny(state, "EM") {
					score++
				}
			}
			rose := score > worst
			worst = score
			return rose && w.chance(0.3*float64(score))
		}
		// Most seeds wait for an instant at which the custody would have called the loss off.
		var marked []*process
		haste := pick(random, 0.001, 0.003, 0.01)
		if oracle := w.chance(0.6) && *lossMode == ""; oracle {
			aimed, span = false, span+15*second
			ripe = func() bool {
				if how, holders := w.exposed(); how != "" && w.chance(haste*map[string]float64{"region": 1, "each": 200}[how]) {
					mode, marked, due = how, holders, true
					w.cover("loss: exposed, " + how)
				}
				return false
			}
		}
		for w.now-began < span && !due {
			n.focus = w.anyRegion()
			strike()
			for end := w.now + w.between(0, pick(random, second, 4*second)); w.now < end && !due; {
				w.runUntil(5*millisecond, func() bool { return due })
				if ripe() {
					w.after(w.between(0, pick(random, 0, 100*millisecond, second)), func() { due = true })
				}
			}
		}
		n.over, w.overhear = true, nil

		// In each region, the disk that would be missed most.
		dearest := func(r topology.Region) []*process {
			_, empty := w.holding(r, 0)
			nodes, leader := w.shuffled(w.nodesIn(r)), w.leader(r)
			rank := func(p *process) int {
				switch {
				case slices.Contains(empty, p):
					return 3
				case p == leader && len(p.cells()) > 0:
					return 0
				case len(p.cells()) > 0 && !p.cells()[0].Group().Retired():
					return 1
				}
				return 2
			}
			if w.chance(0.85) {
				slices.SortStableFunc(nodes, func(a, b *process) int { return rank(a) - rank(b) })
			}
			return nodes
		}
		doomed := w.anyRegion()
		for range 3 {
			if state, _ := w.holding(doomed, 0); strings.ContainsAny(state, "EL") {
				doomed = w.anyRegion()
			}
		}
		if marked != nil {
			doomed = marked[0].node.Region
		}
		var victims []*process
		switch {
		case mode == "region":
			victims = w.nodesIn(doomed)
		case mode == "two":
			victims = dearest(doomed)[:2]
		case marked != nil:
			victims = marked
		case mode == "each":
			victims = everywhere(func(r topology.Region) []*process { return dearest(r)[:1] })
		}
		var states []string
		for shard := range topology.Shard(w.shards) {
			line := ""
			for r := range topology.Region(w.regions) {
				state, _ := w.holding(r, shard)
				if r == doomed && mode != "each" {
					state += "*"
				}
				line += " " + state
			}
			states = append(states, line[1:])
		}
		kind = fmt.Sprintf("r%d n%d s%d %s [%s] at %v", l.regions, l.nodesPerRegion, l.shards, mode, strings.Join(states, " / "), w.now)
		w.cover("loss: " + mode)
		if at := strings.Join(states, " "); strings.Contains(at, "E") {
			w.cover("loss: while a region was erased")
		} else if strings.Contains(at, "1") {
			w.cover("loss: while two replicas of a cell were empty")
		}
		if w.chance(0.5) {
			w.reboot(victims...)
		}
		w.wipe(victims...)
		w.run(w.between(0, pick(random, 0, second, 8*second)))
		clients.stopped = true
		w.endFaults()
		w.runUntil(2*second, func() bool { return false })
		w.await(2*time.Minute, w.unsettled)
		w.conclude()
	})
	return kind, w.coverage, err
}
