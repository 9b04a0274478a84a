package clients

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// An appender has a stock client push rising numbers to the lists of users in every shard.
type appender struct {
	name        string
	send        sender
	lists       []string
	confirmed   map[string][]string // by list
	lastFailure atomic.Value        // an outcome
	rounds      atomic.Int64        // in which every write was confirmed
	batches     atomic.Int64        // whose first write was
}

// startAppenders keeps them busy until stop is called.
func startAppenders(t *testing.T, region string, clients map[string]sender, shape func(round int, b batch) batch) (all []*appender, stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for name, send := range clients {
		a := &appender{name: name, send: send, confirmed: map[string][]string{}}
		for user := range 2 * usersPerRound {
			a.lists = append(a.lists, fmt.Sprintf("list:{%s/%d}:%s", region, user, name))
		}
		all = append(all, a)
		running.Go(func() {
			for round := 0; !stopped.Load(); round++ {
				if err := a.round(ctx, round, shape); err != nil {
					t.Errorf("%s: %v", name, err)
					return
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		stopped.Store(true)
		defer time.AfterFunc(time.Minute, cancel).Stop()
		running.Wait()
	})
	t.Cleanup(func() { stop(); cancel() })
	return all, stop
}

func (a *appender) round(ctx context.Context, round int, shape func(int, batch) batch) error {
	const pushes = 3
	flawless := true
	for i, list := range a.lists {
		var b batch
		for n := range pushes {
			b.Commands = append(b.Commands, []string{"RPUSH", list, strconv.Itoa(round*pushes + n)})
		}
		b = shape(round+i, b)
		outcomes, err := a.send(ctx, b)
		if err != nil {
			return err
		}
		if outcomes[0] == succeeded {
			a.batches.Add(1)
		}
		for n, words := range b.Commands {
			if outcome := outcomes[min(n, len(outcomes)-1)]; outcome == succeeded {
				a.confirmed[list] = append(a.confirmed[list], words[2])
			} else if !b.Spoil || outcome != conflict {
				flawless = false
				a.lastFailure.Store(outcome)
			}
		}
	}
	if flawless {
		a.rounds.Add(1)
	}
	return nil
}

// awaitRounds waits until each has gone through a whole round, from now, without a failure.
func awaitRounds(t *testing.T, when string, within time.Duration, appenders []*appender) {
	t.Helper()
	began, before := time.Now(), map[*appender]int64{}
	for _, a := range appenders {
		before[a] = a.rounds.Load()
	}
	for _, a := range appenders {
		for ; a.rounds.Load() < before[a]+2; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > within {
				t.Errorf("%s, %s is stuck, and last got: %v", when, a.name, a.lastFailure.Load())
				break
			}
		}
	}
}

func (a *appender) expectEachWriteOnce(t *testing.T, witness redis.UniversalClient) {
	for _, list := range a.lists {
		got, err := witness.LRange(t.Context(), list, 0, -1).Result()
		must(t, err)
		if slices.Contains(got, unguarded) {
			t.Errorf("a transaction ran unguarded: %s is %v", list, got)
		}
		if distinct := slices.Compact(slices.Sorted(slices.Values(got))); len(distinct) != len(got) {
			t.Errorf("a write ran twice: %s is %v", list, got)
		}
		if i := slices.IndexFunc(a.confirmed[list], func(n string) bool { return !slices.Contains(got, n) }); i >= 0 {
			t.Errorf("%s lacks %s", list, a.confirmed[list][i])
		}
	}
}

func asTransaction(_ int, b batch) batch {
	b.Watch = b.Commands[0][1]
	return b
}

func asOneCommand(_ int, b batch) batch { return batch{Commands: b.Commands[:1]} }

func inEveryShape(turn int, b batch) batch {
	switch turn % 3 {
	case 0:
		return asOneCommand(turn, b)
	case 1:
		return asTransaction(turn, b)
	}
	return b
}

func TestClientsOutliveAllTheirNodes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	must(t, cluster.Fault("spawn", region, region, region))
	nodes := cluster.Manifest().NodesIn(region)
	old, added := nodes[:3], nodes[3:]
	o := operator{t, cluster, region}

	mixed, standalone, plain := map[string]sender{}, map[string]sender{}, map[string]sender{}
	for name, connect := range senders(t) {
		mixed[name], standalone[name+"-standalone"] = connect(t, old[0].Addr, true), connect(t, old[0].Addr, false)
		if name != "go-redis" && name != "node-redis" && name != "redis-py" {
			plain[name+"-plain"] = connect(t, old[0].Addr, true)
		}
	}
	busy, stopBusy := startAppenders(t, region, mixed, inEveryShape)
	direct, stopDirect := startAppenders(t, region, standalone, inEveryShape)
	simple, stopSimple := startAppenders(t, region, plain, asOneCommand)
	all := slices.Concat(busy, direct, simple)
	o.order("add", 3, 4, 5)
	o.order("drain", 0, 1, 2)
	awaitRounds(t, "after the drain", time.Minute, all)
	stopBusy()
	stopDirect()
	stopSimple()
	witness := connectGoRedis(t, added[0].Addr, false)
	for _, a := range all {
		a.expectEachWriteOnce(t, witness)
	}

	goOn := func(when string) {
		appenders, stop := startAppenders(t, region, mixed, inEveryShape)
		defer stop()
		awaitRounds(t, when, time.Minute, appenders)
	}
	delete(mixed, "ioredis")  // which asks only if a node goes while it is busy
	delete(mixed, "redis-py") // which asks only if its one node goes, as in the next test
	// The others ask for a map once a node is gone. The plain ones rest until all are, and
	// so go on only if the drain has told them of the new nodes.
	must(t, cluster.Fault("kill", old[0].Name))
	goOn("with one old node stopped")
	must(t, cluster.Fault("kill", old[1].Name, old[2].Name))
	maps.Copy(mixed, plain)
	goOn("with all old nodes stopped")
}

// Its one node is the last to stop, and so the only one left that it knows.
func TestRedisPyOutlivesAllItsNodes(t *testing.T) {
	t.Parallel()
	connect := senders(t)["redis-py"]
	if connect == nil {
		t.Skip("needs redis-py")
	}
	cluster := devtest.Start(t, dev.Options{})
	o := operator{t, cluster, cluster.Manifest().Regions[2]}
	send := connect(t, o.node(0).Addr, true)
	appenders, stop := startAppenders(t, o.region, map[string]sender{"redis-py": send}, asOneCommand)
	awaitProgress(t, "at the start", appenders)
	must(t, cluster.Fault("spawn", o.region, o.region, o.region))
	o.order("add", 3, 4, 5)
	o.order("drain", 0, 1, 2)
	var used []int
	for i := range 3 {
		clients, err := connectGoRedis(t, o.node(i).Addr, false).ClientList(t.Context()).Result()
		if must(t, err); strings.Contains(clients, "laddr="+o.node(i).ClusterAddr) {
			used = append(used, i)
		} else {
			o.stop(i)
		}
	}
	for _, i := range used {
		o.stop(i)
	}
	awaitRounds(t, "with all old nodes stopped", time.Minute, appenders)
	stop()
	appenders[0].expectEachWriteOnce(t, connectGoRedis(t, o.node(3).Addr, false))
}

func TestClientsThatSendOnlyTransactionsOutliveANode(t *testing.T) {
	t.Setenv(tunedVariable, "1")
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	nodes, busy, idle := cluster.Manifest().NodesIn(region), map[string]sender{}, map[string]sender{}
	for name, connect := range senders(t) {
		busy[name], idle[name+"-idle"] = connect(t, nodes[0].Addr, true), connect(t, nodes[0].Addr, true)
	}
	working, stop := startAppenders(t, region, busy, asTransaction)
	defer stop()
	resting, rest := startAppenders(t, region, idle, asTransaction)
	awaitRounds(t, "at the start", time.Minute, slices.Concat(working, resting))
	rest()

	used, err := connectGoRedis(t, nodes[0].Addr, true).(*redis.ClusterClient).MasterForKey(t.Context(), "any")
	must(t, err)
	victim := slices.IndexFunc(nodes, func(n dev.ManifestNode) bool { return n.ClusterAddr == used.Options().Addr })
	must(t, cluster.Fault("kill", nodes[victim].Name))
	const within = 40 * time.Second // without its setting, go-redis takes a minute from its start
	awaitRounds(t, "with a node dead", within, working)
	resting, rest = startAppenders(t, region, idle, asTransaction)
	defer rest()
	awaitRounds(t, "with a node long dead", within, resting)
	rest()

	// A client may also get by without its node by sending each step to any other.
	for name, send := range idle {
		for user := range 2 * usersPerRound {
			key := fmt.Sprintf("guard:{%s/%d}:%s", region, user, name)
			outcome, excused := "", false
			await(t, name+" to get over a stall", func() bool {
				stoodStill := watchForStalls()
				outcomes, err := send(t.Context(), batch{Watch: key, Spoil: true, Commands: [][]string{{"INCR", key}}})
				excused = stoodStill() || excused
				must(t, err)
				outcome = outcomes[0]
				return !excused || outcome == conflict || outcome == succeeded
			})
			if outcome != conflict {
				t.Errorf("%s: a transaction whose watched key had changed gave %q", name, outcome)
			}
		}
	}
}
