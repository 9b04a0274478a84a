package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// recoveryTime is how long a cluster may take to get over any series of faults.
const recoveryTime = 30 * second

// unready says what one of the nodes is waiting for, if any is. Those that are excused
// only count where they lead.
func (w *world) unready(nodes []*process, excused ...*process) string {
	return w.unreadyOf(nodes, excused, false)
}

// unreadyOf can leave out the replicas that have yet to join their cells, and so serve nobody.
func (w *world) unreadyOf(nodes, excused []*process, onlyVoters bool) string {
	leaders := make(map[topology.Region]int)
	for _, p := range nodes {
		needed := !slices.Contains(excused, p)
		if p.life == nil && needed {
			return p.node.Name + " is down"
		}
		for _, c := range p.cells() {
			leads := p.life.Now() < c.Group().LeaseEnd()
			if c.Group().Retired() || !needed && !leads {
				continue
			}
			if s := c.Status(); s.Waiting != "" && (leads || !onlyVoters || !s.Nonvoter) {
				return fmt.Sprintf("a replica waits for %s\n  on %s", s.Waiting, p.node.Name)
			}
			if leads {
				leaders[p.node.Region]++
			}
		}
	}
	for _, p := range nodes {
		if leaders[p.node.Region] != w.shards {
			return "a cell has no leader\n  in " + w.cluster.Regions[p.node.Region]
		}
	}
	return ""
}

// unsettled says what keeps the cluster from being as it was founded: all nodes
// ready, and every lane with its native region.
func (w *world) unsettled() string {
	if lack := w.unready(w.memberNodes()); lack != "" {
		return lack
	}
	for _, p := range w.memberNodes() {
		for _, c := range p.cells() {
			for id, l := range c.Status().Lanes {
				if l.Owner != l.Lane && w.members.Has(topology.Region(id)) && !c.Group().Retired() {
					return fmt.Sprintf("a lane is not back home\n  %s sees %s with %s", p.node.Name, l.Lane, l.Owner)
				}
			}
		}
	}
	return ""
}

func (w *world) unanswered() string {
	if len(w.pending) > 0 {
		return fmt.Sprintf("a request has not ended\n  %+v", w.pending[0].Op)
	}
	return ""
}

// unequal says how two replicas of a shard differ, if any do.
func (w *world) unequal() string {
	type content struct {
		holder string
		state  string
	}
	first, replicas := make([]content, w.shards), 0
	for _, p := range w.memberNodes() {
		for _, c := range p.cells() {
			if c.Group().Retired() {
				continue
			}
			snapshot, applied := c.Snapshot()
			digest, err := snapshot.Digest()
			snapshot.Close()
			if err != nil {
				return fmt.Sprintf("a replica cannot be read\n  %s: %v", p.node.Name, err)
			}
			this := content{p.node.Name, fmt.Sprintf("digest %x at %v", digest, applied)}
			if replicas++; first[c.Shard()].holder == "" {
				first[c.Shard()] = this
			} else if first[c.Shard()].state != this.state {
				return fmt.Sprintf("replicas differ\n  %v\n  %v", first[c.Shard()], this)
			}
		}
	}
	if want := w.members.Len() * w.shards * topology.CellSize; replicas != want {
		return fmt.Sprintf("there are %d replicas, not %d", replicas, want)
	}
	return ""
}

// insist repeats an operator's order until all of a region's cells have taken it.
func (w *world) insist(region topology.Region, kind call.Kind, about topology.Region) {
	var taken *int
	repeatAt := w.now
	w.await(recoveryTime, func() string {
		if taken != nil && *taken == w.shards {
			return ""
		}
		if w.now >= repeatAt {
			taken, repeatAt = w.order(region, kind, about), w.now+call.Timeout
		}
		return "an operator's order has not been taken\n  in " + w.cluster.Regions[region]
	})
}

// conclude ends all faults, and demands that the cluster recovers, takes a write
// for every partition, and has kept its promises. Clients must have stopped.
func (w *world) conclude() {
	w.endFaults()
	w.await(2*call.Timeout, w.unanswered)
	w.await(recoveryTime, w.unplaced)
	w.await(recoveryTime, w.unsettled)
	w.await(recoveryTime, w.unequal) // before a write can hide a gap
	w.auditStores()
	used := make(map[string]bool)
	for i := range w.history.Ops {
		used[w.history.Ops[i].Partition] = true
	}
	partitions := slices.Sorted(maps.Keys(used))

	var writes, audits []history.Op
	for _, name := range partitions {
		writes = append(writes, history.Op{Kind: history.Write, Partition: name, ID: w.nextWrite()})
		for _, level := range []history.Level{history.Strong, history.Session, history.Bounded} {
			audits = append(audits, history.Op{Kind: history.Audit, Partition: name, Level: level})
		}
	}
	w.complete(writes)
	w.complete(audits)
	if violations := history.Check(&w.history, history.Options{}); len(violations) > 0 {
		w.failf("%s  (the first of these began at %v)", violations[0], violations[0].Ops[0].Start)
	}
	w.await(recoveryTime, w.unequal)
}

// complete sends operations from anywhere, each until it is answered.
func (w *world) complete(ops []history.Op) {
	var requests []*request
	for _, op := range ops {
		requests = append(requests, &request{Op: op, once: op.Kind == history.Write})
	}
	w.await(recoveryTime, func() (lack string) {
		for _, r := range requests {
			if r.Outcome != history.OK {
				lack = fmt.Sprintf("a %s is not answered\n  %+v", r.Kind, r.Op)
				if r.via == nil || r.Outcome != "" {
					w.send(pick(w.random, w.amongMembers(w.processes)...), r)
				}
			}
		}
		return lack
	})
}
