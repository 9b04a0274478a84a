package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// overload makes the turns of a region's nodes long, and keeps them busy with writes.
func (w *world) overload(region topology.Region) (relief func()) {
	var reliefs []func()
	for i, p := range w.nodesIn(region) {
		writer := w.probe(w.gateway(region), w.homed(region, fmt.Sprint("user", i)), false)
		reliefs = append(reliefs, w.slow(p, slowness{work: 40 * millisecond}), func() { w.stop(writer) })
	}
	return all(reliefs...)
}

func (w *world) replaceOverloadedLeader() {
	leader := w.leader(usEast)
	defer w.overload(usEast)()
	user := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
	w.run(2 * second)
	const elected = "leading the cell"
	restart, before, diedAt := w.kill(leader), w.coverage[elected], w.now
	w.run(second)
	w.expect(w.coverage[elected] > before && w.leader(usEast) != leader && w.leader(usEast).cells()[0].Announcement() != nil, "the cell has no leader")
	w.run(2 * second)
	w.stop(user)
	w.expect(user.outage(diedAt) <= second, "writes failed for %v", user.outage(diedAt))
	restart()
}

func TestOverloadedFollowersStillReplaceADeadLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(scriptSeeds) {
		w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
		w.undated = seed < 2
		w.play(t, seed, (*world).replaceOverloadedLeader)
	}
}

func TestOverloadedFollowersReplaceADeadLeaderWithinASecondInEverySeed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "overloaded-failover-is-late", func(t testing.TB) {
		for seed := range uint64(200) {
			w := newWorld(newRandom(seed), referenceLayout(), flaggedTrace())
			if err := w.attempt(func() {
				w.await(recoveryTime, w.unsettled)
				w.run(1500 * millisecond)
				w.replaceOverloadedLeader()
			}); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	})
}

func TestAnOverloadedLeaderThatReachesNoOtherRegionHandsOver(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		defer w.overload(usEast)()
		user := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
		w.run(2 * second)
		abroad := slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return slices.Contains(w.nodesIn(usEast), p) })
		heal, cutAt := w.cut([]*process{w.leader(usEast)}, bothWays, abroad), w.now
		w.run(2 * timing.Steady)
		w.stop(user)
		w.expect(user.outage(cutAt) < 2*timing.Steady, "writes failed for %v", user.outage(cutAt))
		heal()
	})
}

func TestAGatewayLearnsOfItsLeadersStrain(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		strain := func() call.Strain {
			c, ended := &call.Call{Request: call.Request{Kind: call.Home, Stream: call.Stream(w.nextStream()), Partition: []byte("user")}}, false
			c.Done = func(*call.Call) { ended = true }
			via := w.gateway(usEast).life
			via.deliver(via.host.Prepare(c))
			w.until("an answer", func() bool { return ended })
			return c.Strain
		}
		relief := w.slow(w.leader(usEast), slowness{work: 40 * millisecond})
		w.run(second)
		w.expect(strain() == call.MaxStrain, "an overloaded leader shows a strain of %d", strain())
		relief()
		w.run(2 * second)
		w.expect(strain() == 0, "an idle leader shows a strain of %d", strain())
	})
}

// Their turns are longer than their campaigns are apart. A second round came too late for the lane's lease.
func TestOverloadedFollowersDoNotSplitTheVote(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 12, func(w *world) {
		leader := w.leader(usEast)
		defer w.overload(usEast)()
		user := w.probe(w.gateway(usEast), w.homed(usEast, "user"), false)
		w.run(2 * second)
		term, restart := leader.cells()[0].Group().Term(), w.kill(leader)
		w.run(1500 * millisecond)
		w.stop(user)
		rounds := w.leader(usEast).cells()[0].Group().Term() - term
		w.expect(rounds == 1 && w.coverage[takeover] == 0, "%d rounds, and %d takeovers", rounds, w.coverage[takeover])
		restart()
	})
}

// That is just what an overloaded node does, as it adds reactors.
func TestMovingAShardToAnotherReactorHidesNoStrain(t *testing.T) {
	t.Parallel()
	var most call.Strain
	play(t, func(w *world) {
		sick := w.leader(usEast)
		for len(sick.life.reactors) == 1 {
			w.kill(sick)()
			w.run(second)
		}
		w.until("its lead", func() bool { return w.leader(usEast) == sick })
		defer w.slow(sick, slowness{work: 40 * millisecond})()
		strain := sick.life.host.Strain
		for range 3000 { // it takes a second to fade
			before := strain()
			w.run(millisecond)
			w.expect(int(before)-int(strain()) < int(call.MaxStrain)/4, "the strain has dropped from %d to %d", before, strain())
			most = max(most, before)
		}
	})
	if most < call.MaxStrain && !testing.Short() {
		t.Errorf("the strain rose only to %d", most)
	}
}
