package sim

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Most mistakes need several strokes of bad luck before a client can see them. A
// watch looks inside the cells, so that one is enough.
type watch struct {
	// applied is the furthest that each cell has ever applied each lane, while not in doubt.
	applied map[cellName]*lane.Vector
	// epochs are those of the entries that some replica was seen to have applied.
	epochs map[entryName]lane.Epoch
	// recovered holds the generations in which a cell was seen to serve, and so to
	// have left doubt.
	recovered map[generationName]bool
	// stopped is for scripts that go beyond the fault model.
	stopped bool
	// rivalry is for those that go on once a replica has stopped on a conflict.
	rivalry bool
}

type cellName struct {
	region topology.Region
	shard  topology.Shard
}

type generationName struct {
	cell       cellName
	generation group.Generation
}

type entryName struct {
	shard    topology.Shard
	lane     lane.ID
	position lane.Position
}

const watchInterval = 25 * millisecond

// keepWatch checks every cell that has a leader, from now on.
func (w *world) keepWatch() {
	v := &w.watch
	v.applied, v.epochs, v.recovered = make(map[cellName]*lane.Vector), make(map[entryName]lane.Epoch), make(map[generationName]bool)
	var round func()
	round = func() {
		if v.stopped {
			return
		}
		w.healWounds()
		leaders := make(map[cellName][]*cell.Cell)
		for _, p := range w.nodes() {
			if p.life == nil {
				continue
			} else if !w.undated { // in the other seeds they go for long without, as in a process
				p.life.host.Quiescent()
			}
			for _, c := range p.life.host.Cells() {
				if !p.life.leases(c) {
					continue
				}
				name := cellName{p.node.Region, c.Shard()}
				v.inspect(p, c, name)
				for _, rival := range leaders[name] {
					if !v.harmless(name, c, rival) && !v.harmless(name, rival, c) {
						w.failf("a cell has two leaders with leases\n  nodes %d and %d", rival.Group().Leader(), p.node.ID)
					}
				}
				leaders[name] = append(leaders[name], c)
			}
		}
		w.after(watchInterval, round)
	}
	round()
}

// harmless reports whether a leader may hold a lease beside a rival. Former members
// on empty or old disks cannot know that they were replaced, so they may elect one.
// It must never have left doubt: even one that does not serve just now could
// consent to a takeover.
func (v *watch) harmless(name cellName, c, rival *cell.Cell) bool {
	return c.Group().Members().Rank().Former(rival.Group().Members().Rank()) && !v.recovered[generationOf(name, c)]
}

func generationOf(name cellName, c *cell.Cell) generationName {
	return generationName{name, c.Group().Term().Generation()}
}

func serves(c *cell.Cell) bool {
	announcement := c.Announcement()
	return announcement != nil && announcement.Serving
}

func (v *watch) inspect(p *process, c *cell.Cell, name cellName) {
	if v.applied[name] == nil {
		v.applied[name] = new(lane.Vector)
	}
	if serves(c) {
		if inDoubt(c) {
			p.failf("a cell serves while in doubt\n  on %s", p.node.Name)
		}
		v.recovered[generationOf(name, c)] = true
	}
	applied := v.applied[name]
	for id, l := range c.Status().Lanes {
		// Members that were supplanted cannot know it, and take calls until they are
		// told. They must still run none.
		if serves(c) && l.Last < applied[id] && (!p.supplanted || l.Fresh || l.Writable) {
			p.failf("a cell serves without entries that it once applied\n  %s has %+v, and had %d", p.node.Name, l, applied[id])
		}
		if !inDoubt(c) { // or else a returning member may yet undo it
			applied[id] = max(applied[id], l.Applied)
		}

		entry := entryName{name.shard, lane.ID(id), l.Applied}
		if epoch, seen := v.epochs[entry]; seen && epoch != l.Epoch {
			p.failf("two entries were applied at one position\n  %s has %+v, and another had epoch %d", p.node.Name, l, epoch)
		}
		v.epochs[entry] = l.Epoch
	}
}
