package route_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many each test runs")
	firstSeed = flag.Uint64("first-seed", 0, "the first of those")
	traced    = flag.String("follow", "", "print the layouts, and the requests that have this text")
)

// sweep plays each seed, and requires that some things have happened in them all told.
func sweep(t *testing.T, format wire.Version, play func(*world), required ...string) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, format)
		w.run(4 * time.Second)
		play(w)
		if w.close(); w.failure != nil {
			t.Fatalf("seed %d, %v", seed, w.failure)
		}
		for what, n := range w.seen {
			seen[what] += n
		}
	}
	names := slices.Sorted(maps.Keys(seen))
	for _, name := range names {
		t.Log(seen[name], name)
	}
	for _, what := range required {
		if *seeds >= 100 && !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, what) }) {
			t.Errorf("no seed has met %q", what)
		}
	}
}

// keyIn returns the n'th hash tag of a shard.
func (w *world) keyIn(shard, n int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("{u", i, "}"); int(w.cluster.ShardOf(slotOf(key))) == shard {
			if n--; n < 0 {
				return key
			}
		}
	}
}

// disturb brings about a random fault now and then, for some time.
func (w *world) disturb(span time.Duration, faults ...func()) {
	for end := w.now + span; w.now < end && w.failure == nil; w.run(w.upTo(2 * time.Second)) {
		faults[w.random.IntN(len(faults))]()
	}
}

func (w *world) moveLead() {
	if id := w.anyNode(); w.nodes[id].runs() && !w.nodes[id].drained && !w.holdsBack() {
		w.leaders[w.random.IntN(shards)] = id
	}
}

// holdsBack reports whether some client's link is slow. That may have its requests for a shard's former primary and for
// its present one. After a further move neither would wait for the other, and nobody could tell which came first.
func (w *world) holdsBack() bool {
	return slices.ContainsFunc(w.clients, func(c *client) bool { return c.lag > 0 || c.upAt > w.now+step })
}

// moveLeadsFrom leaves a node none.
func (w *world) moveLeadsFrom(id topology.NodeID) {
	for shard := range w.leaders {
		for w.leaders[shard] == id {
			w.leaders[shard] = w.anyNode()
		}
	}
}

func (w *world) emptyNode() {
	if !w.holdsBack() {
		w.moveLeadsFrom(w.anyNode())
	}
}

func (w *world) slowLink(clients []*client) func() {
	return func() {
		c := clients[w.random.IntN(len(clients))]
		c.lag = w.upTo(4 * time.Second)
		w.after(w.upTo(time.Second), func() { c.lag = 0 })
	}
}

func (w *world) slowCalls() {
	w.callTime = w.upTo(time.Second)
	w.after(w.upTo(2*time.Second), func() { w.callTime = 5 * step })
}

func (w *world) allRun() bool {
	return !slices.ContainsFunc(w.nodes[1:], func(n *node) bool { return !n.runs() })
}

// pause lasts long enough for a node to be taken for down, and not for it to refuse what has waited.
func (w *world) pause() {
	if w.allRun() {
		n := w.nodes[w.anyNode()]
		n.resumeAt = w.now + 950*step - w.upTo(500*step)
		w.trace("node %d stands still for %v", n.Self, n.resumeAt-w.now)
	}
}

func (w *world) crash() {
	if n := w.nodes[w.anyNode()]; w.allRun() {
		n.dead = true
		w.trace("node %d crashes", n.Self)
		for _, c := range n.conns {
			c.link.crashed = !c.link.broken
			c.link.cut(false)
		}
		w.after(w.upTo(time.Second), func() { w.moveLeadsFrom(n.Self) })
		w.after(w.upTo(5*time.Second), func() { w.start(n.Self) })
	}
}

func (w *world) cutLink(clients []*client) func() {
	return func() {
		if l := clients[w.random.IntN(len(clients))].links[w.anyNode()]; l != nil {
			l.cut(w.chance(2))
		}
	}
}

// startWriters gives each of some libraries' clients two keys in each shard.
func (w *world) startWriters(names ...string) (clients []*client) {
	for i, name := range names {
		c := w.newClient(name)
		clients = append(clients, c)
		for k := range 2 * shards {
			w.spawn(nil, func(t *task) {
				if key := w.keyIn(k%shards, 2*i+k/shards); name == "ioredis" {
					c.writeUnawaited(t, key)
				} else {
					c.writePipelines(t, key)
				}
			})
		}
	}
	return clients
}

func (w *world) startCheckouts(names ...string) (clients []*client) {
	for i, name := range names {
		c := w.newClient(name)
		clients = append(clients, c)
		w.spawn(nil, func(t *task) { c.checkOut(t, w.keyIn(0, 100+i), w.keyIn(1, 100+i)) })
		if name == "ioredis" { // whose other callers get redirects
			w.spawn(nil, func(t *task) {
				for ; ; t.sleep(w.upTo(time.Second)) {
					key := w.keyIn(w.random.IntN(shards), 0)
					c.do(t, key, "GET "+key)
				}
			})
		}
	}
	return clients
}

func TestMovingLeadsReorderNoWrite(t *testing.T) {
	sweep(t, wire.Newest, func(w *world) {
		clients := w.startWriters("ioredis", "ioredis", "go-redis", "rueidis", "redis-py")
		w.disturb(15*time.Second, w.moveLead, w.moveLead, w.emptyNode, w.slowLink(clients), w.slowCalls, clients[0].fetchMap, clients[2].fetchMap)
	}, "MOVED for ioredis", "later ones have run before it")
}

func TestMovingLeadsRefuseNothingAndAreFollowed(t *testing.T) {
	sweep(t, wire.Newest, func(w *world) {
		ioredis := w.startWriters("ioredis", "go-redis", "redis-py")[0]
		w.startCheckouts("redis-py")
		for range 4 {
			w.moveLead()
			w.run(2 * time.Second)
			ioredis.fetchMap() // or a redirect might meet the next move
			w.run(time.Second)
		}
		ioredis.idle = true
		w.run(6 * time.Second)
		for shard := range shards {
			if ioredis.nodeFor(w.keyIn(shard, 0)) != w.leaders[shard] {
				w.fail("ioredis has not followed the lead of shard %d", shard)
			}
		}
		for what := range w.seen {
			if strings.HasPrefix(what, "TRYAGAIN") || strings.HasPrefix(what, "MOVED") && what != "MOVED for ioredis" {
				w.fail("a client got %s", what)
			}
		}
	}, "MOVED for ioredis")
}

func TestADrainedNodeSendsAwayWhoeverWouldNotLeave(t *testing.T) {
	sweep(t, wire.Newest, func(w *world) {
		clients, n := w.startWriters("rueidis", "go-redis"), w.nodes[w.leaders[0]]
		w.run(time.Second)
		w.moveLeadsFrom(n.Self)
		w.run(time.Second)
		n.drained = true
		w.disturb(8*time.Second, w.moveLead, w.slowLink(clients), w.slowCalls)
		if w.run(10 * time.Second); clients[0].nodeFor(w.keyIn(0, 0)) == n.Self || w.seen["MOVED for go-redis"] > 0 {
			w.fail("the wrong clients have been sent away")
		}
	}, "MOVED for rueidis")
}

func checkOutAmidFaults(w *world) {
	clients := w.startCheckouts("ioredis", "ioredis", "redis-py", "unknown")
	w.disturb(25*time.Second, w.moveLead, w.pause, w.crash, w.cutLink(clients), w.cutLink(clients), w.slowLink(clients), w.slowCalls, clients[0].fetchMap)
}

func TestNoTransactionRunsWithoutItsWatch(t *testing.T) {
	sweep(t, wire.Newest, checkOutAmidFaults, "transaction", "came without a WATCH", "may have had an earlier WATCH")
}
