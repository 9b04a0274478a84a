package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A workload is clients that keep making requests until it stops.
type workload struct {
	*world
	partitions []string
	// think is the longest that a client waits between requests.
	think time.Duration
	// moves is the share of requests that are HS.MOVE.
	moves float64
	// freight is the share of requests that are large.
	freight float64
	// marks are each partition's latest marked writes.
	marks   map[string][]history.ID
	stopped bool
}

// homed returns the name of a partition whose first home is the region.
func (w *world) homed(region topology.Region, name string) string {
	return w.cluster.Regions[region] + "/" + name
}

// startWorkload starts a connection in each region, and some travellers. They
// share a partition from each region, and two that have no first home.
func (w *world) startWorkload(think time.Duration, moves float64) *workload {
	l := &workload{world: w, think: think, moves: moves, partitions: []string{"anna", "bo"}}
	l.marks = make(map[string][]history.ID)
	if w.chance(0.1) {
		l.freight = 0.05
	}
	for region := range topology.Region(w.regions) {
		l.partitions = append(l.partitions, w.homed(region, "shop"))
	}
	for shard := 2; shard < w.shards; shard++ {
		l.partitions = append(l.partitions, w.homed(w.anyRegion(), fmt.Sprint("stall", shard)))
	}
	for region := range topology.Region(w.regions) {
		l.later((&connection{workload: l, region: region}).pipeline)
	}
	for range 3 {
		t := &traveller{workload: l, session: w.nextStream(), token: make([]lane.Cursor, w.cluster.Shards<<w.splits)}
		t.region, t.partition = w.anyRegion(), pick(w.random, l.partitions...)
		l.later(t.request)
	}
	if moves > 0 && w.chance(0.5) {
		l.later(l.vacateSome)
	}
	if w.chance(0.3) {
		l.later(l.forgetSome)
	}
	return l
}

// later runs a client's next step: sometimes at once, as races need.
func (l *workload) later(step func()) {
	l.after(pick[time.Duration](l.random, 0, 1, 1, 1)*l.between(0, l.think), func() {
		if !l.stopped {
			step()
		}
	})
}

// draw returns a request of any kind.
func (l *workload) draw(partition string) *request {
	r := &request{Op: history.Op{Partition: partition}, fleeting: l.chance(0.2), expensive: l.chance(0.05)}
	if l.chance(0.25) {
		r.order = 1 + l.random.IntN(partitionOrders)
	}
	if l.chance(l.freight) {
		r.ballast, l.laden[partition] = lane.LargeBytes, true
	}
	switch share := l.random.Float64(); {
	case share < l.moves:
		r.Kind, r.Home = history.Move, pick(l.random, l.cluster.Regions...)
	case share < 0.45:
		r.Kind, r.ID, r.once = history.Write, l.nextWrite(), l.chance(0.5)
		if r.Guarded = l.chance(0.25); r.Guarded {
			r.Expect = l.guarded[partition]
		}
		if r.marked = l.chance(0.3); r.marked {
			marks := l.marks[partition]
			l.marks[partition] = append(marks[max(0, len(marks)-2):], r.ID)
		}
	case share < 0.95:
		r.Kind, r.Level = history.Read, pick(l.random, history.Session, history.Session, history.Bounded, history.Strong)
	default:
		r.Kind = history.Route
	}
	return r
}

// copyTime is what a workload's large values add to a copy. That is seconds in the layouts whose
// chunks are tiny, as only a few of those are on their way at once.
func (w *world) copyTime() time.Duration {
	const windowChunks, longestTrip = 8, 180 * millisecond
	return time.Duration(len(w.laden)*lane.LargeBytes/(windowChunks*w.limits.ChunkBytes)) * longestTrip
}

// copying reports whether a node is receiving a copy.
func (p *process) copying() bool {
	return slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool {
		progress := c.Status().Copy
		return progress != nil && progress.From != ""
	})
}

// repeat sends a ONCE write again from anywhere, until its outcome is known and
// sometimes after that.
func (l *workload) repeat(r *request) {
	if !r.once || !l.chance(map[history.Outcome]float64{history.Unknown: 0.9, history.Refused: 0.3, history.OK: 0.05}[r.Outcome]) {
		return
	}
	again := &request{Op: r.Op, once: true, fleeting: r.fleeting, marked: r.marked, expensive: r.expensive, ballast: r.ballast, order: r.order, then: l.repeat}
	again.Session, again.Step, again.Ordered, again.Position = 0, 0, false, 0
	l.later(func() { l.send(pick(l.random, l.processes...), again) })
}

// A connection is a stock client. It pipelines requests, and relies on their order.
type connection struct {
	*workload
	region  topology.Region
	to      *life
	session uint64
	step    int
	waiting int
}

func (c *connection) pipeline() {
	if c.to == nil || c.to.life != c.to || c.chance(0.1) {
		if c.to, c.session = pick(c.random, c.in(c.region)...).life, c.nextStream(); c.to == nil {
			c.after(50*millisecond, func() { c.later(c.pipeline) })
			return
		}
	}
	partition := pick(c.random, c.homed(c.region, "shop"), pick(c.random, c.partitions...))
	c.waiting = pick(c.random, 1, 1, 2, 5)
	// A server runs a scan by itself, between the connection's other requests.
	scans := c.waiting == 1 && len(c.marks[partition]) > 0 && c.chance(0.2)
	var delay time.Duration
	for range c.waiting {
		r := &request{Op: history.Op{Kind: history.Scan, Partition: partition}}
		if scans {
			r.ID = pick(c.random, c.marks[partition]...)
		} else {
			r = c.draw(partition)
		}
		if r.stream, r.then = call.Stream(c.session), c.ended; r.Level != history.Bounded {
			c.step++
			r.Session, r.Step, r.Ordered = c.session, c.step, true
		}
		c.after(delay, func() {
			if c.to.life == c.to && !c.stopped {
				c.send(c.to.process, r)
			} else {
				c.ended(r)
			}
		})
		delay += pick(c.random, 0, c.between(0, 100*millisecond))
	}
}

func (c *connection) ended(r *request) {
	c.repeat(r)
	if c.waiting--; c.waiting == 0 {
		c.after(millisecond, func() { c.later(c.pipeline) })
	}
}

// A traveller is a session that has only its token. It makes one request at a
// time, each over a new connection.
type traveller struct {
	*workload
	region    topology.Region
	partition string
	session   uint64
	step      int
	token     []lane.Cursor
}

func (t *traveller) request() {
	if t.chance(0.3) {
		t.region = t.anyRegion()
	}
	if t.chance(0.03) {
		t.partition = pick(t.random, pick(t.random, t.partitions...), fmt.Sprintf("new%d", t.nextStream()))
	}
	r := t.draw(t.partition)
	if r.token = t.token; r.Level != history.Bounded {
		t.step++
		r.Session, r.Step = t.session, t.step
	}
	r.then = func(r *request) {
		t.repeat(r)
		t.later(t.request)
	}
	t.send(pick(t.random, t.in(t.region)...), r)
}

func (w *world) writeLarge(via *process, partition string, bytes int) *request {
	return w.send(via, &request{Op: history.Op{Kind: history.Write, Partition: partition, ID: w.nextWrite()}, ballast: bytes})
}

// stock sends writes of some size, each to a partition of its own, until the names repeat.
func (w *world) stock(via, home topology.Region, name string, writes, bytes int, gap time.Duration) {
	for i := range writes {
		w.writeLarge(w.gateway(via), w.homed(home, fmt.Sprint(name, i%200)), bytes)
		w.run(gap)
	}
}
