package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

func (m mounts) settleOnOthers(nodes ...*process) {
	m.swap(nodes...)()
	m.run(second)
	m.await(recoveryTime, m.unsettled)
	m.run(2 * second)
}

// hideHolders confirms a write, and restarts its holders on their other folders. It must outlast that.
func (m mounts) hideHolders(partition string) {
	holders, restart := m.writeWithout((*world).reboot, partition)
	all(m.swap(holders...), restart)()
	m.run(8 * second)
	m.expectRefusals(partition)
	m.swap(holders...)()
	m.expectNext(usWest, partition, 1)
}

// A member returns to its first folder just when those that had recorded its second cannot say so.
func TestAFolderChangesWhileNoMemberCanTell(t *testing.T) {
	t.Parallel()
	for _, thirdIsDown := range []bool{false, true} {
		play(t, func(w *world) {
			m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
			m.settleOnOthers(west[0])
			w.reboot(west...)
			if thirdIsDown {
				m.swap(west[:2]...)()
				w.run(10 * second)
			} else {
				m.settleOnOthers(west...)
			}
			m.hideHolders(partition)
		})
	}
}

// Only one other region records a vouch, and that one's folders may be the next to go missing.
func TestNobodyVouchesBesideAMemberThatHasForgotten(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
		back := w.reboot(w.nodesIn(euNorth)...)
		all(w.reboot(west...), m.swap(west[0]))()
		w.run(6 * second)
		waiting := w.leader(usWest).cells()[0].Status().Waiting
		w.expect(strings.HasPrefix(waiting, "word from") && !strings.Contains(waiting, "vouch"), "status says: %s", waiting)
		taken := w.order(usWest, call.Vouch, 0)
		w.run(2 * second)
		w.expect(*taken == 0, "the order was taken")
		back()
		w.await(recoveryTime, w.unsettled)
		w.run(2 * second)
		m.hideHolders(partition)
	})
}

// Two regions move to other machines, and back. The marks that they left behind still vouch for the first folders.
func TestAMarkDoesNotOutrankARenewal(t *testing.T) {
	t.Parallel()
	for _, rebooted := range []int{0, 2} { // so that the cells are established at once, or provisional
		play(t, func(w *world) {
			m, partition, first := w.unattendedMounts(), w.homed(usWest, "user"), map[*process]*marks.Table{}
			for _, region := range [][]*process{w.nodesIn(usWest), w.nodesIn(usEast)} {
				for _, p := range region[rebooted:] {
					first[p] = p.marks
				}
				w.reboot(region...)
				m.settleOnOthers(region...)
			}
			_, restart := w.writeWithout((*world).reboot, partition)
			moved := slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))
			for _, p := range moved {
				p.marks = first[p]
			}
			w.watch.stopped = rebooted == 0 // such a cell is not in doubt until it hears from another region
			all(m.swap(moved...), restart)()
			w.run(8 * second)
			w.expectWaitFor(partition, moved...)
			all(w.reboot(moved...), m.swap(moved...))()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// The first member is renewed only because no other can attest its folder. That must not count against the folder itself.
func TestAnInterruptedRecoveryCostsASoundMemberNothing(t *testing.T) {
	t.Parallel()
	for _, stop := range stops {
		play(t, func(w *world) {
			partition, west := w.homed(usWest, "user"), w.nodesIn(usWest)
			w.unattended = true
			back, refill := stop(w, west[2]), w.wipe(west[1])
			w.run(3 * second)
			w.expectNext(usEast, partition, 0)
			feed := w.starve(usWest, usWest) // so that the recovery cannot adopt that write
			refill()
			w.run(6 * second)
			w.expect(w.coverage["leading the cell"] > 0 && w.coverage["the cell has recovered"] == 0, "no recovery is under way")
			all(w.wipe(w.nodesIn(usEast)...), back, feed)()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// Two cells form with a stand-in each, and their third members go down before the recoveries' second rounds.
func TestAFounderThatHasNotRecordedAStandInIsAwaited(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.regions = 3
	playOn(t, l, scriptSeeds, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		var thirds []*process
		all(w.reboot(w.nodes()...), m.swap(w.nodesIn(usWest)[0], w.nodesIn(usEast)[0]))()
		w.until("the cells' forming", func() bool { return w.coverage["leading the cell"] == l.regions })
		w.run(300 * millisecond)
		for _, region := range regions(usWest, usEast) {
			thirds = append(thirds, others(w.nodesIn(region)[1:], w.leader(region))[0])
		}
		back := w.reboot(thirds...)
		w.run(5 * second)
		if w.wait(w.write(w.gateway(usWest), partition)).Outcome != history.OK {
			for _, p := range thirds {
				waiting := w.leader(p.node.Region).cells()[0].Status().Waiting
				w.expect(strings.Contains(waiting, p.node.Name), "status says: %s", waiting)
			}
			back()
			w.await(recoveryTime, w.unsettled)
			back = w.reboot(thirds...)
			w.run(2 * second)
			w.must(w.write(w.gateway(usWest), partition))
		}
		moved := others(w.nodes(), thirds...)
		all(w.reboot(moved...), m.swap(moved...), back)()
		w.run(8 * second)
		w.expectRefusals(partition)
		m.swap(moved...)()
		w.expectNext(usWest, partition, 1)
	})
}

// Only the folders that go missing know that the first member has served from another.
func TestTwoRegionsWaitForFoldersThatMayHideARenewal(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		m, partition, west := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usWest)
		w.reboot(west[2])
		m.swap(west[0])()
		w.run(10 * second)
		m.hideHolders(partition)
	})
}

func TestOneLostRegionOfTwoNeedsNobody(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		_, restart := w.writeWithout((*world).reboot, partition)
		all(w.wipe(w.nodesIn(usWest)...), restart)()
		w.expectNext(usWest, partition, 1)
	})
}

// Only east's machines know that it has had other folders.
func TestTwoRegionsMissTheirVolumesInTurn(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		m.settleOnOthers(w.nodesIn(usEast)...)
		w.must(w.write(w.gateway(usWest), partition))
		all(w.reboot(w.nodes()...), m.swap(w.nodes()...))()
		w.expectWaitFor(partition, w.nodes()...)
		m.swap(w.nodesIn(pick(w.random, usWest, usEast))...)()
		w.expectNext(usWest, partition, 1)
	})
}

// East's machines have lost their notes, as containers do, and so cannot say that its folders are the last.
func TestTwoRegionsMissTheirVolumesInTurnOnNewMachines(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		m.settleOnOthers(w.nodesIn(usEast)...)
		w.must(w.write(w.gateway(usWest), partition))
		restart := all(w.reboot(w.nodes()...), m.swap(w.nodes()...))
		for _, p := range w.nodes() {
			p.visit, p.visited = group.MountNumber{Machine: 1}, nil
		}
		restart()
		w.expectWaitFor(partition, w.nodes()...)
		m.swap(w.nodes()...)()
		w.expectNext(usWest, partition, 1)
	})
}

func TestTwoRegionsGoOnOnceTheFoldersThatAMachineKnowsOfAreDeclaredLost(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		w.run(second)
		east := w.nodesIn(usEast)
		restart := all(w.reboot(w.nodes()...), m.swap(w.nodesIn(usWest)...))
		for _, p := range east {
			p.visited = nil // as if it had served another shard from some other folder
		}
		restart()
		w.expectWaitFor(partition, w.nodes()...)
		w.insist(usWest, call.DeclareLost, usWest)
		w.expectWaitFor(partition, east...)
		w.insist(usEast, call.DeclareLost, usEast)
		w.expectNext(usWest, partition, 1)
	})
}

func TestFoldersThatOnlyWaitedDoNotHoldUpTwoRegions(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		m, partition := w.unattendedMounts(), w.homed(usWest, "user")
		w.must(w.write(w.gateway(usWest), partition))
		all(w.reboot(w.nodes()...), m.swap(w.nodes()[1:]...))()
		w.run(5 * second)
		m.swap(w.nodesIn(usEast)...)()
		w.expectNext(usWest, partition, 1)
	})
}

// missVolumesUnseen has east confirm a write on other machines, and return to its first as west loses its volumes.
func (m mounts) missVolumesUnseen(partition string) {
	east := m.nodesIn(usEast)
	m.settleOnOthers(east...)
	m.expectNext(usWest, partition, 0)
	m.run(3 * second)
	restart := all(m.reboot(m.nodes()...), m.swap(m.nodes()...))
	for _, p := range east {
		p.visit.Count, p.visited = p.visit.Count-1, p.folder
	}
	restart()
}

// What runs then is just what one lost region leaves, which must need nobody.
func TestARegionOfTwoReturnsFromOtherMachinesAsTheOtherLosesItsVolumes(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "two-regions-in-turn", func(t testing.TB) {
		w := newWorld(newRandom(0), twoRegions(), flaggedTrace())
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			m.missVolumesUnseen(partition)
			w.run(8 * second)
			w.expectRefusals(partition)
		}); err != nil {
			t.Fatal(err)
		}
	})
}

// However the folders that were passed over come back, status says where their data is.
func TestFoldersThatTwoRegionsWentOnWithoutAreKept(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(newRandom(seed), twoRegions(), flaggedTrace())
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			w.watch.stopped, w.watch.rivalry = true, true
			m.missVolumesUnseen(partition)
			w.receipts, w.history.Ops = nil, nil
			w.run(5 * second)
			for i := range pick(w.random, 0, 5) {
				w.expectNext(usWest, partition, i)
			}
			west, east := w.nodesIn(usWest), w.nodesIn(usEast)
			returning := [][]*process{west[:1], west[:2], west, east, slices.Concat(west[:2], east[:1])}[seed%5]
			all(w.reboot(returning...), m.swap(returning...))()
			w.run(15 * second)
			w.expect(slices.ContainsFunc(returning, func(p *process) bool {
				return len(p.givenUp()) > 0 || strings.Contains(p.cells()[0].Status().Waiting, lane.ErrDiverged.Error())
			}), "the folders of %v went unnoticed", names(returning))
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
