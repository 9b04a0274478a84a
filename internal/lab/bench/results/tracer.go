package results

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const (
	// TraceDelay is how long after the load a trace should go on, for its last writes.
	TraceDelay = time.Second
	// A write is looked up once it is settleTime old, so that all nodes have told of it.
	settleTime = 3 * time.Second
	// Writes whose waits differ by less than waitStep are added up together.
	waitStep = 100 * time.Microsecond
)

// waitParts name what a Split holds. The first is the sum of all others but the last.
var waitParts = [...]struct{ name, label string }{
	{"whole", "from arrival to applying"},
	{"home_beat", "  the home's beat"},
	{"round_trip", "  the round trip"},
	{"way_out", "  the way out, beyond that"},
	{"partner_beat", "  the partner's beat"},
	{"partner_commit", "  the partner's commit"},
	{"way_back", "  the way back, and applying"},
	{"home_commit", "meanwhile, the home's commit"},
}

// A Split is the mean of each part of some writes' waits.
type Split map[string]Millis

// WriteWaits say where the writes that were traced in one home region waited.
type WriteWaits struct {
	Region  string `json:"region"` // or "all"
	Count   int64  `json:"count"`
	P99     Millis `json:"p99_ms"`
	All     Split  `json:"all"`
	Slowest Split  `json:"slowest_percent"`
}

// A waitSum adds up the parts of some writes' waits.
type waitSum struct {
	count int64
	parts [len(waitParts)]time.Duration
}

func (s *waitSum) add(other waitSum) {
	s.count += other.count
	for i, part := range other.parts {
		s.parts[i] += part
	}
}

func (s *waitSum) mean() Split {
	split := Split{}
	for i, part := range waitParts {
		split[part.name] = Millis(s.parts[i].Microseconds()/s.count) / 1000
	}
	return split
}

// waitSums are by the whole wait, rounded down to waitStep.
type waitSums map[time.Duration]waitSum

// A Tracer joins the events of nodes that share a clock into whole writes.
type Tracer struct {
	workload *workload.Workload

	mu               sync.Mutex
	latest, joinedAt time.Duration
	lanes            map[laneKey]*[stages.Steps][]stages.Event
	sums             []waitSums // of all regions, and then of each
}

type laneKey struct {
	shard topology.Shard
	lane  lane.ID
}

// NewTracer returns a tracer for a cluster that has the workload's regions.
func NewTracer(w *workload.Workload) *Tracer {
	t := &Tracer{workload: w, lanes: map[laneKey]*[stages.Steps][]stages.Event{}}
	for range 1 + len(w.Regions) {
		t.sums = append(t.sums, waitSums{})
	}
	return t
}

// Take copies some of a node's events. Any goroutine may call it.
func (t *Tracer) Take(events []stages.Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range events {
		key := laneKey{e.Shard, e.Lane}
		if t.lanes[key] == nil {
			t.lanes[key] = new([stages.Steps][]stages.Event)
		}
		if e.Step < stages.Steps && int(e.Region) < len(t.workload.Regions) {
			t.lanes[key][e.Step], t.latest = append(t.lanes[key][e.Step], e), max(t.latest, e.At)
		}
	}
	if t.latest-t.joinedAt > settleTime {
		t.joinedAt = t.latest
		t.join(t.latest - settleTime)
	}
}

// join adds up the writes that arrived by some time, and forgets the events up to then.
func (t *Tracer) join(until time.Duration) {
	for _, steps := range t.lanes {
		for step := stages.Proposed; step < stages.Steps; step++ {
			steps[step] = firstsOf(steps[step])
		}
		for _, arrival := range steps[stages.Arrived] {
			if arrival.At <= until {
				t.follow(arrival, steps)
			}
		}
		for step := range steps {
			steps[step] = slices.DeleteFunc(steps[step], func(e stages.Event) bool { return e.At <= until })
		}
	}
}

// firstsOf sorts events, and drops those that repeat a step, as when an entry is sent again.
func firstsOf(events []stages.Event) []stages.Event {
	slices.SortStableFunc(events, func(a, b stages.Event) int { return cmp.Compare(a.At, b.At) })
	var reached lane.Position
	return slices.DeleteFunc(events, func(e stages.Event) (repeats bool) {
		repeats, reached = e.Position <= reached, max(reached, e.Position)
		return repeats
	})
}

// follow leaves out a write that has not taken every step.
func (t *Tracer) follow(arrival stages.Event, steps *[stages.Steps][]stages.Event) {
	way := [stages.Steps]stages.Event{stages.Arrived: arrival}
	for step := stages.Proposed; step < stages.Steps; step++ {
		i, _ := slices.BinarySearchFunc(steps[step], arrival.Position, func(e stages.Event, p lane.Position) int { return cmp.Compare(e.Position, p) })
		if i == len(steps[step]) {
			return
		}
		way[step] = steps[step][i]
	}
	between := func(from, to stages.Step) time.Duration { return way[to].At - way[from].At }
	trip := time.Duration(t.workload.RTTMillis[arrival.Region][way[stages.Received].Region] * float64(time.Millisecond))
	write := waitSum{1, [...]time.Duration{
		between(stages.Arrived, stages.Applied),
		between(stages.Arrived, stages.Proposed),
		trip,
		between(stages.Proposed, stages.Received) - trip/2,
		between(stages.Received, stages.PartnerProposed),
		between(stages.PartnerProposed, stages.PartnerCommitted),
		between(stages.PartnerCommitted, stages.Applied) - trip/2,
		between(stages.Proposed, stages.HomeCommitted),
	}}
	wait := write.parts[0].Truncate(waitStep)
	for _, sums := range [...]waitSums{t.sums[0], t.sums[1+arrival.Region]} {
		sum := sums[wait]
		sum.add(write)
		sums[wait] = sum
	}
}

// Close returns the waits in all regions, and then in each that had writes.
func (t *Tracer) Close() (waits []WriteWaits) {
	t.join(t.latest)
	for i, region := range slices.Concat([]string{allRegions}, t.workload.Regions) {
		var all, slowest waitSum
		for _, sum := range t.sums[i] {
			all.add(sum)
		}
		for _, wait := range slices.Backward(slices.Sorted(maps.Keys(t.sums[i]))) {
			if slowest.add(t.sums[i][wait]); 100*slowest.count >= all.count {
				waits = append(waits, WriteWaits{region, all.count, Millis(wait.Microseconds()) / 1000, all.mean(), slowest.mean()})
				break
			}
		}
	}
	return waits
}

func (r *Report) printWriteWaits(p *page) {
	if len(r.WriteWaits) == 0 {
		return
	}
	row := func(label string, cell func(WriteWaits) string) { printColumns(p, label, r.WriteWaits, cell) }
	row("mean ms: all / slowest 1%", func(w WriteWaits) string { return w.Region })
	for _, part := range waitParts {
		row(part.label, func(w WriteWaits) string { return fmt.Sprint(w.All[part.name], " / ", w.Slowest[part.name]) })
	}
	row("the slowest 1% begin at", func(w WriteWaits) string { return w.P99.String() })
	p.line("")
}

// printColumns prints a row of a table that has a column for each region.
func printColumns[Column any](p *page, label string, columns []Column, cell func(Column) string) {
	var cells strings.Builder
	for _, column := range columns {
		fmt.Fprintf(&cells, " %12s", cell(column))
	}
	p.line("%-28s%s", label, cells.String())
}
