package node

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/apportion"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/sys/fiber"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// balanceInterval is how often the reactors' loads are weighed. That looks at every shard of the cluster,
// so a lone reactor does it only once it has done some work, or else at idleBalanceInterval.
const balanceInterval, idleBalanceInterval = 25 * time.Millisecond, 500 * time.Millisecond

// While writes keep beats, clients are looked at less often: after so long for each core that the shards
// take, but within mostPatience. A wait below leastPatience would save no wake-up.
const patiencePerCore, leastPatience, mostPatience = 5 * time.Millisecond, 300 * time.Microsecond, time.Millisecond

// Each look at the clients also costs a frame to each leader, and one back, if requests are passed on. So the wait
// grows by patiencePerPassedWrite for each such write a second, up to mostPassingPatience in all.
const patiencePerPassedWrite, mostPassingPatience = 750 * time.Nanosecond, 2 * time.Millisecond

// There may be a reactor for each processor. Those are counted before any reactor has added its own.
var (
	processors  = runtime.GOMAXPROCS(0)
	maxReactors = min(processors, host.MaxParts)
)

// reactors are a process's. Each has a part of the host and a queue of clients. The first, its loop, also
// reads from the peers, and has everything while the load is light. The others start when they are first needed.
//
// What they share out are jobs: the peers, which never move, then each shard, then each group of clients.
type reactors struct {
	started [host.MaxParts]atomic.Pointer[reactor]
	inUse   atomic.Int64
	busiest atomic.Int64 // the time at work of whichever was busiest
	// passedWrites counts those for other nodes' shards, since the last balance.
	passedWrites atomic.Int64

	// These belong to the loop.
	balancer   *apportion.Balancer
	owners     []int // by job
	moving     bool
	measuredAt time.Duration
	spent      []time.Duration // by job, as of then
	loads      []float64
}

// roundJobs counts the peers and the shards. While one reactor has them all, a round is one
// frame to each peer, and no commit waits for another thread to wake.
func (n *node) roundJobs() int { return 1 + n.config.Cluster.MaxShards() }

// startBalancing is called on the loop, once there is a server.
func (n *node) startBalancing() {
	r, jobs := &n.reactors, n.roundJobs()+fiber.Groups
	r.balancer = apportion.New(jobs, n.roundJobs(), maxReactors)
	r.owners, r.spent, r.loads = make([]int, jobs), make([]time.Duration, jobs), make([]float64, jobs)
	r.inUse.Store(1)
	n.loop.clients = n.server.Queue()
	n.loop.nextBeat = func() time.Duration {
		if slices.Max(r.owners[:n.roundJobs()]) > 0 { // a write might miss the beat of its shard's reactor
			return 0
		}
		return n.host.NextBeat()
	}
	n.loop.afterPass = func(now time.Duration) {
		idle := r.inUse.Load() == 1 && time.Duration(n.loop.effort.busy.Load()) < balanceInterval/5 && now-r.measuredAt < idleBalanceInterval
		if now-r.measuredAt >= balanceInterval && !r.moving && (!idle || shuffled) {
			n.balance(now)
		}
	}
}

func (n *node) balance(now time.Duration) {
	r := &n.reactors
	passedWrites := float64(r.passedWrites.Swap(0)) / (now - r.measuredAt).Seconds()
	loads := n.measureLoads(now)
	n.coalesce(loads[1:1+n.config.Cluster.MaxShards()], passedWrites)
	for shard := range topology.Shard(n.config.Cluster.MaxShards()) {
		// Leaders share most frames. Followers are best beside the peers and the log, which are all that they wait for.
		r.balancer.Link(1+int(shard), loads[1+shard] > 0 && n.host.Leads(shard))
	}
	if due := r.balancer.Update(loads) || shuffled && rand.N(10) == 0; !due {
		return
	}
	owners := slices.Clone(r.balancer.Owners())
	for job := 1; job < len(owners) && shuffled; job++ {
		owners[job] = rand.N(min(maxReactors, 3))
	}
	for number := 1; number <= slices.Max(owners); number++ {
		if err := n.startReactor(number); err != nil {
			n.logger.Warn("cannot start another reactor, so the process will not use all its cores", "error", err)
			r.balancer = apportion.New(len(owners), n.roundJobs(), number)
			return
		}
	}
	r.moving = true
	n.loop.post(host.Exclusive(func() { n.moveJobs(owners) }))
}

// coalesce trades a millisecond or so for fewer wake-ups. Reads may wait about as long for a
// round's turns anyway. On a quieter node, a client that awaits each reply would be several times slower.
func (n *node) coalesce(shardLoads []float64, passedWrites float64) {
	var load float64
	for _, l := range shardLoads {
		load += l
	}
	if shuffled {
		load = max(load, float64(leastPatience+1)/float64(patiencePerCore))
	}
	if !n.host.KeepsBeats() {
		load = 0
	}
	for _, reactor := range n.reactors.all {
		reactor.Coalesce(patienceFor(load, passedWrites))
	}
}

// patienceFor takes the cores that go to shards which keep beats, and the writes a second that are passed on.
func patienceFor(shardLoad, passedWrites float64) time.Duration {
	patience := min(time.Duration(shardLoad*float64(patiencePerCore)), mostPatience) + time.Duration(passedWrites*float64(patiencePerPassedWrite))
	if patience < leastPatience {
		return 0
	}
	return min(patience, mostPassingPatience)
}

// measureLoads returns the share of a reactor's time that each job has taken since the last call.
func (n *node) measureLoads(now time.Duration) []float64 {
	r, shards := &n.reactors, n.config.Cluster.MaxShards()
	var busy, accounted [host.MaxParts]time.Duration
	for job := 1; job < len(r.owners); job++ {
		var spent time.Duration
		if job <= shards {
			spent = n.host.Spent(topology.Shard(job - 1))
		} else {
			spent = n.server.Scheduler().Spent(job - 1 - shards)
		}
		accounted[r.owners[job]] += spent - r.spent[job]
		r.loads[job], r.spent[job] = float64(spent-r.spent[job]), spent
	}
	var weights [host.MaxParts]float64
	for number, reactor := range r.all {
		var waited time.Duration
		busy[number], waited = reactor.effort.take()
		weights[number] = weigh(busy[number], waited, n.Supply().Taken) / float64(now-r.measuredAt)
	}
	r.busiest.Add(int64(slices.Max(busy[:])))
	r.measuredAt = now
	// What else the loop did goes to its peers' account, and what else another reactor did to all its jobs'.
	r.loads[0] = float64(max(0, busy[0]-accounted[0]))
	for job, owner := range r.owners {
		if r.loads[job] *= weights[owner]; owner > 0 {
			r.loads[job] *= float64(busy[owner]) / float64(accounted[owner]+1)
		}
	}
	return r.loads
}

// moveJobs is an Exclusive task.
func (n *node) moveJobs(owners []int) {
	r, shards := &n.reactors, n.config.Cluster.MaxShards()
	for shard, owner := range owners[1 : 1+shards] {
		n.host.Move(topology.Shard(shard), owner)
	}
	for group, owner := range owners[1+shards:] {
		n.server.Scheduler().Assign(group, r.started[owner].Load().clients)
	}
	r.owners, r.moving = owners, false
	r.inUse.Store(int64(slices.Max(owners) + 1))
}

func (n *node) startReactor(number int) error {
	if n.reactors.started[number].Load() != nil {
		return nil
	}
	loop, err := poll.NewDedicated()
	if err != nil {
		return err
	}
	r := newReactor(loop, n.Now, n.loop.passTimes)
	r.advance, r.afterTurn, r.clients = n.host.Part(number).Advance, n.loop.afterTurn, n.server.Scheduler().NewQueue(loop)
	n.reactors.started[number].Store(r)
	go r.Run(r.pass)
	return nil
}

// all yields the reactors that have been started.
func (r *reactors) all(yield func(int, *reactor) bool) {
	for number := range r.started {
		if reactor := r.started[number].Load(); reactor == nil || !yield(number, reactor) {
			return
		}
	}
}

// stop follows the loop's own.
func (r *reactors) stop() {
	for _, reactor := range r.all {
		reactor.Stop()
		<-reactor.Done()
	}
}

func (w world) Wake(part int) { w.reactors.started[part].Load().summon() }
