package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/node/status"
)

// Whether a process serves is found out as a user would: by reading a key whose home is its own
// region. No cell answers that unless it has lately heard from the lane's owner, and that from a
// second region, which is also what a write needs.

const (
	// probeTime is long enough to turn to another region's cell, and short enough for a health
	// check that allows a second.
	probeTime = 900 * time.Millisecond
	// sampledShards are probed for a load balancer, which asks every process every few seconds.
	sampledShards = 16
	// returnTime is how long a region that is back waits for its last shards, once most have caught up.
	returnTime = time.Minute
	// turnsTime is the span over which its processes then begin to serve, so that users come back a few at a time.
	turnsTime = 6 * time.Second
)

// probeShards adds to a status each of some shards that does not answer a read of a region's user, and counts them.
// It also returns those for which another region answered.
func (n *node) probeShards(s *status.Node, kind call.Kind, home topology.Region, shards []topology.Shard) (failed int, abroad []topology.Shard) {
	ended, causes := make(chan *call.Call, len(shards)), map[topology.Shard]string{}
	cluster, keys := n.config.Cluster, probeKeys(n.config.Cluster, home)
	for _, shard := range shards {
		causes[shard] = "no replica has answered"
		slot := partition.Slot(keys[shard])
		if cluster.WasAdded(home) { // in whose lane only this partition starts out
			keys[shard], slot = event.LanePartition(cluster, lane.ID(home)), cluster.SlotsOf(shard).First
		}
		backend{n}.Submit(&call.Call{
			Request: call.Request{
				Kind: kind, Stream: call.Stream(rand.Uint64()), Slot: slot, Target: shard.Target(), Partition: keys[shard], NoMove: home != n.self.Region,
				Program: command.Program{Commands: [][][]byte{{[]byte("EXISTS"), keys[shard]}}},
			},
			Uncounted: true, Done: func(c *call.Call) { ended <- c },
		})
	}
	n.host.Flush()
	for left, timeout := len(shards), time.After(probeTime); left > 0; left-- {
		select {
		case c := <-ended:
			if shard := cluster.Route(c.Slot, c.Target); c.Outcome != call.Answered {
				causes[shard] = string(c.Reply)
			} else if delete(causes, shard); c.Trip > 0 {
				abroad = append(abroad, shard)
			}
		case <-timeout:
			left = 0
		}
	}
	for _, shard := range shards {
		if cause, ok := causes[shard]; ok {
			s.Await(shard, "a cell that serves this region's users ("+cause+")")
		}
	}
	return len(causes), abroad
}

// probe answers HS.ADMIN PROBE.
func (n *node) probe() status.Probe {
	cluster := n.config.Cluster
	var failed [topology.MaxRegions]int
	var probing sync.WaitGroup
	for home := range topology.Region(len(cluster.Regions)) {
		if !n.host.Directory().Membership().Present().Has(home) {
			continue
		}
		probing.Go(func() {
			failed[home], _ = n.probeShards(new(status.Node), call.BoundedRead, home, cluster.Map().Shards())
		})
	}
	probing.Wait()
	p := status.Probe{Region: cluster.Regions[n.self.Region], Answered: map[string]int{}}
	for home, name := range cluster.Regions {
		p.Answered[name] = cluster.ShardCount() - failed[home]
	}
	return p
}

// probeKeys returns a key of each shard, whose first home is a region.
func probeKeys(cluster *topology.Cluster, region topology.Region) [][]byte {
	keys, holders := make([][]byte, cluster.MaxShards()), cluster.Map()
	for i, left := 0, len(holders.Shards()); left > 0; i++ {
		key := fmt.Appendf(nil, "%s/homestead-probe-%d", cluster.Regions[region], i)
		if shard := holders.ShardOf(partition.Slot(key)); keys[shard] == nil {
			keys[shard] = key
			left--
		}
	}
	return keys
}

// spreadShards returns up to some number of the cluster's shards, evenly spaced.
func spreadShards(cluster *topology.Cluster, most int) []topology.Shard {
	all := cluster.Map().Shards()
	shards := make([]topology.Shard, min(most, len(all)))
	for i := range shards {
		shards[i] = all[i*len(all)/len(shards)]
	}
	return shards
}

// whyNotServing says why a load balancer should send users elsewhere, if it should. A few shards
// that are down are no reason, as they are down for every other process too.
//
// A region that passes its users' calls on to another is slower than that one, and adds to its load. So unless
// an answer from anywhere will do, it must read for itself.
func (n *node) whyNotServing(anywhere bool) []status.Wait {
	locally, atAll := n.judgeServing()
	if anywhere {
		return atAll
	}
	return locally
}

func (n *node) judgeServing() (locally, atAll []status.Wait) {
	if n.stopping.Load() {
		atAll = []status.Wait{shuttingDown}
	} else if n.host.Directory().Membership().Stage(n.self.Region) != membership.Member {
		atAll = []status.Wait{{For: "its region to be a member of the cluster"}}
	}
	if atAll != nil {
		return atAll, atAll
	}
	var s status.Node
	shards := spreadShards(n.config.Cluster, sampledShards)
	var away []topology.Shard // whose lanes are
	var probing sync.WaitGroup
	if n.absence.awaitsLanes(n.Now()) {
		probing.Go(func() { _, away = n.probeShards(new(status.Node), call.StrongRead, n.self.Region, shards) })
	}
	failed, abroad := n.probeShards(&s, call.BoundedRead, n.self.Region, shards)
	probing.Wait()
	// Every process is behind a restore's fence, and that restore has to reach one.
	fenced := slices.ContainsFunc(s.Waiting, func(w status.Wait) bool { return strings.Contains(w.For, restores.ClusterFenced) })
	if 2*failed > len(shards) && !fenced {
		atAll = slices.Clone(s.Waiting)
	}
	found := finding{shards: len(shards), failed: failed, abroad: len(abroad), lanesAway: len(away)}
	if n.absence.lasts(found, timing.Spread(int(n.self.ID), turnsTime), n.Now()) {
		for _, shard := range abroad {
			s.Await(shard, "this region's own cell, as another region answers for it")
		}
		for _, shard := range away {
			if !slices.Contains(abroad, shard) {
				s.Await(shard, "this region's lane, which another region has yet to give back")
			}
		}
		if locally = s.Waiting; len(locally) == 0 {
			locally = []status.Wait{{For: "its turn to take the region's users back"}}
		}
	}
	return locally, atAll
}

// Serving gives clients the verdicts of whyNotServing. All of them ask at once after a fault, and share the probes.
func (b backend) Serving() (locally, anywhere bool) {
	shared, _, _ := b.absence.probes.Do("", func() (any, error) {
		own, others := b.judgeServing()
		return [2]bool{len(own) == 0, len(others) == 0}, nil
	})
	return shared.([2]bool)[0], shared.([2]bool)[1]
}

// An absence begins when a region cannot read most of its shards for itself. They catch up one by one, so it lasts
// until none is read abroad and all lanes are back, or for returnTime more. If another region stood in, each
// process then waits for its turn: caches are cold, and all callers need new connections.
type absence struct {
	probes singleflight.Group

	mu      sync.Mutex
	until   time.Duration
	stoodIn bool
	turnAt  time.Duration
}

// A finding counts what came of probing some shards.
type finding struct{ shards, failed, abroad, lanesAway int }

func (a *absence) awaitsLanes(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return now < a.until
}

func (a *absence) lasts(f finding, turn, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	elsewhere := f.abroad+f.lanesAway > 0
	switch {
	case 2*(f.failed+f.abroad) > f.shards:
		a.until, a.stoodIn = now+returnTime, elsewhere || a.stoodIn && now < a.until
	case now >= a.until:
	case elsewhere:
		a.stoodIn = true
	case a.stoodIn:
		a.until, a.turnAt = 0, now+turn
	default:
		a.until = 0
	}
	return now < max(a.until, a.turnAt)
}
