package sim

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A disaster empties two regions at once, while users move and the rest lag in some lane. That is
// beyond what the nemesis may do, as the writes that no other region has applied may be lost. All
// others must stay, and so must all that are confirmed afterwards.
type disaster struct {
	*world
	users   []string
	stopped bool
}

func drawDisaster(l *layout) func(*world) {
	l.regions = max(l.regions, 3)
	return func(w *world) { (&disaster{world: w}).unfold() }
}

func (d *disaster) unfold() {
	d.await(recoveryTime, d.unsettled)
	first := d.anyRegion()
	second := pick(d.random, d.nearest(first), d.anyRegionBut(first))
	for i := range pick(d.random, 2, 6, 12) {
		d.users = append(d.users, d.homed(pick(d.random, first, first, d.anyRegion()), fmt.Sprint("mover", i)))
	}
	doomed := slices.Concat(d.nodesIn(first), d.nodesIn(second))
	d.roam(func() topology.Region { return pick(d.random, first, second, d.anyRegion()) })
	d.run(d.between(0, 1000*millisecond))
	d.lag(first, others(d.nodes(), doomed...))

	d.cover("fault: two regions are emptied")
	d.stopped = true
	restart := d.wipe(doomed...)
	applied := d.survivingApplied()
	d.await(2*call.Timeout, d.unanswered)
	d.forgive(applied)
	restart()
	d.endFaults()

	d.stopped = false
	d.roam(nil)
	d.run(d.between(4000*millisecond, 12_000*millisecond))
	d.stopped = true
}

// roam has each user write from anywhere, and move now and then if there is somewhere to go.
func (d *disaster) roam(destination func() topology.Region) {
	for _, user := range d.users {
		var step func(*request)
		step = func(*request) {
			r := &request{Op: history.Op{Kind: history.Write, Partition: user, ID: d.nextWrite()}}
			region := d.anyRegion()
			if destination != nil {
				if region = destination(); d.chance(0.3) {
					r.Kind, r.ID, r.Home = history.Move, 0, d.cluster.Regions[region]
				}
			}
			r.then = func(r *request) { d.after(d.between(0, 100*millisecond), func() { step(r) }) }
			if !d.stopped {
				d.send(d.gateway(region), r)
			}
		}
		step(nil)
	}
}

// lag leaves some nodes behind in a region's lane: by thin links, or by a cut that has yet to be relayed around.
func (d *disaster) lag(home topology.Region, laggards []*process) {
	if d.chance(0.5) {
		d.cut(d.nodesIn(home), outward, laggards)
		d.run(d.between(0, 400*millisecond))
		return
	}
	for _, p := range laggards {
		d.throttle(home, p.node.Region, 30<<10)
	}
	d.stock(home, home, "bulk", pick(d.random, 10, 40), 3000, 5*millisecond)
	d.run(d.between(0, 1500*millisecond))
}

// survivingApplied returns what tells whether some running replica has now applied a write.
func (d *disaster) survivingApplied() func(receipt) bool {
	var covers []func(receipt) bool
	for _, p := range d.nodes() {
		for _, c := range slices.DeleteFunc(slices.Clone(p.cells()), func(c *cell.Cell) bool { return inDoubt(c) }) {
			shard, applied := c.Shard(), c.Lanes().Applied()
			covers = append(covers, func(r receipt) bool {
				return d.cluster.ShardOf(partition.Slot([]byte(r.partition))) == shard && applied.Covers(&r.seen)
			})
		}
	}
	return func(r receipt) bool {
		return slices.ContainsFunc(covers, func(covers func(receipt) bool) bool { return covers(r) })
	}
}

// forgive takes the other writes for ones whose outcome is unknown.
func (d *disaster) forgive(kept func(receipt) bool) {
	d.receipts = slices.DeleteFunc(d.receipts, func(r receipt) bool { return !kept(r) })
	for i := range d.history.Ops {
		op := &d.history.Ops[i]
		confirms := func(r receipt) bool { return r.partition == op.Partition && r.position == op.Position }
		if op.Kind == history.Write && op.Outcome == history.OK && !slices.ContainsFunc(d.receipts, confirms) {
			op.Outcome, op.Position = history.Unknown, 0
		}
	}
	clear(d.watch.applied)
	clear(d.watch.epochs)
}
