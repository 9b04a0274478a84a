package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const readyInterval = 100 * time.Millisecond

// An Injector causes faults.
type Injector interface {
	// Fault does what `homestead fault` does with the same words.
	Fault(verb string, targets ...string) error
	// LinkBytes returns the bytes sent so far between two regions, both ways.
	LinkBytes(a, b string) (uint64, error)
}

// faultVerbs gives the verb that causes each fault.
var faultVerbs = map[workload.Action]string{
	workload.KillNode: "kill", workload.RebootNode: "power-off", workload.WipeNode: "wipe", workload.PauseNode: "pause",
	workload.KillRegion: "kill", workload.RebootRegion: "power-off", workload.WipeRegion: "wipe",
	workload.CutRegion: "cut", workload.CutLink: "cut", workload.CapLink: "cap",
}

// amidStalls does a job while the nodes stall as the workload says. That excuses nothing.
func (r *run) amidStalls(job func() error) (err error) {
	for i, share := range r.Workload.StallShares {
		if share == 0 || !r.injects() {
			continue
		}
		var nodes []string
		for _, region := range r.Workload.Regions {
			nodes = append(nodes, fmt.Sprintf("%s/%d", region, i))
		}
		if err := r.Injector.Fault("stall", append(nodes, fmt.Sprint(share))...); err != nil {
			return fmt.Errorf("stall_shares[%d]: %w", i, err)
		}
		defer func() { err = errors.Join(err, r.Injector.Fault(dev.Undo["stall"], nodes...)) }()
	}
	return job()
}

// conduct takes one fault from its start until the cluster is whole again.
// Generators that do not lead only follow along.
func (r *run) conduct(ctx context.Context, index int) (err error) {
	o := r.timeline.outages[index]
	recovery := &results.Recovery{}
	if r.leads() {
		recovery = &r.recording.Recoveries[index]
	}
	recovery.Fault = o.Fault
	var canaries sync.WaitGroup
	defer canaries.Wait()

	targets, arguments := []string{o.Target}, []string(nil)
	if o.Do == workload.CutLink || o.Do == workload.CapLink {
		targets = []string{r.Workload.Regions[o.target.Region], r.Workload.Regions[o.target.Peer]}
	}
	if o.Do == workload.CapLink && r.injects() {
		speed, err := r.linkSpeed(ctx, targets[0], targets[1], min(o.from, r.timeline.phaseEnds[0]))
		if err != nil {
			return err
		}
		arguments = []string{strconv.FormatFloat(math.Ceil(max(1, o.CapRatio*speed)), 'f', 0, 64)}
	}
	if err := r.sleepUntil(ctx, o.from); err != nil {
		return err
	}
	if err := r.timeline.awaitEarlier(ctx, o); err != nil {
		return err
	}
	if err = r.inject(faultVerbs[o.Do], append(targets, arguments...)); err == nil {
		canaries.Go(func() { recovery.WritableSeconds = r.awaitWritable(ctx, o.from) })
		err = r.sleepUntil(ctx, o.until)
	}
	// An interrupted run also leaves the cluster as it found it.
	if err = errors.Join(err, r.undo(o, targets, err != nil)); err != nil {
		return err
	}
	close(o.undone)
	canaries.Go(func() { recovery.WritableAgainSeconds = r.awaitWritable(ctx, o.until) })
	if o.balanced.Load() {
		canaries.Go(func() { recovery.CallersBackSeconds = r.awaitServing(ctx, o) })
	}
	recovery.ReadySeconds = r.awaitReady(ctx, o)
	o.overAt.Store(int64(min(o.over(), r.elapsed())))
	return context.Cause(ctx)
}

// undo ends a fault. Cuts may share links, so each heals only those that no other
// goes on cutting, unless the run is being abandoned.
func (r *run) undo(o *outage, targets []string, abandoned bool) (err error) {
	var (
		free   [][]string
		shared bool
	)
	for a, from := range r.Workload.Regions {
		for b, to := range r.Workload.Regions[:a] {
			switch {
			case !o.cuts(a, b):
			case r.timeline.isLinkCut(a, b, o.until):
				shared = true
			default:
				free = append(free, []string{from, to})
			}
		}
	}
	if !shared || abandoned {
		return r.inject(dev.Undo[faultVerbs[o.Do]], targets)
	}
	for _, link := range free {
		err = errors.Join(err, r.inject("heal", link))
	}
	return err
}

func (r *run) injects() bool { return r.leads() && !r.ExternalFaults }

func (r *run) inject(verb string, targets []string) error {
	r.say("%5.0f s fault: %s %v", r.elapsed().Seconds(), verb, targets)
	if !r.injects() {
		return nil
	}
	if err := r.Injector.Fault(verb, targets...); err != nil {
		return fmt.Errorf("fault %s %v: %w", verb, targets, err)
	}
	return nil
}

// linkSpeed returns a link's mean bytes a second each way, from the start of
// the measurement until the given time. It draws on the warm-up if that is
// under a second.
func (r *run) linkSpeed(ctx context.Context, a, b string, until time.Duration) (float64, error) {
	var bytes [2]uint64
	from := max(min(0, until-time.Second), -r.Warmup)
	if from == until {
		return 0, errors.New("cap_link needs load before it, to measure the link by")
	}
	for i, at := range []time.Duration{from, until} {
		err := r.sleepUntil(ctx, at)
		if err == nil {
			bytes[i], err = r.Injector.LinkBytes(a, b)
		}
		if err != nil {
			return 0, err
		}
	}
	return float64(bytes[1]-bytes[0]) / 2 / (until - from).Seconds(), nil
}

// awaitReady returns how long after a fault's end its region was whole.
func (r *run) awaitReady(ctx context.Context, o *outage) *float64 {
	for r.Servers != nil && r.elapsed() < o.until+results.RebuildLimit {
		ready, known := r.Servers.Ready(ctx, o.target.Region)
		if ready {
			return new((r.elapsed() - o.until).Seconds())
		}
		if !known || r.sleepUntil(ctx, r.elapsed()+readyInterval) != nil {
			break
		}
	}
	return nil
}
