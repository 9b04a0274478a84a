package sim

import (
	"fmt"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// Commuters go after whatever is worked out ahead of a handoff and used behind it. They share a first
// home and a slot, and so a floor. They leave together, and come back one by one. Each follows its
// handoff with a request that is often expensive, and then gives up its header.
type commuters struct {
	*workload
	names []string
	home  topology.Region
}

func (l *workload) startCommuters() {
	c := &commuters{workload: l, home: l.anyRegion()}
	c.names = l.slotMates(l.homed(c.home, "commuter"), c.home, 4)
	c.leave()
}

// slotMates returns the names of other partitions of a slot, with a first home.
func (w *world) slotMates(name string, home topology.Region, n int) (mates []string) {
	slot, prefix := partition.Slot([]byte(name)), []byte(w.homed(home, ""))
	for i, mate := 0, prefix; len(mates) < n; i++ {
		if mate = strconv.AppendInt(mate[:len(prefix)], int64(i), 10); partition.Slot(mate) == slot {
			mates = append(mates, string(mate))
		}
	}
	return mates
}

func (c *commuters) write(via *process, name string) {
	c.send(via, &request{Op: history.Op{Kind: history.Write, Partition: name, ID: c.nextWrite()}})
}

func (c *commuters) move(via *process, name string, to topology.Region, then func(*request)) {
	c.send(via, &request{Op: history.Op{Kind: history.Move, Partition: name, Home: c.cluster.Regions[to]}, then: func(r *request) {
		if then != nil && !c.stopped {
			then(r)
		}
	}})
}

func (c *commuters) leave() {
	away := c.anyRegionBut(c.home)
	for _, name := range c.names {
		c.move(c.leader(c.home), name, away, nil)
	}
	c.after(c.between(300*millisecond, 600*millisecond), func() { c.comeBack(away, 0) })
}

func (c *commuters) comeBack(from topology.Region, turn int) {
	if c.stopped {
		return
	} else if turn == len(c.names) {
		c.after(100*millisecond, c.leave)
		return
	}
	name, via := c.names[turn], c.leader(from)
	c.forget(c.home, name)
	if turn > 0 { // which brings the floor into memory
		c.send(c.leader(c.home), &request{Op: history.Op{Kind: history.Route, Partition: c.names[0]}})
	}
	c.behindStranger(from, func() {
		c.write(via, name)
		c.move(via, name, c.home, func(*request) {
			r := c.draw(name)
			for r.Kind != history.Write && r.Level != history.Strong { // which go to the home
				r = c.draw(name)
			}
			r.expensive, r.then = c.chance(0.7), func(r *request) {
				c.repeat(r)
				c.vacate(name)
				c.after(c.between(0, 200*millisecond), func() { c.comeBack(from, turn+1) })
			}
			c.send(via, r)
		})
	})
}

// behindStranger has a stranger move to a region and write there, and then goes on. The commuters'
// home can apply no more of that region's lane until it hears of the move, which it does late. So
// calls overtake that lane's entries.
func (c *commuters) behindStranger(to topology.Region, then func()) {
	from := c.anyRegionBut(to)
	for from == c.home && c.regions > 2 {
		from = c.anyRegionBut(to)
	}
	if from != c.home {
		c.after(c.between(0, 600*millisecond), c.cut(c.nodesIn(from), outward, c.nodesIn(c.home)))
	}
	name := c.homed(from, fmt.Sprint("stranger", c.nextStream()))
	c.move(c.leader(from), name, to, func(*request) {
		c.write(c.leader(to), name)
		then()
	})
}

// forget has a region's replicas evict some of what they have in memory of a partition's slot.
func (w *world) forget(region topology.Region, name string) {
	slot, share := partition.Slot([]byte(name)), pick(w.random, 0.5, 1)
	for _, p := range w.nodesIn(region) {
		for _, c := range p.cells() {
			if c.Shard() == w.cluster.ShardOf(slot) {
				c.Forget(slot, func() bool { return w.chance(share) })
			}
		}
	}
}

// forgetSome does so for as long as the workload runs.
func (l *workload) forgetSome() {
	l.forget(l.anyRegion(), pick(l.random, l.partitions...))
	l.later(l.forgetSome)
}
