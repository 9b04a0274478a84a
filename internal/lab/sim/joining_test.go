package sim

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// The region stays away until its users have been taken over, and for as long again.
func TestARegionIsTakenOverAtEachStage(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for region := range asia {
		atEachStage(t, func(w *world) {
			survivor := usWest
			if region == usWest {
				survivor = usEast
			}
			restart := w.wipe(w.nodesIn(region)...)
			lost, p := w.now, w.probe(w.nodesIn(survivor)[0], w.homed(region, "user"), true)
			w.run(8 * second)
			w.stop(p)
			w.expect(p.outage(lost) < 4*second, "the users of %s could not write for %v", w.cluster.Regions[region], p.outage(lost))
			restart()
		})
	}
}

func TestARegionThatDiesAsAnotherBecomesAMemberCanBeRemoved(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		r := w.resize(adding(euNorth))
		w.runUntil(recoveryTime, func() bool { return w.stageIn(usEast, euNorth) == membership.Member })
		w.unattended = true
		w.wipe(w.nodesIn(usWest)...)
		w.carryOut(removing(usWest))
		w.await(recoveryTime, r.unfinished)
	})
}

// loseBeforeTheCopy has eu-west die for good before eu-north, which is being added, has heard from it.
func (w *world) loseBeforeTheCopy() *resizing {
	r := w.resize(adding(euNorth))
	w.until("the order", func() bool { return len(r.orders) == 0 })
	w.unattended = true
	restart := w.wipe(w.nodesIn(euNorth)...)
	w.wipe(w.nodesIn(euWest)...)
	w.run(2 * second)
	restart()
	w.run(5 * second)
	return r
}

func TestARegionThatIsCopyingIsNoSecondLoss(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		r := w.loseBeforeTheCopy()
		w.order(euNorth, call.DeclareLost, euWest)
		w.until("the copy", func() bool { return !w.leader(euNorth).cells()[0].Status().InDoubt })
		w.carryOut(removing(euWest))
		w.await(recoveryTime, r.unfinished)
		w.expect(w.leader(usWest).cells()[0].Lanes().RolledBack() == 0, "sessions and feeds were rolled back")
	})
}

func TestARegionThatIsCopyingAdvisesRemovingADeadOne(t *testing.T) {
	playOn(t, growingLayout(), 1, func(w *world) {
		r := w.loseBeforeTheCopy()
		advice := w.leader(euNorth).cells()[0].Status().Waiting
		w.expect(strings.Contains(advice, "`homestead regions remove eu-west`") && !strings.Contains(advice, "declare-lost"), "it waits for %s", advice)
		w.carryOut(removing(euWest))
		w.await(recoveryTime, r.unfinished)
	})
}

func TestARegionIsRemovedBesideDrainedOnes(t *testing.T) {
	play(t, func(w *world) {
		for region := range euNorth {
			w.order(region, call.Drain, region)
		}
		w.run(5 * second)
		w.carryOut(removing(euNorth))
		for region := range euNorth {
			w.order(region, call.Undrain, region)
		}
	})
}

func TestNobodyWaitsForARegionThatIsNoLongerDescribed(t *testing.T) {
	playOn(t, growingLayout(), scriptSeeds, func(w *world) {
		partition, file := w.homed(usWest, "user"), w.describe()
		w.must(w.write(w.gateway(usWest), partition))
		for i, n := range file.Nodes {
			if n.Region == euNorth {
				file.Nodes[i] = topology.Node{ID: n.ID, Name: n.Name, Region: n.Region}
			}
		}
		for _, p := range w.memberNodes() {
			p.file = file
		}
		w.unattended = true
		w.kill(w.nodesIn(euNorth)...)
		w.reboot(w.memberNodes()...)()
		w.await(recoveryTime, w.unsettled)
		w.must(w.write(w.gateway(usWest), partition))
	})
}

func TestARegionThatSomeNodesDoNotListCannotBeRemovedYet(t *testing.T) {
	playOn(t, growingLayout(), 1, func(w *world) {
		p := w.nodesIn(usWest)[0]
		p.file = nil
		w.kill(p)()
		w.run(5 * second)
		outcome := p.give(removing(euNorth))
		w.run(2 * second)
		w.expect(*outcome != nil && strings.Contains((*outcome).Error(), "not known to run with"), "the order ended in %v", *outcome)
		w.carryOut(removing(euNorth))
	})
}

func TestARegionIsAddedWithoutANodeThatIsNoLongerDescribed(t *testing.T) {
	l := growingLayout()
	l.nodesPerRegion = 4
	playOn(t, l, 1, func(w *world) {
		typo := w.nodesIn(euNorth)[0]
		restart := w.wipe(typo)
		w.cluster.Nodes[typo.node.ID-1].PeerAddr = ""
		w.carryOut(adding(euNorth))
		w.cluster.Nodes[typo.node.ID-1] = typo.node
		restart()
	})
}
