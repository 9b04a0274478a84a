package clients

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// withLibraries, unless empty, is a folder like installed, which also has what testdata/libraries.* use.
var withLibraries = os.Getenv("HOMESTEAD_TEST_LIBRARIES")

// patience is only ever reached by a test that is failing.
const patience = 2 * time.Minute

// newLock leaves each call time for a trip between any regions, where redsync's default is a twentieth of the expiry.
func newLock(client redis.UniversalClient, name string, expiry time.Duration) *redsync.Mutex {
	return redsync.New(goredis.NewPool(client)).NewMutex(name, redsync.WithExpiry(expiry), redsync.WithTries(1), redsync.WithTimeoutFactor(0.5))
}

func TestLibrariesWorkUnchanged(t *testing.T) {
	addr := devtest.Start(t, dev.Options{}).Manifest().Nodes[0].Addr
	t.Setenv("NODE_PATH", filepath.Join(withLibraries, "node_modules"))
	for _, cluster := range []bool{false, true} {
		t.Run("redsync-"+modeName(cluster), func(t *testing.T) {
			client := connectGoRedis(t, addr, cluster)
			for range 2 {
				lock := newLock(client, t.Name(), patience)
				if must(t, lock.Lock()); newLock(client, t.Name(), patience).Lock() == nil {
					t.Fatal("the lock was taken twice")
				}
				for _, step := range []func() (bool, error){lock.Extend, lock.Unlock} {
					if ok, err := step(); !ok {
						t.Fatal(err)
					}
				}
			}
		})
		python := "redis-py-lock limits"
		if !cluster { // Django has no cluster mode
			python += " django-sessions"
		}
		for cases, words := range map[string][]string{
			python: {filepath.Join(withLibraries, "bin", "python"), "testdata/libraries.py"},
			"connect-redis rate-limit-redis rate-limiter-flexible redlock redis-semaphore bullmq": {"node", "testdata/libraries.js"},
		} {
			t.Run(filepath.Base(words[0])+"-"+modeName(cluster), func(t *testing.T) {
				needLibraries(t)
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				ask := startScript(t, words, addr, cluster)
				for name := range strings.FieldsSeq(cases) {
					if answer, err := ask(ctx, name); answer != "ok" {
						t.Errorf("%s: %s %v", name, answer, err)
					}
				}
			})
		}
	}
}

func needLibraries(t *testing.T) {
	if withLibraries == "" {
		t.Skip("HOMESTEAD_TEST_LIBRARIES is not set")
	}
}

// A regionalLoad has one client in each region, on a partition whose home is about to die.
type regionalLoad struct {
	*testing.T
	cluster *dev.Cluster
	addrs   []string // the home's first

	mu        sync.Mutex
	successes int
}

func startRegionalLoad(t *testing.T, key string) *regionalLoad {
	if testing.Short() {
		t.Skip("a takeover takes seconds")
	}
	l := &regionalLoad{T: t, cluster: devtest.Start(t, dev.Options{})}
	manifest := l.cluster.Manifest()
	for _, region := range manifest.Regions {
		l.addrs = append(l.addrs, manifest.NodesIn(region)[0].Addr)
	}
	client := connectGoRedis(t, l.addrs[0], false)
	l.await("the partition has moved", func() bool { return client.Do(t.Context(), "hs.move", key, manifest.Regions[0], "pin").Err() == nil })
	return l
}

func (l *regionalLoad) await(what string, holds func() bool) {
	l.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.Fatalf("timed out waiting until %s", what)
		}
	}
}

// succeed counts a success, and notes it under the lock.
func (l *regionalLoad) succeed(note func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.successes++
	note()
}

// run repeats each region's step, and kills the home between two sets of so many successes.
func (l *regionalLoad) run(successes int, step func(ctx context.Context, region int)) {
	ctx, cancel := context.WithCancel(l.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for region := range l.addrs {
		running.Go(func() {
			for ctx.Err() == nil {
				step(ctx, region)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	count := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.successes
	}
	l.await("the clients have got going", func() bool { return count() >= successes })
	must(l.T, l.cluster.Fault("kill", l.cluster.Manifest().Regions[0]))
	before := count()
	l.await("they have gone on without the region", func() bool { return count() >= before+successes })
}

func TestALockExcludesWhileARegionDies(t *testing.T) {
	l := startRegionalLoad(t, "lock")
	var clients []redis.UniversalClient
	for _, addr := range l.addrs {
		clients = append(clients, connectGoRedis(t, addr, false))
	}
	// A holder may count on its lock until it begins to release it, or until it expires.
	type hold struct{ from, to time.Time }
	var holds []hold
	l.run(12, func(_ context.Context, region int) {
		lock := newLock(clients[region], "lock", 4*time.Second)
		if lock.Lock() != nil {
			return
		}
		from := time.Now()
		time.Sleep(100 * time.Millisecond)
		to := slices.MinFunc([]time.Time{time.Now(), lock.Until()}, time.Time.Compare)
		if to.After(from) {
			l.succeed(func() { holds = append(holds, hold{from, to}) })
		}
		_, _ = lock.Unlock() // or else it expires
		time.Sleep(200 * time.Millisecond)
	})
	slices.SortFunc(holds, func(a, b hold) int { return a.from.Compare(b.from) })
	for i := 1; i < len(holds); i++ {
		if overlap := holds[i-1].to.Sub(holds[i].from); overlap > 0 {
			t.Errorf("two clients held the lock for %v", overlap)
		}
	}
}

func TestBullMQLosesNoJobWhileARegionDies(t *testing.T) {
	needLibraries(t)
	t.Setenv("NODE_PATH", filepath.Join(withLibraries, "node_modules"))
	l := startRegionalLoad(t, "{jobs}")
	var asks []func(context.Context, string) (string, error)
	for _, addr := range l.addrs {
		asks = append(asks, startScript(t, []string{"node", "testdata/jobs.js"}, addr, false))
	}
	var confirmed []string
	tries := make([]int, len(asks))
	l.run(40, func(ctx context.Context, region int) {
		tries[region]++
		id := fmt.Sprintf("r%d-%d", region, tries[region])
		if region > 0 { // the dead region's producer waits for ever, and is killed at the end
			ctx = t.Context()
		}
		if answer, _ := asks[region](ctx, "add "+id); answer == "ok" {
			l.succeed(func() { confirmed = append(confirmed, id) })
		}
	})
	total := len(confirmed)
	l.await("every confirmed job is completed", func() bool {
		answer, _ := asks[1](t.Context(), "completed")
		confirmed = slices.DeleteFunc(confirmed, func(id string) bool { return slices.Contains(strings.Fields(answer), id) })
		return len(confirmed) == 0
	})
	t.Logf("%d jobs were confirmed and completed", total)
}

func TestABlockedClientOutlastsAMoveAnElectionAndATakeover(t *testing.T) {
	t.Run("pushed at once", func(t *testing.T) { blockThroughFaults(t, false) })
	t.Run("pushed once the fault has settled", func(t *testing.T) { blockThroughFaults(t, true) })
}

func blockThroughFaults(t *testing.T, settles bool) {
	l := startRegionalLoad(t, "queue")
	regions := l.cluster.Manifest().Regions
	layout, slot := redis.NewClusterSlotsCmd(t.Context(), "HS.LAYOUT"), int(partition.Slot([]byte("queue")))
	must(t, connectGoRedis(t, l.addrs[2], false).Process(t.Context(), layout))
	shard := layout.Val()[slices.IndexFunc(layout.Val(), func(s redis.ClusterSlot) bool { return s.Start <= slot && slot <= s.End })]
	nodes := l.cluster.Manifest().NodesIn(regions[2])
	leader := slices.IndexFunc(nodes, func(n dev.ManifestNode) bool { return n.Addr == shard.Nodes[0].Addr })
	addr := nodes[(leader+1)%len(nodes)].Addr
	// Without retries, so that any error shows.
	worker := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1})
	t.Cleanup(func() { _ = worker.Close() })
	neighbour, producer := connectGoRedis(t, addr, false), connectGoRedis(t, l.addrs[3], false)
	awaitBlocked := func(n string) {
		l.await(n+" clients are blocked", func() bool {
			return strings.Contains(neighbour.Info(t.Context(), "clients").Val(), "blocked_clients:"+n)
		})
	}
	for _, fault := range []func() error{
		func() error { return producer.Do(t.Context(), "hs.move", "queue", regions[1], "pin").Err() },
		func() error { return l.cluster.Fault("kill", regions[1]) },
		func() error { return l.cluster.Fault("kill", nodes[leader].Name) },
	} {
		popped := make(chan error, 1)
		awaitBlocked("0")
		go func() { popped <- worker.BLPop(t.Context(), 0, "queue").Err() }()
		awaitBlocked("1")
		must(t, fault())
		l.await("the worker's node can write", func() bool { return !settles || neighbour.Del(t.Context(), "{queue}other").Err() == nil })
		id := time.Now().String()
		l.await("an element is pushed", func() bool {
			return producer.Do(t.Context(), "hs.do", "queue", "once", id, "run", 4, "rpush", "queue", "job", "next").Err() == nil
		})
		select {
		case err := <-popped:
			// Only a pop that meets the fault itself may end in doubt, and even that takes one element at most.
			doubtful := !settles && redis.HasErrorPrefix(err, "UNKNOWN")
			var left []any
			l.await("the queue is read", func() bool {
				left, _ = producer.Do(t.Context(), "hs.do", "queue", "read", "strong", "run", 4, "lrange", "queue", 0, -1).Slice()
				return left != nil
			})
			if got := fmt.Sprint(left[1]); err != nil && !doubtful || got != "[[next]]" && (!doubtful || got != "[[job next]]") {
				t.Fatalf("the pop ended with %v, and left %s", err, got)
			}
		case <-time.After(patience):
			t.Fatal("the worker was not served")
		}
		l.await("the queue is emptied", func() bool { return neighbour.Del(t.Context(), "queue").Err() == nil })
	}
}
