package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// noticeTime is how soon every owner must know that a region is full. The reserve
// has to take what is written meanwhile.
const noticeTime = 400 * millisecond

// expectFull has every region write a user of each home, and read it. The writes must
// be refused for a region's sake, or taken if it is "".
func (w *world) expectFull(full string, from ...topology.Region) {
	var requests []*request
	for _, region := range from {
		for home := range topology.Region(w.regions) {
			via, name := w.gateway(region), w.homed(home, "user")
			requests = append(requests, w.write(via, name), w.read(via, name, history.Strong))
		}
	}
	for _, r := range requests {
		if r.Kind != history.Write || full == "" {
			w.must(r)
		} else {
			w.expect(strings.HasPrefix(w.wait(r).Detail, engine.FullCode+" the disks of "+full), "not refused for %s: %+v", full, r.Op)
		}
	}
}

// runCommand runs one command outside the history, and returns its reply.
func (w *world) runCommand(via *process, name []byte, slot topology.Slot, words ...string) (reply string) {
	c := &call.Call{Request: call.Request{Kind: call.Write, Stream: call.Stream(w.nextStream()), Partition: name, Slot: slot}}
	c.Program.Commands, c.Done = [][][]byte{nil}, func(c *call.Call) { reply = string(c.Reply) }
	for _, word := range words {
		c.Program.Commands[0] = append(c.Program.Commands[0], []byte(word))
	}
	via.life.deliver(via.life.host.Prepare(c))
	w.until("a reply", func() bool { return reply != "" })
	return reply
}

func TestTwoFullRegionsStopEveryOwnerFromAdding(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		const small = 2
		all, name, via := regions(0, 1, 2, 3), w.cluster.Regions[small], w.gateway(0)
		w.expect(w.runCommand(via, []byte("k"), partition.Slot([]byte("k")), "SET", "k", "1") == "+OK\r\n", "a write failed")
		heal := w.apart(regions(0), bothWays, small) // word gets round that
		w.run(second)
		makeRoom := w.fillDisks(headroom.Full, slices.Concat(w.nodesIn(small), w.nodesIn(3))...)
		w.run(noticeTime)
		w.expectFull(name, all...)
		heal()

		w.expect(w.runCommand(via, []byte("k"), partition.Slot([]byte("k")), "DEL", "k") == ":1\r\n", "a delete failed")
		directory := partition.Reserved(name)
		w.expect(w.runCommand(via, directory, partition.ReservedSlot, "SET", string(directory)+"spare", "1") == "+OK\r\n", "the directory cannot change")
		w.must(w.move(via, w.homed(0, "traveller"), 2))

		restart := w.kill(w.nodesIn(1)...)
		w.run(4 * second)
		w.expectFull(name, 0, 2, 3) // by a stand-in too
		restart()
		w.await(recoveryTime, w.unsettled)

		makeRoom()
		w.run(2 * second)
		w.expectFull("", all...)
	})
}

func TestADiskThatAloneIsFullStopsNothing(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		victim, all := w.leader(1), regions(0, 1, 2, 3)
		w.fillDisks(headroom.Full, victim)
		w.run(2 * second)
		w.expectFull("", all...)

		makeRoom := w.fillDisks(headroom.Exhausted, victim)
		w.run(2 * second)
		logged := victim.cells()[0].Group().Checkpoint().Applied
		w.expectFull("", all...)
		w.must(w.write(victim, w.homed(1, "user")))
		w.expect(victim.cells()[0].Group().Checkpoint().Applied == logged, "a full disk went on taking entries")

		// The cell now has no quorum without the next disk to fill, and is the second to be full.
		w.fillDisks(headroom.Full, w.nodesIn(3)...)
		spare := w.fillDisks(headroom.Full, others(others(w.nodesIn(1), victim), w.leader(1))...)
		w.run(noticeTime)
		w.expectFull(w.cluster.Regions[1], all...)
		makeRoom()
		w.run(2 * second)
		w.expectFull("", all...)
		spare()
	})
}

func TestAFullRegionThatDiesHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.fillDisks(headroom.Full, slices.Concat(w.nodesIn(2), w.nodesIn(3))...)
		w.run(noticeTime)
		w.kill(w.nodesIn(2)...)
		w.run(4 * second)
		w.expectFull("", 0, 1, 3)
	})
}

// Moving to other nodes is how an operator makes room, so a copy must do without much.
func TestSourceKeepsTheLogForACopyWhileItHasAnyRoom(t *testing.T) {
	t.Parallel()
	for name, level := range map[string]headroom.Level{"ample": headroom.Ample, "tight": headroom.Tight, "full": headroom.Full} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOn(t, crampedLayout(), 1, func(w *world) {
				w.halfCopied(w.nodesIn(usEast)...)
				w.fillDisks(level, w.leader(usWest))
				busy := w.probe(w.gateway(usWest), w.homed(usWest, "busy"), false)
				resume := w.pause(w.nodesIn(usEast)...)
				w.run(8 * second)
				resume()
				w.run(15 * second)
				lack := w.unready(w.nodesIn(usEast))
				w.stop(busy)
				w.expect(lack == "" && w.coverage[loaded] == 3, "three replicas loaded %d copies, and %q", w.coverage[loaded], lack)
			})
		})
	}
}

// The router repeats a ONCE write that a silent leader had. A refusal for room stores no
// outcome, so it says nothing of that first attempt.
func TestRefusalForRoomDoesNotSpeakForAnEarlierAttempt(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		via, name := w.gateway(usEast), w.homed(usEast, "user")
		w.must(w.write(via, name))
		resume := w.pause(w.leader(usEast))
		r := w.send(via, &request{Op: history.Op{Kind: history.Write, Partition: name, ID: w.nextWrite()}, once: true})
		makeRoom := w.fillDisks(headroom.Full, slices.Concat(w.nodesIn(usEast), w.nodesIn(usWest))...)
		w.expect(w.wait(r).Outcome == history.Unknown && r.End-r.Start < second, "the write ended so: %+v", r.Op)
		resume()
		makeRoom()
	})
}
