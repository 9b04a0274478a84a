package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

const megabyte = 1 << 20

// roomyLayout has logs and memory for writes of any size.
func roomyLayout() layout {
	l := referenceLayout()
	l.limits.DirtyBytes, l.segmentBytes = 64*megabyte, 64*megabyte
	return l
}

func (w *world) readLarge(via *process, partition string) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Read, Partition: partition, Level: history.Strong}, ballast: 1})
}

// amidNeighbours plays an act while another user of us-west is at work, who must see
// no error and wait no longer than patience. Nor may any lead or lane change hands.
func (w *world) amidNeighbours(patience time.Duration, act func()) {
	neighbour := w.probe(w.gateway(usWest), w.homed(usWest, "neighbour"), false)
	w.run(200 * millisecond)
	act()
	w.run(3 * second)
	w.stop(neighbour)
	w.expect(neighbour.failure() == "", "a neighbour was not served: %s", neighbour.failure())
	for _, r := range neighbour.requests {
		w.expect(r.End-r.Start <= patience, "a neighbour waited for %v", r.End-r.Start)
	}
	for _, event := range []string{"leading the cell", "no longer owning the lane"} {
		w.expect(w.coverage[event] == 0, "a node logged %q", event)
	}
}

func (w *world) expectTooLarge(r *request, link string) {
	w.wait(r)
	w.expect(r.Outcome == history.Refused && strings.Contains(r.Detail, "too large for the link "+link), "got %+v", r.Op)
	w.expect(r.End-r.Start < second, "the refusal took %v", r.End-r.Start)
}

// expectCarriedOnce plays an act, which must send something of a size over a link just once.
func (w *world) expectCarriedOnce(from, to topology.Region, bytes int, act func()) {
	before := w.pipe(from, to).carried
	act()
	carried := w.pipe(from, to).carried - before
	w.expect(carried >= bytes && carried < bytes*3/2, "%s was sent %d bytes for %d", w.cluster.Regions[to], carried, bytes)
}

func TestAWriteThatNoLinkCanCarryIsRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		bandwidth int
		patience  time.Duration
	}{
		{5_000_000, 100 * millisecond}, {1_000_000, 100 * millisecond}, {250_000, 120 * millisecond},
		{100_000, 250 * millisecond}, // the neighbour alone wants half of this, and shares it with a probe
	} {
		playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
			w.throttleAll(c.bandwidth)
			w.amidNeighbours(c.patience, func() {
				w.expectTooLarge(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 8*megabyte), "to other regions")
				w.expectTooLarge(w.writeLarge(w.gateway(euNorth), w.homed(usWest, "photo"), 8*megabyte), "to us-west")
			})
		})
	}
}

func TestALargeWriteOnFastLinksNeedsNoWarmUp(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.throttleAll(100_000_000)
		w.amidNeighbours(200*millisecond, func() {
			r := w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 8*megabyte))
			w.expect(r.End-r.Start < 250*millisecond, "the write took %v", r.End-r.Start)
		})
	})
}

func TestALargeWriteCrossesEachModestLinkOnce(t *testing.T) {
	t.Parallel()
	for _, to := range regions(usEast, euWest, euNorth) {
		playOn(t, roomyLayout(), 1, func(w *world) {
			w.throttleAll(5_000_000)
			w.expectCarriedOnce(usWest, to, 3*megabyte, func() {
				w.amidNeighbours(750*millisecond, func() { w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 3*megabyte)) })
			})
		})
	}
}

func TestALargeWriteHoldsUpNoOtherShard(t *testing.T) {
	t.Parallel()
	l := roomyLayout()
	l.shards = 4 // so that two have the same leaders
	playOn(t, l, scriptSeeds, func(w *world) {
		w.throttleAll(5_000_000)
		shardOf := func(name string) topology.Shard {
			return w.cluster.ShardOf(w.callFor(&request{Op: history.Op{Kind: history.Route, Partition: name}}).Slot)
		}
		done := map[topology.Shard]bool{shardOf(w.homed(usWest, "neighbour")): true}
		for name := w.homed(usWest, "photo"); len(done) < l.shards; name += "s" {
			if !done[shardOf(name)] {
				done[shardOf(name)] = true
				w.amidNeighbours(100*millisecond, func() { w.must(w.writeLarge(w.gateway(usWest), name, 3*megabyte)) })
			}
		}
	})
}

func TestOneSlowRegionRefusesNoWrite(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		for _, region := range regions(usWest, euWest, euNorth) {
			w.throttle(usEast, region, 2_000_000)
		}
		w.amidNeighbours(200*millisecond, func() { w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 8*megabyte)) })
		w.until("us-east having the write", func() bool { return w.last(usEast, usWest) == w.last(usWest, usWest) })
		w.expect(w.pipe(usWest, usEast).carried+w.pipe(euWest, usEast).carried+w.pipe(euNorth, usEast).carried < 20*megabyte,
			"us-east was sent the write again and again")
	})
}

func TestALinkIsMeasuredAgain(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		write := func() *request { return w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 8*megabyte) }
		w.must(write())
		lift := w.throttleAll(5_000_000)
		w.run(3 * second)
		w.expectTooLarge(write(), "to other regions")
		lift()
		w.run(3 * second)
		w.must(write())
	})
}

func TestLargeWritesTakeTurnsAtALink(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.throttleAll(5_000_000)
		w.amidNeighbours(second, func() {
			var writes []*request
			for _, name := range strings.Fields("a b c d e f g h") {
				writes = append(writes, w.writeLarge(w.gateway(usWest), w.homed(usWest, name), 2*megabyte))
			}
			outcomes := map[history.Outcome]int{}
			for _, r := range writes {
				outcomes[w.wait(r).Outcome]++
			}
			w.expect(outcomes[history.OK] >= 2 && outcomes[history.Unknown] == 0, "the writes ended as %v", outcomes)
		})
	})
}

func TestALargeWriteOverANarrowLinkWithinItsRegion(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.throttle(usWest, usWest, 10_000_000)
		w.amidNeighbours(750*millisecond, func() {
			w.expectTooLarge(w.writeLarge(w.leader(usWest), w.homed(usWest, "photo"), 8*megabyte), "within us-west")
			w.must(w.writeLarge(w.leader(usWest), w.homed(usWest, "photo"), 2*megabyte))
		})
	})
}

func TestALargeWriteGoesToAFarHomeOnce(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.throttleAll(5_000_000)
		w.expectCarriedOnce(usEast, usWest, 2*megabyte, func() {
			w.amidNeighbours(600*millisecond, func() { w.must(w.writeLarge(w.gateway(usEast), w.homed(usWest, "photo"), 2*megabyte)) })
		})
	})
}

func TestALargeReplyIsSentOnceOrRefused(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		small, large := w.homed(usWest, "photo"), w.homed(usWest, "film")
		w.must(w.writeLarge(w.gateway(usWest), small, 3*megabyte))
		w.must(w.writeLarge(w.gateway(usWest), large, 8*megabyte))
		w.run(3 * second)
		w.throttleAll(5_000_000)
		w.expectCarriedOnce(usWest, usEast, 3*megabyte, func() {
			w.amidNeighbours(100*millisecond, func() { w.must(w.readLarge(w.gateway(usEast), small)) })
		})
		w.expectTooLarge(w.readLarge(w.gateway(usEast), large), "to us-east")
	})
}

func TestALargeWriteDelaysNoRelayedBeacon(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.apart(regions(usWest), bothWays, euWest, euNorth)
		w.throttleAll(10_000_000)
		w.run(second)
		clear(w.coverage)
		w.amidNeighbours(second, func() { w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), 2*megabyte)) })
	})
}

func TestALargeAppendThatWasLostIsRepeatedOnce(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		w.throttle(usWest, usWest, 10_000_000)
		leader := w.leader(usWest)
		follower := others(w.nodesIn(usWest), leader)[0]
		sent := 0
		w.network.eavesdrop = func(from, to *process, frame []byte) {
			if from == leader && to == follower && len(frame) > 2*megabyte {
				if sent++; sent == 1 {
					w.after(microsecond, w.cut([]*process{leader}, outward, []*process{follower}))
				}
			}
		}
		w.must(w.writeLarge(leader, w.homed(usWest, "photo"), 2*megabyte))
		w.run(3 * second)
		w.expect(sent == 2, "the entry was sent %d times", sent)
	})
}
