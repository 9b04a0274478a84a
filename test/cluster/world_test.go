package cluster

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/verify"
)

// The reference regions. Each one's neighbours in this list are its nearest.
const (
	usWest  = "us-west"
	usEast  = "us-east"
	euWest  = "eu-west"
	euNorth = "eu-north"
)

// patience is how long anything that should happen may take.
const patience = 90 * time.Second

// untimed checks every promise but the bound on answers, which a machine that runs
// many clusters at once cannot time.
var untimed = history.Options{AnswerSlack: patience}

// world is a dev cluster with a client of each node, as one test sees it.
type world struct {
	testing.TB
	cluster *verify.Cluster
	clients map[string]*redis.Client // by node name
}

// room limits the clusters that run at once. A starved node looks like a failed
// one, and would set off takeovers that no test asked for.
var room = make(chan struct{}, max(1, runtime.NumCPU()/4))

func start(tb testing.TB) world { return startWith(tb, dev.Options{}) }

func startWith(tb testing.TB, o dev.Options) world {
	takeRoom(tb)
	return open(tb, devtest.Start(tb, o).ManifestPath())
}

func takeRoom(tb testing.TB) {
	devtest.SkipIfShort(tb)
	if t, ok := tb.(*testing.T); ok {
		t.Parallel()
	}
	room <- struct{}{}
	tb.Cleanup(func() { <-room })
}

// open connects to a running cluster.
func open(tb testing.TB, manifest string) world {
	cluster, err := verify.Open(manifest)
	w := world{tb, cluster, map[string]*redis.Client{}}
	w.must(err)
	for _, n := range cluster.Nodes {
		w.clients[n.Name] = w.connect(n.Addr)
	}
	w.awaitReady()
	return w
}

// connect returns a client that never resends, so that tests see every outcome. Once as many dials
// have failed as its pool has places, it would repeat the last error for a second, even if the node is back.
func (w world) connect(addr string) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, IdentitySuffix: "patient", MaxRetries: -1, DialerRetries: 1, PoolSize: 1 << 14})
	w.Cleanup(func() { _ = client.Close() })
	return client
}

// run runs a subtest on the same cluster.
func (w world) run(name string, test func(world)) {
	w.TB.(*testing.T).Run(name, func(t *testing.T) { test(world{t, w.cluster, w.clients}) })
}

// at returns the client of a node, or of a region's first node.
func (w world) at(name string) *redis.Client { return w.clients[w.cluster.NodesOf(name)[0].Name] }

func (w world) do(at string, args ...any) *redis.Cmd { return w.at(at).Do(w.Context(), args...) }

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w world) fault(verb string, targets ...string) {
	w.Helper()
	w.must(w.cluster.Fault(verb, targets...))
}

func (w world) awaitReady() {
	w.Helper()
	w.must(w.cluster.AwaitReady(w.Context()))
}

func (w world) eventually(what string, condition func() error) {
	w.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		err := condition()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			w.Fatalf("still waiting for %s: %v", what, err)
		}
	}
}

// newKey returns an unused key whose first home is region.
func newKey(region string) string { return "{" + region + "/" + rand.Text()[:12] + "}" }

// newKeys returns enough unused keys to fall in every shard, almost surely.
func newKeys(region string) []string {
	keys := make([]string, 32)
	for i := range keys {
		keys[i] = newKey(region)
	}
	return keys
}

func (w world) othersThan(region string) []string {
	return slices.DeleteFunc(slices.Clone(w.cluster.Regions), func(r string) bool { return r == region })
}

func hasCode(err error, code string) bool { return err != nil && strings.HasPrefix(err.Error(), code) }

// incrementAll adds one to each key exactly once, retrying until all are confirmed.
func (w world) incrementAll(at string, keys ...string) {
	w.Helper()
	id := rand.Text()
	w.eventually("writes through "+at, func() error {
		return w.pipeline(at, keys, func(key string) []any { return []any{"HS.DO", key, "ONCE", id, "RUN", 2, "INCR", key} }).err
	})
}

type replies struct {
	all []redis.Cmder
	err error // the first
}

// pipeline sends one command for each key.
func (w world) pipeline(at string, keys []string, command func(key string) []any) replies {
	return pipelineTo(w, w.at(at), keys, command)
}

func pipelineTo(tb testing.TB, client *redis.Client, keys []string, command func(key string) []any) (r replies) {
	r.all, r.err = client.Pipelined(tb.Context(), func(p redis.Pipeliner) error {
		for _, key := range keys {
			p.Do(tb.Context(), command(key)...)
		}
		return nil
	})
	return r
}

func (r replies) at(i int) *redis.Cmd { return r.all[i].(*redis.Cmd) }

func increment(key string) []any { return []any{"INCR", key} }

// expectAll waits until reads of some level are answered, and fails on any answer
// other than want.
func (w world) expectAll(at, level string, want any, keys ...string) {
	w.Helper()
	w.eventually(level+" reads through "+at, func() error {
		got := w.pipeline(at, keys, func(key string) []any { return []any{"HS.DO", key, "READ", level, "RUN", 2, "GET", key} })
		for i, key := range keys {
			if reply, err := got.at(i).Slice(); err == nil && fmt.Sprint(reply[1]) != fmt.Sprint([]any{want}) {
				w.Fatalf("a %s read of %s through %s gave %v, want %v", level, key, at, reply[1], want)
			}
		}
		return got.err
	})
}

// expectEverywhere checks each region's own copy, once the writes so far are older
// than the staleness bound.
func (w world) expectEverywhere(want any, keys ...string) {
	w.Helper()
	time.Sleep(history.StalenessBound)
	for _, region := range w.cluster.Regions {
		w.expectAll(region, "bounded", want, keys...)
	}
}

type route struct{ region, epoch string }

func (w world) route(at, key string) (r route) {
	w.Helper()
	w.eventually("the route of "+key, func() error {
		reply, err := w.do(at, "HS.HOME", key).Slice()
		for pair := range slices.Chunk(reply, 2) {
			switch pair[0] {
			case "region":
				r.region = fmt.Sprint(pair[1])
			case "epoch":
				r.epoch = fmt.Sprint(pair[1])
			}
		}
		return err
	})
	return r
}

// awaitHome waits until a region sees all keys at a home, or all away from it.
func (w world) awaitHome(at, home string, there bool, keys ...string) {
	w.Helper()
	for _, key := range keys {
		w.eventually("a re-homing", func() error {
			if r := w.route(at, key); (r.region == home) != there {
				return fmt.Errorf("%s says that the home of %s is %s", at, key, r.region)
			}
			return nil
		})
	}
}

// leaderOf returns the name of the node that leads a key's cell in a region.
func (w world) leaderOf(region, key string) string {
	w.Helper()
	slot, err := w.at(region).ClusterKeySlot(w.Context(), key).Result()
	w.must(err)
	shards, err := w.layout(region)
	w.must(err)
	for _, shard := range shards {
		for _, n := range w.cluster.NodesOf(region) {
			if int64(shard.Start) <= slot && slot <= int64(shard.End) && n.Addr == shard.Nodes[0].Addr {
				return n.Name
			}
		}
	}
	w.Fatalf("no node of %s leads slot %d: %v", region, slot, shards)
	return ""
}

// layout asks a node who leads each shard.
func (w world) layout(at string) ([]redis.ClusterSlot, error) {
	cmd := redis.NewClusterSlotsCmd(w.Context(), "HS.LAYOUT")
	_ = w.at(at).Process(w.Context(), cmd) // the command has the error
	return cmd.Result()
}

// followersOf returns the other nodes of a node's region.
func (w world) followersOf(region, leader string) (names []string) {
	for _, n := range w.cluster.NodesOf(region) {
		if n.Name != leader {
			names = append(names, n.Name)
		}
	}
	return names
}

// underLoad runs a scenario amid verify's clients, and then checks everything that
// they saw, and that all replicas agree. The scenario must undo its faults.
func (w world) underLoad(scenario func()) {
	w.Helper()
	h, err := verify.Record(w.Context(), w.cluster.Target(), rand.Text()[:8], 1, func() {
		time.Sleep(time.Second) // so that there is something to lose
		scenario()
		w.awaitReady()
		time.Sleep(time.Second)
	})
	report := verify.Judge(h, untimed)
	report.Add(err)
	report.Add(verify.CompareReplicas(w.Context(), w.cluster.Target()))
	w.expectPass(report)
}

func (w world) expectPass(report *verify.Report) {
	w.Helper()
	if !report.Passed() {
		report.Print(w.Output())
		w.FailNow()
	}
}

// inParallel works through batches of keys, a few at a time.
func (w world) inParallel(batches [][]string, work func(keys []string)) {
	for some := range slices.Chunk(batches, 16) {
		var workers sync.WaitGroup
		for _, keys := range some {
			workers.Go(func() { work(keys) })
		}
		workers.Wait()
		if w.Failed() {
			w.FailNow()
		}
	}
}
