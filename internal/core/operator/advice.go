package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// Unfinished is what a replica waits for while an order to found the cluster may yet start a shard empty.
const Unfinished = "the cluster's founding to finish (repeat `homestead found` if that was interrupted)"

// Awaited says whom a recovery waits for, if anyone, and what an operator can do instead.
func (o *Orders) Awaited() string {
	switch name := o.Cluster.Regions[o.Region]; o.Replicator.Membership().Stage(o.Region) {
	case membership.Listed:
		return "`homestead regions add " + name + "`"
	case membership.Removed:
		return "an operator to stop it, as " + name + " has been removed"
	default:
	}
	if !o.inDoubt() && !o.Replicator.Joined() {
		return "the other regions to count this one"
	}
	unwitnessed := o.Replicator.Unwitnessed()
	if o.Replicator.Vouched() && len(unwitnessed) == 0 {
		return "any other region to record that an operator has vouched for this one"
	}
	if regions := o.Replicator.Endorsers(); len(regions) > 0 {
		return o.unendorsed(regions)
	}
	if region, waits := o.Replicator.Unendorsed(); waits {
		return fmt.Sprintf("its own last folders, or an operator's word on %[1]s, which has restarted (volumes may not be mounted: restart each node here on its last folder, "+
			"which loses nothing; or, if those are gone for good, ask %[1]s for its status)", o.Cluster.Regions[region])
	}
	if o.Replicator.Vacant() && o.Env.Unfinished() {
		return Unfinished
	}
	if o.Replicator.Vacant() && o.Env.Unopened() {
		return "the shard that it is split from to start it, or else its own folders"
	}
	if o.Replicator.Vacant() {
		return "its data, of which no region has any (volumes may not be mounted: stop every node, and then put back their folders; " +
			o.unlessKept("or, if the data is gone for good, `homestead start-empty` goes on without it") + ")"
	}
	if nodes := o.Replicator.Unmounted(); len(nodes) > 0 {
		return o.unmounted(nodes)
	}
	regions, nodes := o.Replicator.Awaited()
	if o.Replicator.Vouched() {
		nodes = unwitnessed
	}
	if claimants := o.Replicator.Claimants(); len(regions) == 0 && len(nodes) > 0 && slices.Equal(nodes, claimants) {
		return o.claimed(slices.Compact(slices.Sorted(slices.Values(claimants))))
	}
	var names, orders []string
	if len(regions)+len(nodes) > 0 && len(unwitnessed) == 0 && o.vouchable() {
		orders = append(orders, "if no disk in this region has been replaced or restored since it last served, "+
			"`homestead vouch` goes on, and loses writes if one has")
	}
	for _, region := range regions {
		name := o.Cluster.Regions[region]
		if names = append(names, name); region == o.Region {
			continue // its directory, which is on its way
		}
		if o.Replicator.AllOthersServe(region) {
			orders = append(orders, fmt.Sprintf("if %[1]s is gone for good, run `homestead regions remove %[1]s` at a node of a member, which loses nothing", name))
			continue
		}
		remedy := "`homestead declare-lost %[1]s`"
		if !o.Replicator.MayDeclareLost(region) {
			remedy = "starting it with empty folders"
		}
		orders = append(orders, fmt.Sprintf("if %[1]s is gone for good, "+remedy+" gives up the writes that only it still has", name))
	}
	if len(regions) > 0 { // a region can be declared lost only after them
		nodes = append(nodes, o.Replicator.Absent()...)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		node, _ := o.Env.Lookup(id)
		names = append(names, node.Name)
		orders = append(orders, fmt.Sprintf("if %[1]s is gone for good, `homestead declare-lost %[1]s` in %[2]s gives up the writes that only it still has",
			node.Name, o.Cluster.Regions[node.Region]))
	}
	if names == nil {
		return ""
	}
	remedy := "start or reconnect what is silent, on its own folders"
	counting := o.Replicator.Membership().Counting()
	if !o.Leader.Lanes().HasEntries() && slices.ContainsFunc(regions, func(r topology.Region) bool { return r != o.Region && !counting.Has(r) }) {
		remedy = "volumes may not be mounted, as an added region gives no answer without its data: start every node on its own folders"
	}
	return fmt.Sprintf("word from %s on what the cell may have forgotten (%s, which loses nothing; %s)", strings.Join(names, " and "), remedy, strings.Join(orders, "; "))
}

// unendorsed says whom a cell that has resumed waits for.
func (o *Orders) unendorsed(regions []topology.Region) string {
	var names []string
	for _, region := range regions {
		names = append(names, o.Cluster.Regions[region])
	}
	return fmt.Sprintf("word from %s, as every region that answers has restarted too (start or reconnect what is silent, on its own folders, which loses nothing; "+
		"if this region's nodes have not run on other machines or disks since they last ran on these, `homestead vouch` goes on, and loses writes if they have)",
		strings.Join(names, " and "))
}

// unmounted says which members' folders a recovery waits for. It asks for one region's at a time, since other shards may have
// gone on in the folders that those nodes now run on. Such a shard takes one region's change by itself, but would wait after two.
func (o *Orders) unmounted(nodes []topology.NodeID) string {
	var names [topology.MaxRegions][]string
	var lists, orders []string
	for _, id := range slices.Sorted(slices.Values(nodes)) {
		node, _ := o.Env.Lookup(id)
		names[node.Region] = append(names[node.Region], node.Name)
		orders = append(orders, fmt.Sprintf("`homestead declare-lost %s` in %s", node.Name, o.Cluster.Regions[node.Region]))
	}
	for _, region := range names {
		if region != nil {
			lists = append(lists, strings.Join(region, ", "))
		}
	}
	lists[0] += " last served from"
	return fmt.Sprintf("the folders that %s, which may have the only copies of confirmed writes "+
		"(volumes may not be mounted: restart each node on that folder and on its last machine, which loses nothing, and ask for the status again after each region; %s)",
		strings.Join(lists, ", or those of "),
		o.unlessKept("or, if the folders are gone for good, or the nodes have brought all that was in them along, give up the writes that only they had with "+strings.Join(orders, ", ")))
}

// claimed says whose claims a recovery waits for.
func (o *Orders) claimed(nodes []topology.NodeID) string {
	var names, orders []string
	for _, id := range nodes {
		node, _ := o.Env.Lookup(id)
		names = append(names, node.Name)
		orders = append(orders, fmt.Sprintf("`homestead declare-lost %s` in %s", node.Name, o.Cluster.Regions[node.Region]))
	}
	return fmt.Sprintf("writes that %s had copied from another region, and that no region has now "+
		"(that region's nodes may be on old folders: restart them on their latest, which loses nothing; "+
		"or, if those are gone for good, go on without the writes with %s)", strings.Join(names, " and "), strings.Join(orders, ", "))
}

// Conflict says what a replica waits for that has stopped on meeting a rival history.
func Conflict(err error) string {
	return "an operator, as its " + err.Error() + " (stop every node, and put back the folders of one history; " +
		"or keep a copy of this region's folders, which have writes that the others lack, and start it on empty ones)"
}
