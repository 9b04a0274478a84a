package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

func TestNoWriteIsConfirmedWithoutAQuorumAndAPartner(t *testing.T) {
	t.Parallel()
	followers := func(w *world, region topology.Region) []*process {
		leader := w.leader(region)
		return slices.DeleteFunc(slices.Clone(w.nodesIn(region)), func(p *process) bool { return p == leader })
	}
	otherFollowers := func(w *world) []*process {
		return slices.Concat(followers(w, usEast), followers(w, euWest), followers(w, euNorth))
	}
	for name, fault := range map[string]func(*world) func(){
		"the home's followers are stopped":       func(w *world) func() { return w.pause(followers(w, usWest)...) },
		"the home's followers cannot sync":       func(w *world) func() { return w.freeze(followers(w, usWest)...) },
		"every other region is stopped":          func(w *world) func() { return w.pause(w.outside(usWest)...) },
		"other regions' followers cannot sync":   func(w *world) func() { return w.freeze(otherFollowers(w)...) },
		"only one follower of the home can sync": func(w *world) func() { return w.freeze(w.leader(usWest), followers(w, usWest)[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				fault(w)
				began := w.now
				p := w.probe(w.leader(usWest), w.homed(usWest, "user"), false)
				// Once the lease is over another region may take the lane, and rightly confirm.
				w.run(900 * millisecond)
				w.expect(p.outage(began-1) > second, "a write was confirmed")
				w.stop(p)
			})
		})
	}
}

func TestConfirmedWritesSurviveAPowerCutEverywhere(t *testing.T) {
	t.Parallel()
	slow := referenceLayout()
	slow.diskTime = 20 * millisecond
	playOn(t, slow, 10, func(w *world) {
		probers := w.probeAll(0)
		w.run(w.between(500*millisecond, second))
		var unsynced int
		for _, p := range w.nodes() {
			unsynced += p.model().log.unsynced()
		}
		w.expect(unsynced > 0, "the disks have nothing to lose")
		restart := w.reboot(w.processes...)
		w.stop(probers...)
		w.expectSeen("write ok")
		restart()
	})
}

// askAll keeps reading a partition at every level from some processes, and holds
// each answer to the last write.
func (w *world) askAll(processes []*process, last *request) {
	var reads []*request
	for range 200 {
		for _, p := range processes {
			reads = append(reads, w.read(p, last.Partition, pick(w.random, history.Session, history.Bounded, history.Strong)))
		}
		w.run(25 * millisecond)
	}
	for _, r := range reads {
		w.expect(w.wait(r).Outcome != history.OK || r.ID == last.ID, "an old answer: %+v", r.Op)
	}
	w.expect(reads[len(reads)-1].Outcome == history.OK, "reads are still refused")
}

func TestOldDisksGiveNoOldAnswers(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string]int{"a node": 1, "a region": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, func(w *world) {
				partition := w.homed(usEast, "user")
				w.must(w.write(w.gateway(usEast), partition))
				w.run(3 * second)
				restore := w.backUp()
				w.must(w.write(w.gateway(usEast), partition))
				last := w.must(w.write(w.gateway(usEast), partition))
				restore(w.nodesIn(usEast)[:nodes]...)()
				w.askAll(w.in(usEast), last)
				w.expect(w.must(w.write(w.gateway(usEast), partition)).Position == 4, "confirmed writes were lost")
			})
		})
	}
}

// The cell's only sure copy of a write is on a leader that has gone silent. The
// member that forgot the write must not help the one that never had it.
func TestOldDiskDoesNotOutvoteTheOnlyCopy(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		nodes, partition := w.nodesIn(usEast), w.homed(usEast, "user")
		restore := w.backUp()
		heal := w.cut(nodes[2:], bothWays, nodes[:1])
		last := w.must(w.write(w.gateway(usEast), partition))
		resume := w.pause(nodes[0])
		restore(nodes[1])()
		heal()
		w.run(2 * second)
		w.expect(w.coverage["leading the cell"] == 0, "a leader was elected without the write")
		resume()
		w.askAll(w.in(usEast), last)
	})
}

func TestCellThatMayHaveForgottenWaitsForADarkRegion(t *testing.T) {
	t.Parallel()
	waiting := func(w *world) string { return w.leader(usEast).cells()[0].Status().Waiting }
	t.Run("but not if its members show that they forgot nothing", func(t *testing.T) {
		play(t, func(w *world) {
			w.kill(w.nodesIn(euNorth)...)
			w.kill(w.nodesIn(usEast)...)()
			w.await(5*second, func() string { return w.unready(w.nodesIn(usEast)) })
		})
	})
	for name, silence := range map[string]stop{"that has its disk": (*world).kill, "that has none": (*world).wipe} {
		t.Run("or else until it is declared lost, along with a silent member "+name, func(t *testing.T) {
			play(t, func(w *world) {
				w.wipe(w.nodesIn(euNorth)...)
				silence(w, w.nodesIn(usEast)[2])
				w.reboot(w.nodesIn(usEast)[:2]...)()
				w.run(15 * second)
				w.expect(strings.Contains(waiting(w), "word from eu-north"), "the cell waits for %q", waiting(w))
				silent := w.nodesIn(usEast)[2].node
				w.command(usEast, call.Request{Kind: call.DeclareNodeLost, Node: silent.ID})
				w.run(5 * second)
				w.expect(strings.Contains(waiting(w), "word from eu-north on"), "the cell waits for %q", waiting(w))
				w.insist(usEast, call.DeclareLost, euNorth)
				w.await(5*second, func() string { return w.unready(w.nodesIn(usEast)[:2]) })
				w.must(w.write(w.gateway(usEast), w.homed(euNorth, "user")))
			})
		})
	}
}

// Damage is a fault of its own, which the fault model rations.
func TestACrashTearsTheRealLogAndNeverDamagesIt(t *testing.T) {
	t.Parallel()
	l, random, torn := referenceLayout(), newRandom(0), 0
	l.realFiles = true
	reopen := func(d disk) (log host.Disk, records int) {
		_, open, err := d.open(l)
		must(err)
		log, err = open(func([]byte, wal.Location) error { records++; return nil })
		must(err)
		return log, records
	}
	for range 100 {
		const appended = 8
		d := l.newFolder().disk
		log, _ := reopen(d)
		for range appended {
			log.Append(nil, bytes.Repeat([]byte{1}, 1+random.IntN(300)))
		}
		left := d.crash(random).(*files)
		d.close()
		expected := left.synced
		log, kept := reopen(left)
		if left.close(); kept != expected || log.Damage() != (wal.Location{}) {
			t.Fatalf("the log has %d records of %d, and damage at %v", kept, expected, log.Damage())
		} else if kept%appended != 0 {
			torn++
		}
	}
	if torn == 0 {
		t.Error("no sync was torn")
	}
}
