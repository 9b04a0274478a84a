package sim

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// A patch must be applied exactly once. These scripts replace a replica's data amid a stream of them.

// repeatedly takes a step some twenty times a second.
func (w *world) repeatedly(step func()) (stop func()) {
	var stopped bool
	var next func()
	next = func() {
		if !stopped {
			step()
			w.after(w.between(0, 100*millisecond), next)
		}
	}
	next()
	return func() { stopped = true }
}

// keepPatching appends to one journal for each region, which is soon long enough to be patched.
func (w *world) keepPatching() (stop func()) {
	return w.repeatedly(func() {
		op := history.Op{Kind: history.Write, Partition: w.homed(w.anyRegion(), "cart"), ID: w.nextWrite()}
		w.send(pick(w.random, w.processes...), &request{Op: op, expensive: w.chance(0.1)})
	})
}

// playPatching gives a script a nemesis that strikes only when told to.
func playPatching(t *testing.T, l layout, seeds uint64, script func(n *nemesis)) {
	t.Helper()
	l.regions, l.limits.ChunkBytes = 3, 256
	playOn(t, l, seeds, func(w *world) {
		stop := w.keepPatching()
		w.run(4 * second)
		n := &nemesis{world: w, focus: w.anyRegion()}
		n.backups, w.overhear = append(n.backups, w.backUp()), n.ambush
		script(n)
		n.over = true
		stop()
	})
}

// A patch that was applied twice, or not at all, would pass for more of the damage, and be mended again.
func TestDamagedFollowerReplaysEachPatchOnce(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.limits.DirtyBytes = 16 << 10
	playPatching(t, l, 8, func(n *nemesis) {
		n.stock(usWest, usWest, "old", 100, 1000, 40*millisecond)
		n.run(5 * second)
		p := others(n.nodesIn(usEast), n.leader(usEast))[0]
		for key := uint64(0); !damaged(p.cells()[0]); key++ { // some are about to be overwritten
			n.expect(key < 50 && p.model().store.Spoil(key), "nothing was spoiled")
		}
		n.spoiling, n.custody.damage, p.folder.spoiled = true, true, true
		p.scrub()
		before := p.cells()[0].Lanes()
		n.until("the switch", func() bool { return p.cells()[0].Lanes() != before })
		if n.run(n.between(0, 3*n.diskTime)); n.chance(0.5) {
			n.halt(pick(n.random, []*process{p}, n.nodesIn(usEast))...)()
		}
		n.run(8 * second)
		n.expect(!damaged(p.cells()[0]) && n.coverage["replaced the damaged data with a sound copy"] <= 1, "the copy was damaged too")
	})
}

func TestMembersChangeAmidRebuilds(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.nodesPerRegion = 5
	playPatching(t, l, 6, func(n *nemesis) {
		left := 4
		n.overhear = func(p *process, event string) {
			if n.ambush(p, event); left > 0 && (event == rebuilt || event == replaced) && n.chance(0.5) {
				left--
				n.after(n.between(0, 50*millisecond), func() {
					n.focus = p.node.Region
					n.reshuffle()
				})
			}
		}
		n.trapRebuilds()
		left = 0
	})
}

// Two members re-form their cell, which is behind every log. The third returns amid the load.
func TestLoadInAProvisionalGeneration(t *testing.T) {
	t.Parallel()
	playPatching(t, crampedLayout(), 6, func(n *nemesis) {
		nodes, busy := n.shuffled(n.nodesIn(n.focus)), n.anyRegionBut(n.focus)
		third, two := pick(n.random, absences...)(n, nodes[0]), n.reboot(nodes[1:]...)
		n.run(2 * second)
		n.overrun(busy)
		n.overrun(busy)
		two()
		n.until("a load", func() bool {
			return slices.ContainsFunc(nodes[1:], func(p *process) bool { return p.staged() && p.cells()[0].Group().Provisional() })
		})
		n.run(n.between(0, 500*millisecond))
		third()
		n.doom(pick(n.random, nodes[1:]...))
		n.harassRebuilds(n.focus)
	})
}
