package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/history"
)

// holds are how long a fault may last: less than a lease, around the moment of a
// takeover, and well past the staleness bound.
var holds = []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second, 4 * time.Second, 5 * time.Second}

// injector runs episodes of faults, one after another. The seed fixes their order,
// victims and lengths.
type injector struct {
	*recorder
	cluster  *Cluster
	gateways map[string]*Gateway // by region
	kinds    []faultKind
	random   *rand.Rand
	log      func(format string, args ...any)
	// felt counts the faults that demonstrably took effect.
	felt int
}

// run goes through all kinds, in a new order each time, until a deadline. It
// leaves the cluster whole, even if ctx ends.
func (in *injector) run(ctx context.Context, deadline time.Time) error {
	for len(in.kinds) > 0 {
		for _, i := range in.random.Perm(len(in.kinds)) {
			sleep(ctx, time.Duration(300+in.random.IntN(1700))*time.Millisecond)
			if ctx.Err() != nil || time.Now().After(deadline) {
				return ctx.Err()
			}
			if err := in.episode(ctx, in.kinds[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// episode injects a fault, sometimes a second on top, undoes them in either order,
// and waits for the cluster to recover.
func (in *injector) episode(ctx context.Context, first faultKind) error {
	kinds := []faultKind{first}
	if second := pick(in.random, in.kinds...); first.class != lone && second.class != lone && second.class != first.class {
		kinds = append(kinds, second)
	}
	var active []*injection
	var err error
	for _, kind := range kinds {
		if err == nil {
			active = append(active, in.aim(ctx, kind))
			err = in.inject(ctx, active[len(active)-1])
		}
	}
	if in.random.IntN(2) == 0 {
		slices.Reverse(active)
	}
	for _, f := range active {
		if f.isolated != "" {
			in.recordFault(history.Fault{Name: f.name, Start: f.inForce, End: in.now(), Isolated: f.isolated})
		}
		err = errors.Join(err, f.undo())
	}
	undone := time.Now()
	if err == nil {
		err = in.cluster.AwaitReady(ctx)
	}
	for _, f := range active {
		if f.isolated == "" {
			in.recordFault(history.Fault{Name: f.name + ", and recovery", Start: f.begun, End: in.now(), Down: f.down})
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", active[0].name, err)
	}
	in.log("undone; ready again after %.1f s", time.Since(undone).Seconds())
	return nil
}

// injection is a fault, and the times at which it was asked for and in force.
type injection struct {
	fault
	name           string
	begun, inForce time.Duration
}

func (in *injector) aim(ctx context.Context, kind faultKind) *injection {
	regions := in.cluster.Regions
	order := in.random.Perm(len(regions))
	a := aim{ctx: ctx, cluster: in.cluster, recorder: in.recorder, region: regions[order[0]], other: regions[order[1]], random: in.random}
	a.node = pick(in.random, in.cluster.NodesOf(a.region)...).Name
	a.gateway = in.gateways[a.other]
	f := kind.make(a)
	return &injection{fault: f, name: kind.name + " " + f.victims}
}

func (in *injector) inject(ctx context.Context, f *injection) error {
	hold := pick(in.random, holds...)
	in.log("%s, for %v", f.name, hold)
	failures := in.failures.Load()
	f.begun = in.now()
	err := f.inject()
	f.inForce = in.now()
	if err != nil {
		return err
	}
	sleep(ctx, hold)
	if f.felt != nil && f.felt() || in.failures.Load() > failures {
		in.felt++
	}
	return nil
}
