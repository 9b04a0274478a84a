package sim

import (
	"regexp"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
)

// mourn has an operator declare the folders lost that a replica's recovery waits for, if they are its own
// cell's. That is done only once two regions have each lost two disks, or one has and two nodes have restarted in each of the others,
// or one of only two has. So a cluster that asks sooner makes no progress. In that last case the other region also has to be vouched for, if it has restarted.
func (p *process) mourn(c *cell.Cell) {
	if p.regions-p.added == 2 && p.node.Region < 2 && p.bereaved().Has(1-p.node.Region) && strings.Contains(c.Status().Waiting, "has restarted too") {
		p.cover("operator: vouch for a region of two")
		order := call.Request{Kind: call.Vouch, Slot: p.cluster.SlotsOf(c.Shard()).First, Target: c.Shard().Target()}
		p.life.deliver(p.life.host.Prepare(&call.Call{Request: order, Done: func(*call.Call) {}}))
	}
	for _, id := range c.Unmounted() {
		if p.processes[id-1].node.Region == p.node.Region && p.mayMourn() {
			p.cover("operator: declare a folder lost")
			p.stopKeepers(c)
			order := call.Request{Kind: call.DeclareNodeLost, Node: id, Slot: p.cluster.SlotsOf(c.Shard()).First, Target: c.Shard().Target()}
			p.life.deliver(p.life.host.Prepare(&call.Call{Request: order, Done: p.heedRefusal}))
		}
	}
}

// keepers matches the former members that a status says to stop, before an order is taken.
var keepers = regexp.MustCompile(`stop ([^;]+), and keep theirs`)

func (w *world) stopKeepers(c *cell.Cell) {
	if named := keepers.FindStringSubmatch(c.Status().Waiting); named != nil {
		for _, p := range w.nodes() {
			if slices.Contains(strings.Split(named[1], ", "), p.node.Name) {
				w.stopForAnOrder(p)
			}
		}
	}
}

func (w *world) mayMourn() bool {
	bereaved := w.bereaved()
	restarted := regionsWithTwo(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return p.life != nil && p.life.born == 0 }))
	return bereaved.Len() >= min(2, w.regions-w.added-1) || bereaved != 0 && w.members&^(bereaved|restarted) == 0
}

// bereaved returns the regions in which the data of two nodes counts as lost.
func (w *world) bereaved() topology.RegionSet { return regionsWithTwo(w.lostWith(nil)) }

func regionsWithTwo(nodes []*process) (regions topology.RegionSet) {
	for i, p := range nodes {
		if slices.ContainsFunc(nodes[:i], func(o *process) bool { return o.node.Region == p.node.Region }) {
			regions = regions.With(p.node.Region)
		}
	}
	return regions
}
