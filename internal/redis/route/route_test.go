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
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

var (
	seeds     = flag.Uint64("seeds", 100, "how many each test runs")
	firstSeed = flag.Uint64("first-seed", 0, "the first of those")
	traced    = flag.String("follow", "", "print the layouts, and the requests that have this text")
)

func play(seed uint64, script func(*world)) *world {
	w := newWorld(seed)
	defer w.close()
	w.run(4 * time.Second)
	script(w)
	return w
}

// sweep plays each seed, and requires that some things have happened in them all told.
func sweep(t *testing.T, script func(*world), required ...string) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := play(seed, script)
		if w.failure != nil {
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

// expectFailure plays seeds from some first one, until a known bug shows.
func expectFailure(t *testing.T, bug string, first uint64, script func(*world)) {
	knownbug.Expect(t, bug, func(t testing.TB) {
		for seed := first; seed < first+10_000; seed++ {
			if w := play(seed, script); w.failure != nil {
				t.Fatalf("seed %d, %v", seed, w.failure)
			}
		}
	})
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
	if id, shard := w.anyNode(), w.random.IntN(shards); w.nodes[id].runs() && !w.nodes[id].drained && w.mayMove(shard) {
		w.leaders[shard], w.movedAt[shard] = id, w.now
	}
}

func (w *world) mayMove(shard int) bool { return w.now-w.movedAt[shard] >= w.rest }

// moveLeadsFrom leaves a node none.
func (w *world) moveLeadsFrom(id topology.NodeID) {
	for shard := range w.leaders {
		for w.leaders[shard] == id {
			w.leaders[shard], w.movedAt[shard] = w.anyNode(), w.now
		}
	}
}

func (w *world) emptyNode() {
	if id := w.anyNode(); w.mayMove(0) && w.mayMove(1) && w.mayMove(2) {
		w.moveLeadsFrom(id)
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
	return w.cut == nil && !slices.ContainsFunc(w.nodes[1:], func(n *node) bool { return !n.runs() })
}

// pause may have the node's clients give up on their connections meanwhile.
func (w *world) pause() {
	if n := w.nodes[w.anyNode()]; w.allRun() {
		n.pausedAt, n.resumeAt = w.now, w.now+200*step+w.upTo(4*time.Second)
		w.trace("node %d stands still for %v", n.Self, n.resumeAt-w.now)
		for _, c := range n.conns {
			if noticed := w.chance(2); w.chance(2) {
				w.after(n.resumeAt-w.now-w.upTo(150*step), func() { c.link.cut(noticed) })
			}
		}
	}
}

// cutNodes parts a node from another, or from all.
func (w *world) cutNodes() {
	if one, other := w.anyNode(), w.anyNode(); w.allRun() {
		w.trace("node %d is cut off from node %d", one, other)
		w.cut = func(from, to topology.NodeID) bool { return from == one && (to == other || one == other) }
		w.after(w.upTo(6*time.Second), func() { w.cut = nil })
	}
}

func (w *world) crash() { w.crashNode(w.nodes[w.anyNode()]) }

func (w *world) crashNode(n *node) {
	if w.allRun() && !n.dead {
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
	sweep(t, func(w *world) {
		clients := w.startWriters("ioredis", "ioredis", "go-redis", "rueidis", "redis-py")
		w.rest = 6 * time.Second // which no request outlasts
		w.disturb(15*time.Second, w.moveLead, w.moveLead, w.emptyNode, w.slowLink(clients), w.slowCalls, clients[0].fetchMap, clients[2].fetchMap)
	}, "MOVED for ioredis", "later ones have run before it")
}

// write sends a key's next write, and does not await it.
func (c *client) write(key string, number *int) {
	*number++
	c.send(key, func(reply) {}, fmt.Sprint("SET ", key, " ", *number))
}

// passOn gives the first shard to the next node, and returns once all know.
func (w *world) passOn() {
	w.leaders[0] = w.leaders[0]%nodeCount + 1
	w.run(300 * step)
}

func TestAMapThatIsAlreadyOutOfDateReordersNoWrite(t *testing.T) {
	sweep(t, func(w *world) {
		c, key, number := w.newClient("ioredis"), w.keyIn(0, 0), 0
		c.write(key, &number)
		w.run(time.Second)
		w.passOn()
		next := w.nodes[1].Layout()
		w.passOn()
		w.callTime = 200 * step
		c.write(key, &number)
		c.layout = next
		c.write(key, &number)
		w.run(3 * time.Second)
	})
}

func TestALeadThatComesStraightBackReordersNoWrite(t *testing.T) {
	sweep(t, func(w *world) {
		c, key, number, first := w.newClient("ioredis"), w.keyIn(0, 0), 0, w.leaders[0]
		c.write(key, &number)
		w.run(time.Second)
		w.passOn()
		c.onMoved = func(l *link, arrived bool) {
			if !arrived {
				l.downAt = w.now + 20*step
				c.write(key, &number)
			} else {
				w.after(step, func() { c.write(key, &number) })
				w.after(w.upTo(100*step), func() { w.leaders[0], c.onMoved = first, nil })
			}
		}
		c.send(key, func(reply) {}, "GET "+key)
		w.run(8 * time.Second)
	}, "MOVED for ioredis")
}

// pauseAmid has a client send a steady run of requests for many users, while each of six pauses moves a node's leads.
// Two nodes may then each have requests that the other takes for earlier ones.
func (w *world) pauseAmid(request func(key string, n int) string, served func(sentAt time.Duration)) {
	c, keys := w.newClient("ioredis"), make([]string, 20*shards)
	for i := range keys {
		keys[i] = w.keyIn(i%shards, i/shards)
	}
	w.spawn(nil, func(t *task) {
		for n := 0; ; n++ {
			key, sentAt := keys[n%len(keys)], w.now
			c.send(key, func(r reply) {
				if r.text == "OK" {
					served(sentAt)
				}
			}, request(key, n+1))
			t.sleep(steadyGap)
		}
	})
	w.callTime = 100 * step
	for range 6 {
		n := w.nodes[w.anyNode()]
		n.pausedAt, n.resumeAt = w.now, w.now+450*step
		w.run(300 * step)
		w.moveLeadsFrom(n.Self)
		w.after(w.upTo(time.Second), c.fetchMap)
		w.run(350 * step)
	}
}

const steadyGap = 5 * step

func TestAClientGetsOverLeadsThatHaveMovedToAndFro(t *testing.T) {
	sweep(t, func(w *world) {
		served := map[time.Duration]int{} // by the second in which they were sent
		w.pauseAmid(func(key string, _ int) string { return "GET " + key }, func(at time.Duration) { served[at.Truncate(time.Second)]++ })
		calmAt := (w.now + 4*time.Second).Truncate(time.Second)
		if w.run(5 * time.Second); served[calmAt] != int(time.Second/steadyGap) {
			w.fail("only %d of a second's requests were served", served[calmAt])
		}
	}, "still waiting at another node")
}

// In these seeds, the write's connection has ended its wait for the shard, and is held up by another's.
func TestAWriteThatWaitsAtAPrimaryThatHasReturnedKeepsItsPlace(t *testing.T) {
	for _, seed := range []uint64{9, 39} {
		w := play(seed, func(w *world) {
			w.pauseAmid(func(key string, n int) string { return fmt.Sprint("SET ", key, " ", n) }, func(time.Duration) {})
			w.run(5 * time.Second)
		})
		if w.failure != nil {
			t.Errorf("seed %d, %v", seed, w.failure)
		}
	}
}

func TestLeadsThatMoveToAndFroReorderNoWrite(t *testing.T) {
	expectFailure(t, "leads-that-move-twice", 498, func(w *world) { // about one seed in 100 shows it
		c := w.startWriters("ioredis")[0]
		w.callTime = 200 * step
		for range 40 {
			[]func(){w.emptyNode, w.moveLead, c.fetchMap}[w.random.IntN(3)]()
			w.run(w.upTo(time.Second))
		}
	})
}

// Each seed has one key and one move, and aims its faults at the redirects that follow.
func TestARedirectedWriteRunsInItsPlaceOrNotAtAll(t *testing.T) {
	sweep(t, func(w *world) {
		c, old := w.newClient("ioredis"), w.nodes[w.leaders[0]]
		w.spawn(nil, func(t *task) { c.writeUnawaited(t, w.keyIn(0, 0)) })
		c.givesUp, c.onMoved = true, func(l *link, arrived bool) {
			switch {
			case !arrived && w.chance(3):
				l.downAt = w.now + []time.Duration{20 * step, 100 * step, 12 * time.Second}[w.random.IntN(3)]
			case arrived && w.chance(3):
				c.upAt = w.now + 2*time.Second
				w.after(1500*step, func() { w.crashNode(old) })
			}
		}
		w.run(time.Second)
		before := c.layout
		w.moveLeadsFrom(old.Self)
		w.disturb(20*time.Second, func() { // a map from a node that lags, between two runs
			if !slices.ContainsFunc(slices.Collect(maps.Values(c.links)), func(l *link) bool { return !l.broken && len(l.awaited) > 0 }) {
				c.layout, c.turned = before, map[claim]topology.NodeID{}
			}
		})
	}, "later ones have run before it")
}

func TestMovingLeadsRefuseNothingAndAreFollowed(t *testing.T) {
	sweep(t, func(w *world) {
		ioredis := w.startWriters("ioredis", "go-redis", "redis-py")[0]
		w.startCheckouts("redis-py")
		watcher := w.newClient("ioredis")
		watcher.tidy = true
		w.spawn(nil, func(t *task) { watcher.checkOut(t, w.keyIn(0, 200)) })
		for range 4 {
			w.moveLead()
			w.run(50 * step)
			watcher.fetchMap()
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
	sweep(t, func(w *world) {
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

func TestCallersThatShareIoredisKeepTheirWatches(t *testing.T) {
	share := func(w *world, fault func()) {
		c := w.newClient("ioredis")
		c.tidy = true
		for i := range 3 {
			w.spawn(nil, func(t *task) { c.checkOut(t, w.keyIn(0, i)) })
		}
		w.disturb(10*time.Second, fault)
	}
	sweep(t, func(w *world) { share(w, func() {}) }, "came without a WATCH")
	t.Run("as leads move", func(t *testing.T) {
		expectFailure(t, "watches-that-seeds-unguarded", 0, func(w *world) { share(w, w.moveLead) })
	})
}

func TestNoTransactionRunsWithoutItsWatch(t *testing.T) {
	sweep(t, func(w *world) {
		clients := w.startCheckouts("ioredis", "ioredis", "redis-py", "unknown")
		w.disturb(25*time.Second, w.moveLead, w.pause, w.crash, w.cutNodes, w.cutLink(clients), w.cutLink(clients), w.slowLink(clients), w.slowCalls, clients[0].fetchMap)
	}, "transaction", "came without a WATCH", "may have had an earlier WATCH")
}

func TestNoCutBetweenNodesUnguardsATransaction(t *testing.T) {
	sweep(t, func(w *world) {
		clients := w.startCheckouts("ioredis", "redis-py", "redis-py", "redis-py", "redis-py")
		for range 100 {
			w.cutNodes()
			w.cutLink(clients)()
			w.cutLink(clients)()
			w.run(w.upTo(500 * step))
		}
	}, "has not answered in time")
}

// runUntilAnswered is do for a script.
func (c *client) runUntilAnswered(key string, requests ...string) {
	answered := false
	for c.send(key, func(reply) { answered = true }, requests...); !answered && c.failure == nil; {
		c.run(step)
	}
}

// spoil has a rival change a watched key, and sends the transaction.
func (c *client) spoil(key string) {
	c.versions[key]++
	c.runUntilAnswered(key, "MULTI", fmt.Sprint("SET ", key, " spoilt ", key, " ", c.versions[key]-1), "EXEC")
}

func TestInputThatHasLainUnreadVouchesForNoWatch(t *testing.T) {
	sweep(t, func(w *world) {
		c, key, n := w.newClient("ioredis"), w.keyIn(0, 0), w.nodes[w.leaders[0]]
		c.givesUp = true
		c.runUntilAnswered(key, "WATCH "+key)
		n.pausedAt, n.resumeAt = w.now, w.now+100*step+w.upTo(400*step)
		c.send(key, func(reply) {}, "GET "+key)
		w.run(50 * step)
		c.links[n.Self].cut(false)
		c.spoil(key)
	}, "came without a WATCH")
}

func TestNoRivalUsesUpALostWatch(t *testing.T) {
	sweep(t, func(w *world) {
		c, rival, key := w.newClient("ioredis"), w.newClient("ioredis"), w.keyIn(0, 0)
		c.runUntilAnswered(key, "WATCH "+key)
		c.links[w.leaders[0]].cut(true)
		c.runUntilAnswered(key, "GET "+key)
		rival.runUntilAnswered(key, "MULTI", "SET "+key+" 1", "EXEC")
		w.run(watches.RefusalTime + w.upTo(5*time.Second))
		c.spoil(key)
	}, "came without a WATCH")
}
