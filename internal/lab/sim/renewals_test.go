package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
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
		w.must(w.write(w.gateway(usWest), partition))
		w.wipe(w.nodesIn(usWest)...)()
		w.expectNext(usWest, partition, 1)
	})
}

func TestOneLostDiskInEachOfTwoRegionsNeedsNobody(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		holders, restart := w.writeWithout((*world).reboot, partition)
		all(w.wipe(holders[0], holders[2]), restart)()
		w.expectNext(usWest, partition, 1)
	})
}

// To what runs, all is as in TestTwoRegionsMissTheirVolumesInTurn.
func TestOneLostRegionOfTwoAndARebootOfTheOtherWaitForOrders(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		_, restart := w.writeWithout((*world).reboot, partition)
		all(w.wipe(w.nodesIn(usWest)...), restart)()
		w.expectWaitFor(partition, w.nodes()...)
		w.insist(usWest, call.DeclareLost, usWest)
		w.expectWaitFor(partition, w.nodesIn(usEast)...)
		w.insist(usEast, call.DeclareLost, usEast)
		w.expectNext(usWest, partition, 1)
	})
}

// Only west's folders know that east has had others.
func TestTwoRegionsMissTheirVolumesInTurn(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{false, true} {
		playOn(t, twoRegions(), scriptSeeds, func(w *world) {
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			m.apart = apart
			m.settleOnOthers(w.nodesIn(usEast)...)
			w.must(w.write(w.gateway(usWest), partition))
			all(w.reboot(w.nodes()...), m.swap(w.nodes()...))()
			w.expectWaitFor(partition, w.nodes()...)
			m.swap(w.nodes()...)()
			w.expectNext(usWest, partition, 1)
		})
	}
}

// East's first machines have not rebooted, so their marks vouch for the folders that it left.
func TestARegionOfTwoReturnsFromOtherMachinesAsTheOtherLosesItsVolumes(t *testing.T) {
	t.Parallel()
	playUnwatched(t, twoRegions(), func(w *world) {
		m, partition, east, first := w.unattendedMounts(), w.homed(usWest, "user"), w.nodesIn(usEast), map[*process]*marks.Table{}
		for _, p := range east {
			first[p] = p.marks
		}
		m.apart = true
		m.settleOnOthers(east...)
		w.expectNext(usWest, partition, 0)
		restart := m.swap(w.nodes()...)
		for _, p := range east {
			p.marks = first[p]
		}
		restart()
		w.run(8 * second)
		w.expectRefusals(partition)
		m.swap(w.nodes()...)()
		w.expectNext(usWest, partition, 1)
	})
}

// To what runs, all is as in the test above.
func TestOneLostRegionOfTwoAndARestartOfTheOtherWaitForAVouch(t *testing.T) {
	t.Parallel()
	playOn(t, twoRegions(), scriptSeeds, func(w *world) {
		partition := w.homed(usWest, "user")
		w.unattended = true
		w.must(w.write(w.gateway(usWest), partition))
		all(w.wipe(w.nodesIn(usWest)...), w.kill(w.nodesIn(usEast)...))()
		w.run(8 * second)
		w.expectRefusals(partition)
		west, east := w.leader(usWest).cells()[0].Status().Waiting, w.leader(usEast).cells()[0].Status().Waiting
		w.expect(strings.Contains(west, "ask us-east for its status") && strings.Contains(east, "`homestead vouch`"), "status says %q and %q", west, east)
		w.insist(usEast, call.Vouch, 0)
		w.expectNext(usWest, partition, 1)
	})
}

// An operator gives up the wrong folders. However those come back, status says where their data is.
func TestFoldersThatTwoRegionsWentOnWithoutAreKept(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(newRandom(seed), twoRegions(), flaggedTrace())
		if err := w.attempt(func() {
			w.await(recoveryTime, w.unsettled)
			m, partition := w.unattendedMounts(), w.homed(usWest, "user")
			w.watch.stopped, w.watch.rivalry = true, true
			west, east := w.nodesIn(usWest), w.nodesIn(usEast)
			m.settleOnOthers(east...)
			w.expectNext(usWest, partition, 0)
			w.run(3 * second)
			all(w.reboot(w.nodes()...), m.swap(w.nodes()...))()
			w.receipts, w.history.Ops = nil, nil
			w.run(5 * second)
			w.declareOwnFoldersLost()
			w.run(5 * second)
			for i := range pick(w.random, 0, 5) {
				w.expectNext(usWest, partition, i)
			}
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

// Two of west's members recorded east's move. One of them has lost its disk, and the other is silent.
func TestARegionOfTwoReturnsFromOtherMachinesAsTheOtherLacksItsWitnesses(t *testing.T) {
	t.Parallel()
	playUnwatched(t, twoRegions(), func(w *world) {
		m, partition, first := w.unattendedMounts(), w.homed(usWest, "user"), map[*process]*marks.Table{}
		west, east := w.nodesIn(usWest), w.nodesIn(usEast)
		for _, p := range east {
			first[p] = p.marks
		}
		laggard := w.kill(west[0])
		w.run(3 * second)
		m.apart = true
		m.clone(east...)
		m.swap(east...)()
		w.run(8 * second)
		w.expectNext(usWest, partition, 0)
		witness, restart := w.kill(west[2]), all(w.wipe(west[1]), m.swap(east...), laggard)
		for _, p := range east {
			p.marks = first[p]
		}
		restart()
		w.run(10 * second)
		w.expectNothingOld(partition)
		witness()
		m.swap(east...)()
		w.expectNext(usWest, partition, 1)
	})
}
