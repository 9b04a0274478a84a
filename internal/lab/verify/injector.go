package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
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
	// felt says, of each kind that was drawn, whether it has demonstrably taken effect.
	felt map[string]bool
	// shards is the number that the last split leads to, or zero before the first.
	shards int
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
			if err := in.episode(ctx, in.withCompanion(in.kinds[i]), holds); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirm fails unless every kind that was drawn has taken effect. A brief fault may
// not have, nor one that another hid, so such a kind first runs alone and at length.
func (in *injector) confirm(ctx context.Context) error {
	if len(in.kinds) > 0 && len(in.felt) == 0 {
		return errors.New("no fault took effect")
	}
	var idle []error
	for _, kind := range in.kinds {
		if felt, drawn := in.felt[kind.name]; felt || !drawn {
			continue
		}
		if err := in.episode(ctx, []faultKind{kind}, holds[len(holds)-1:]); err != nil {
			return err
		}
		if !in.felt[kind.name] {
			idle = append(idle, fmt.Errorf("%s took no effect", kind.name))
		}
	}
	return errors.Join(idle...)
}

// split waits for the end of any split that it has ordered, and may then order another. That restarts each node, and perhaps each gateway.
func (in *injector) split(ctx context.Context, binary string, again bool) error {
	order := func(flags ...string) error {
		ctx, cancel := context.WithTimeout(ctx, 5*recoveryTimeout)
		defer cancel()
		words := append([]string{"shards", "split", "--addr", in.cluster.Nodes[0].Addr}, flags...)
		if said, err := exec.CommandContext(ctx, binary, words...).CombinedOutput(); err != nil {
			return fmt.Errorf("splitting the shards: %w: %s", err, said)
		}
		return nil
	}
	if in.shards > 0 {
		if err := order("--to", strconv.Itoa(in.shards)); err != nil {
			return err
		}
	}
	if !again {
		return nil
	}
	var shards struct{ Shards int }
	reply, err := in.target.call(in.target.Endpoints[0], "HS.ADMIN", "SHARDS")
	if err = cmp.Or(err, json.Unmarshal(reply.Bytes, &shards)); err != nil {
		return err
	}
	in.shards = 2 * shards.Shards
	in.log("split into %d shards", in.shards)
	begun := in.now()
	err = order("--to", strconv.Itoa(in.shards), "--no-wait")
	in.recordFault(history.Fault{Name: "restarts for a split", Start: begun, End: in.now(), Down: names(in.target.Endpoints)})
	return err
}

// withCompanion sometimes draws a second kind, to go on top of the first.
func (in *injector) withCompanion(first faultKind) []faultKind {
	kinds := []faultKind{first}
	if second := pick(in.random, in.kinds...); first.class != lone && second.class != lone && second.class != first.class {
		kinds = append(kinds, second)
	}
	return kinds
}

// episode injects one or two faults, undoes them in either order, and waits for the
// cluster to recover.
func (in *injector) episode(ctx context.Context, kinds []faultKind, holds []time.Duration) error {
	var active []*injection
	var err error
	for _, kind := range kinds {
		if err == nil {
			f := in.aim(ctx, kind)
			if len(active) > 0 && kind.class == network {
				f.seen, f.felt = nil, nil // a link goes quiet too when its processes stop
			}
			active = append(active, f)
			err = in.inject(ctx, f, pick(in.random, holds...))
		}
	}
	if in.random.IntN(2) == 0 {
		slices.Reverse(active)
	}
	for _, f := range active {
		if f.isolated != "" {
			in.recordFault(history.Fault{Name: f.name, Start: f.inForce, End: in.now(), Isolated: f.isolated, Mute: f.mute})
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
	kind, name     string
	begun, inForce time.Duration
}

func (in *injector) aim(ctx context.Context, kind faultKind) *injection {
	regions := in.cluster.Regions
	order := in.random.Perm(len(regions))
	a := aim{ctx: ctx, cluster: in.cluster, recorder: in.recorder, region: regions[order[0]], other: regions[order[1]], random: in.random}
	a.node = pick(in.random, in.cluster.NodesOf(a.region)...).Name
	a.gateway = in.gateways[a.other]
	f := kind.make(a)
	return &injection{fault: f, kind: kind.name, name: kind.name + " " + f.victims}
}

func (in *injector) inject(ctx context.Context, f *injection, hold time.Duration) error {
	in.log("%s, for %v", f.name, hold)
	f.begun = in.now()
	err := f.inject()
	f.inForce = in.now()
	if err != nil {
		return err
	}
	end := time.Now().Add(hold)
	sleep(ctx, hold-probeTime)
	felt := f.seen != nil && f.seen()
	sleep(ctx, time.Until(end))
	if felt = felt || f.felt != nil && f.felt(); !felt {
		in.log("%s is not known to have taken effect", f.name)
	}
	in.felt[f.kind] = in.felt[f.kind] || felt
	return nil
}
