package route_test

import (
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/route"
)

// A world is one region's real directories, routes, guards and ledgers, on simulated time. Its store, its connections'
// loops and its clients are models.
type world struct {
	random  *rand.Rand
	now     time.Duration
	cluster *topology.Cluster
	nodes   []*node // by id, from 1
	leaders [shards]topology.NodeID
	// A lead has a rest after each move.
	movedAt [shards]time.Duration
	rest    time.Duration
	tasks   []*task
	events  map[time.Duration][]func()

	// callTime is the most that a call takes to reach another node's shard.
	callTime time.Duration
	// cut, unless nil, says which links between nodes carry nothing.
	cut      func(from, to topology.NodeID) bool
	versions map[string]int
	// seen counts what has happened, by name.
	seen    map[string]int
	failure error
}

const (
	step      = time.Millisecond
	shards    = 3
	nodeCount = 4
	writeTime = 60 * time.Millisecond
)

func newWorld(seed uint64) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, cluster: &topology.Cluster{Regions: []string{"west", "east"}, Shards: shards},
		events: map[time.Duration][]func(){}, callTime: 5 * step, versions: map[string]int{}, seen: map[string]int{},
	}
	for i := range 2 * nodeCount {
		name := fmt.Sprint(i + 1)
		w.cluster.Nodes = append(w.cluster.Nodes, topology.Node{
			ID: topology.NodeID(i + 1), Name: name, Region: topology.Region(i / nodeCount), ClientAddr: "any:" + name, PeerAddr: "peer:" + name, ClusterAddr: "cluster:" + name,
		})
	}
	w.nodes = make([]*node, nodeCount+1)
	for _, n := range w.cluster.Nodes[:nodeCount] {
		w.start(n.ID)
	}
	for shard := range w.leaders {
		w.leaders[shard] = w.anyNode()
	}
	return w
}

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %w", w.now-time.Hour, fmt.Errorf(format, args...))
	}
}

// trace prints what has to do with the text of -follow.
func (w *world) trace(format string, args ...any) {
	if *traced == "" {
		return
	} else if text := fmt.Sprintf(format, args...); strings.Contains(text, *traced) || !strings.Contains(text, "{") {
		fmt.Println(w.now-time.Hour, text)
	}
}

func (w *world) anyNode() topology.NodeID { return topology.NodeID(1 + w.random.IntN(nodeCount)) }

func (w *world) chance(oneIn int) bool { return w.random.IntN(oneIn) == 0 }

// upTo returns at least a step, and is more often short than long.
func (w *world) upTo(most time.Duration) time.Duration {
	return step + time.Duration(float64(most)*w.random.Float64()*w.random.Float64()).Truncate(step)
}

func (w *world) after(delay time.Duration, f func()) {
	w.events[w.now+delay] = append(w.events[w.now+delay], f)
}

// A task is a coroutine. It stands still while its node does, if it has one.
type task struct {
	*world
	node  *node
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
	ready func() bool
}

type stopped struct{}

func (w *world) spawn(n *node, run func(*task)) *task {
	t := &task{world: w, node: n}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (stopped{}) {
				panic(r)
			}
		}()
		t.yield = yield
		run(t)
	})
	w.tasks = append(w.tasks, t)
	return t
}

func (t *task) await(met func() bool) {
	if t.ready = met; !met() && !t.yield(struct{}{}) {
		panic(stopped{})
	}
}

func (t *task) sleep(span time.Duration) {
	until := t.now + span
	t.await(func() bool { return t.now >= until })
}

func (w *world) run(span time.Duration) {
	for end := w.now + span; w.now < end && w.failure == nil; {
		w.now += step
		for _, f := range w.events[w.now] {
			f()
		}
		delete(w.events, w.now)
		for _, n := range w.nodes[1:] {
			n.step()
		}
		for i := 0; i < len(w.tasks); i++ {
			t := w.tasks[i]
			over := t.node != nil && t.node.dead
			if !over && (t.node == nil || t.node.runs()) && (t.ready == nil || t.ready()) {
				_, more := t.next()
				over = !more
			}
			if over {
				t.stop()
				w.tasks, i = slices.Delete(w.tasks, i, i+1), i-1
			}
		}
	}
}

func (w *world) close() {
	for _, t := range w.tasks {
		t.stop()
	}
}

// A node is one run of a process.
type node struct {
	*world
	*route.Node
	directory *directory.Directory
	conns     []*conn
	inbox     []func()
	// It stands still from pausedAt until resumeAt.
	pausedAt, resumeAt time.Duration
	dead, drained      bool
	// task is the one that runs in the background just now.
	task *task
}

func (w *world) start(id topology.NodeID) {
	n, format := &node{world: w}, new(wire.Format)
	format.Raise(wire.Newest)
	n.directory = directory.New(directory.Config{
		Cluster: w.cluster, Self: w.cluster.Nodes[id-1], Format: format, Env: n, LostAfter: time.Hour, Logger: slog.New(slog.DiscardHandler),
	})
	n.Node = route.NewNode(route.Config{
		Self: id, Cluster: w.cluster, Region: n, Limits: route.DefaultLimits,
		Unlisted: func() bool {
			return !slices.ContainsFunc(n.Layout().Shards, func(s topology.ShardLayout) bool { return s.Primary.Node == id })
		},
		Keys: func(words, keys [][]byte) [][]byte { return command.Lookup(words[0]).Keys(words, keys) },
	})
	n.directory.Serve(clients{n})
	n.directory.Watches()
	w.nodes[id] = n
}

func (n *node) runs() bool { return !n.dead && n.now >= n.resumeAt }

func (n *node) step() {
	if !n.runs() {
		return
	}
	inbox := n.inbox
	n.inbox = nil
	for _, receive := range inbox {
		receive()
	}
	if n.now%(10*step) == 0 {
		for shard, leader := range n.leaders {
			if leader == n.Self {
				n.directory.Claim(topology.Shard(shard), n.directory.Record(0).Cell(topology.Shard(shard)).Settled, 0, split.Progress{})
			}
		}
		before := n.directory.Layout()
		if n.directory.Tick(); n.directory.Layout() != before {
			for shard, s := range n.directory.Layout().Shards {
				if !s.Equal(before.Shards[shard]) {
					n.trace("node %d has shard %d at %d, led by %d, in phase %d, less %v", n.Self, shard, s.Primary.Node, s.Leader.Node, s.Phase, s.Kept)
				}
			}
		}
		n.Tick(n.now)
	}
	n.conns = slices.DeleteFunc(n.conns, func(c *conn) bool { return c.closed })
	for _, c := range n.conns {
		c.flush()
	}
}

func (n *node) Now() time.Duration { return n.now }
func (n *node) Random() uint64     { return n.random.Uint64() }
func (*node) Submit(*call.Call)    {}
func (*node) Replanned()           {}

func (n *node) Send(to topology.NodeID, message wire.Value) {
	if to <= nodeCount && (n.cut == nil || !n.cut(n.Self, to) && !n.cut(to, n.Self)) {
		n.after(n.upTo(3*step), func() {
			receiver := n.nodes[to]
			receiver.inbox = append(receiver.inbox, func() { receiver.directory.Receive(n.Self, message) })
		})
	}
}

func (n *node) Background(work, done func()) {
	n.spawn(n, func(t *task) {
		n.task = t
		work()
		done()
	})
}

func (n *node) Layout() *topology.Layout {
	layout := n.directory.Layout()
	if n.drained {
		copied := *layout
		copied.Drained, layout = true, &copied
	}
	return layout
}

func (n *node) AwaitDrains(requests []topology.Redirect, done func(topology.Drained)) {
	n.directory.AwaitDrains(requests, done)
}

// clients are a node's, as its directory sees them.
type clients struct{ *node }

func (n clients) Advance(r topology.Redirect) { n.Node.Advance(r, n.now) }
func (n clients) Note(r topology.Redirect)    { n.Node.Note(r, n.now) }

func (n clients) Drain() topology.Drained {
	var drain route.Drain
	for _, c := range n.conns {
		drain.Add(c.routing, c.visit)
	}
	for t, began := n.task, n.now; ; t.sleep(route.DrainInterval) {
		if report, over := n.Poll(&drain, began, n.now); over {
			n.trace("node %d has drained since %v: %v", n.Self, began-time.Hour, strings.NewReplacer("{", "(", "}", ")").Replace(fmt.Sprint(report.Redirects)))
			return report
		}
	}
}
