package sim

import (
	"github.com/homestead-db/homestead/internal/cell"
	"github.com/homestead-db/homestead/internal/lane"
	"github.com/homestead-db/homestead/internal/topology"
)

// Most mistakes need several strokes of bad luck before a client can see them. A
// watch looks inside the cells, so that one is enough.
type watch struct {
	// applied is the furthest that each cell has ever applied each lane.
	applied map[cellName]*lane.Vector
	// epochs are those of the entries that some replica was seen to have applied.
	epochs map[entryName]lane.Epoch
}

type cellName struct {
	region topology.Region
	shard  topology.Shard
}

type entryName struct {
	shard    topology.Shard
	lane     lane.ID
	position lane.Position
}

const watchInterval = 25 * millisecond

// keepWatch checks every cell that has a leader, from now on.
func (w *world) keepWatch() {
	v := &watch{make(map[cellName]*lane.Vector), make(map[entryName]lane.Epoch)}
	var round func()
	round = func() {
		leaders := make(map[cellName]*process)
		for _, p := range w.nodes() {
			for _, c := range p.cells() {
				if p.life.Now() >= c.Group().LeaseEnd() {
					continue
				}
				name := cellName{p.node.Region, c.Shard()}
				if rival := leaders[name]; rival != nil {
					w.failf("a cell has two leaders with leases\n  %s and %s", rival.node.Name, p.node.Name)
				}
				leaders[name] = p
				v.inspect(p, c, name)
			}
		}
		w.after(watchInterval, round)
	}
	round()
}

func (v *watch) inspect(p *process, c *cell.Cell, name cellName) {
	if v.applied[name] == nil {
		v.applied[name] = new(lane.Vector)
	}
	applied, announcement := v.applied[name], c.Announcement()
	for id, l := range c.Status().Lanes {
		if announcement != nil && announcement.Serving && l.Last < applied[id] {
			p.failf("a cell serves without entries that it once applied\n  %s has %+v, and had %d", p.node.Name, l, applied[id])
		}
		applied[id] = max(applied[id], l.Applied)

		entry := entryName{name.shard, lane.ID(id), l.Applied}
		if epoch, seen := v.epochs[entry]; seen && epoch != l.Epoch {
			p.failf("two entries were applied at one position\n  %s has %+v, and another had epoch %d", p.node.Name, l, epoch)
		}
		v.epochs[entry] = l.Epoch
	}
}
