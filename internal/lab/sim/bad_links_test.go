package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/transport"
)

const linkStalls = "the link to a region stalls, so letters go around it where they can"

// losePackets sets the share that is lost between two regions, each way.
func (w *world) losePackets(a, b topology.Region, share float64) {
	for _, p := range w.nodesIn(a) {
		for _, q := range w.nodesIn(b) {
			w.network.link(p, q).packetLoss, w.network.link(q, p).packetLoss = share, share
		}
	}
}

// slowestWrite returns the longest wait of the writes that began in a span of time.
func (p *prober) slowestWrite(from, to time.Duration) (worst time.Duration) {
	for _, r := range p.requests {
		if r.Kind == history.Write && r.Start >= from && r.Start < to {
			worst = max(worst, r.End-r.Start)
		}
	}
	return worst
}

// visitors write from us-west and us-east to partitions that are pinned in the other.
func (w *world) visitors() (probers []*prober) {
	for home, visitor := range []topology.Region{usWest: usEast, usEast: usWest} {
		user := w.homed(topology.Region(home), "user")
		w.pin(user, topology.Region(home))
		probers = append(probers, w.probe(w.gateway(visitor), user, false))
	}
	return probers
}

func TestALossyLinkRefusesNothing(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		probers := w.visitors()
		w.losePackets(usWest, usEast, 0.25)
		w.run(12 * second)
		w.losePackets(usWest, usEast, 0)
		w.run(15 * second) // for the last timeout, and the link's proof
		mendedAt := w.now
		w.run(second)
		w.stop(probers...)
		for _, p := range probers {
			w.expect(p.failure() == "", "a request has failed: %s", p.failure())
			worst := p.slowestWrite(mendedAt, w.now)
			w.expect(worst < 80*millisecond, "a write took %v once the link was sound again", worst)
		}
		w.expectSeen(linkStalls)
	})
}

// A lossy link has such gaps all the time, and a former leader cannot repeat the calls that are stuck in one.
func TestAGapThatLettersGoAroundMovesNoLead(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		leader := w.leader(usWest)
		mend := w.cut([]*process{leader}, bothWays, w.nodesIn(usEast))
		w.run(600 * millisecond)
		mend()
		w.expect(w.leader(usWest) == leader, "the lead has moved")
		w.run(4 * second) // until the region no longer counts as just back
		defer w.cut([]*process{leader}, bothWays, w.nodesIn(usEast))()
		w.run(second)
		w.expect(w.leader(usWest) != leader, "the lead has stayed behind a cut")
	})
}

func TestAStalledLinkIsUsedIfThereIsNoWayAround(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 2
	playOn(t, l, scriptSeeds, func(w *world) {
		probers := w.visitors()
		w.network.link(w.leader(usWest), w.leader(usEast)).sockets[transport.Writes].arrives = w.now + 600*millisecond
		w.run(second)
		w.expectSeen(linkStalls)
		movedAt := w.now
		w.run(second)
		w.stop(probers...)
		for _, p := range probers {
			worst := p.slowestWrite(movedAt, w.now)
			w.expect(p.failure() == "" && worst < 80*millisecond, "a write took %v: %s", worst, p.failure())
		}
	})
}

func TestNeitherAPauseNorACutPassesForAStall(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		probers := w.visitors()
		for _, span := range []time.Duration{240 * millisecond, 600 * millisecond} {
			w.after(span, w.pause(w.leader(usEast)))
			w.run(2 * second)
			w.after(span, w.apart(regions(usWest), bothWays, usEast))
			w.run(2 * second)
		}
		w.stop(probers...)
		w.expect(w.coverage[linkStalls] == 0, "a sound link is avoided")
	})
}

func TestASlowPartnerIsNoWorseThanADeadOne(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		p := w.probe(w.gateway(usWest), w.homed(usWest, "user"), false)
		for _, node := range w.nodesIn(usEast) {
			defer w.slow(node, slowness{disk: 100 * millisecond})()
		}
		w.run(second)
		noticedAt := w.now
		w.run(8 * second)
		w.stop(p)
		worst := p.slowestWrite(noticedAt, w.now)
		w.expect(p.failure() == "" && worst < w.cluster.RTT[usWest][euWest]+10*millisecond, "a write took %v: %s", worst, p.failure())
	})
}

// Each batch that is sent at once costs its receiver a round, which an overloaded cluster can least afford.
func TestStallsEverywhereKeepNoSecondPartner(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		var probers []*prober
		for _, name := range []string{"one", "two", "three", "four"} {
			probers = append(probers, w.probe(w.gateway(usEast), w.homed(usEast, name), false))
			w.run(5 * millisecond)
		}
		for _, region := range []topology.Region{usWest, usEast, euWest, euNorth} {
			for _, node := range w.nodesIn(region) {
				for at := time.Duration(0); at < 9*second; at += 200 * millisecond {
					w.after(at+w.between(0, 100*millisecond), func() { w.after(w.between(0, 90*millisecond), w.pause(node)) })
				}
			}
		}
		w.run(second)
		var frames [topology.MaxRegions]int
		w.network.eavesdrop = func(from, to *process, _ []byte) {
			if from.node.Region == usEast {
				frames[to.node.Region]++
			}
		}
		w.run(8 * second)
		w.network.eavesdrop = nil
		w.stop(probers...)
		w.expect(frames[euWest] < frames[usWest]/2, "the partner was sent %d frames, and the next region %d", frames[usWest], frames[euWest])
	})
}
