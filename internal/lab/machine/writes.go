package machine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

const (
	// beat is how long a node gathers writes before it sends them, where its partner is far.
	beat   = 4 * time.Millisecond
	window = 10 * time.Second
	// writeSlack is how much over the round trip to its partner a bare write may take at p99.
	writeSlack results.Millis = 10
	// keyBytes is about what a write logs besides its value.
	keyBytes = 100
	// startSpread is how far apart the machines may start, and answerTime how long one may stall.
	startSpread, answerTime = 30 * time.Second, 10 * time.Second
	cellSize                = 3
)

// A Member is a machine that takes part in ProbeWrites.
type Member struct{ Addr, Region string }

// WriteOptions describe a cluster's writes. All but Self must be the same on all members.
type WriteOptions struct {
	Workload *workload.Workload
	Rate     float64       // operations a second in the whole cluster, reads included
	Warmup   time.Duration // in which new connections reach their speed
	Members  []Member
	Self     int
}

// ProbeWrites times bare writes. They take the hops, the syncs and the bytes of Homestead's,
// and nothing else is done with them. It returns once all members have finished.
func ProbeWrites(ctx context.Context, listener net.Listener, o Options, w WriteOptions) (_ *Report, err error) {
	route, err := w.route()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	log, err := newScratchLog(o.Dir)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	defer func() { err = errors.Join(err, log.file.Close()) }()
	ctx, cancel := context.WithTimeoutCause(ctx, w.Warmup+o.Duration+2*startSpread+answerTime, errors.New("another machine stopped answering"))
	defer cancel()

	r := &replica{log: log, dialled: make(chan struct{}), members: make([]*rpc.Client, len(w.Members))}
	meeting := meeting(make(chan struct{}, 2*len(w.Members)))
	server := rpc.NewServer()
	if err := errors.Join(server.RegisterName("replica", r), server.RegisterName("meeting", meeting)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	defer serve(listener, func(conn net.Conn) {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		server.ServeConn(conn)
	})()
	defer func() {
		if r.hangUp(); err != nil {
			cancel()
		}
	}()

	if err := r.dial(ctx, w.Members); err != nil {
		return nil, err
	}
	if err := meeting.attend(ctx, r.members); err != nil {
		return nil, err
	}
	windows, err := r.timeWrites(ctx, Batch{route, make([]byte, w.batchBytes())}, w.Warmup, o.Duration)
	if err != nil {
		return nil, err
	}
	return w.report(windows), meeting.attend(ctx, r.members)
}

// route leads from this machine, as the client, through a cell in its region and one in the
// nearest. Two members of each are awaited, and the eight other copies are only sent.
func (w *WriteOptions) route() (Route, error) {
	regions := make([][]int, len(w.Workload.Regions))
	for i, m := range w.Members {
		region := w.Workload.RegionIndex(m.Region)
		if region < 0 {
			return Route{}, fmt.Errorf("the workload has no region %q", m.Region)
		}
		regions[region] = append(regions[region], i)
	}
	home, partner := w.home(), -1
	for region, trip := range w.Workload.RTTMillis[home][:len(regions)] {
		if region != home && (partner < 0 || trip < w.Workload.RTTMillis[home][partner]) {
			partner = region
		}
	}
	place := slices.Index(regions[home], w.Self) + 1
	cells := make([]Route, len(regions))
	for region, members := range regions {
		if len(members) < cellSize {
			return Route{}, fmt.Errorf("%s has %d nodes, and needs %d", w.Workload.Regions[region], len(members), cellSize)
		}
		member := func(i int) Route {
			return Route{Member: members[(place+i)%len(members)], Sync: i < 2 && (region == home || region == partner)}
		}
		cells[region] = member(0)
		cells[region].Awaited, cells[region].Others = []Route{member(1)}, []Route{member(2)}
	}
	route := cells[home]
	route.Awaited = slices.Insert(route.Awaited, 0, cells[partner])
	for region, cell := range cells {
		if region != home && region != partner {
			route.Others = append(route.Others, cell)
		}
	}
	return route, nil
}

func (w *WriteOptions) home() int { return w.Workload.RegionIndex(w.Members[w.Self].Region) }

// batchBytes returns this machine's share of a beat's writes, in the workload's busiest phase.
func (w *WriteOptions) batchBytes() int {
	load, mix := w.Workload, w.Workload.WriteMix
	valueBytes := (mix.CartSet*float64(load.CartItemBytes) + (mix.Checkout+mix.OrderStatus)*float64(load.OrderBytes)) /
		(mix.CartSet + mix.CartRemove + mix.TopUp + mix.Checkout + mix.OrderStatus)
	var writes float64
	for _, phase := range load.Phases {
		writes = max(writes, w.Rate/(1+load.ReadsPerWrite)*phase.WriteLoad)
	}
	return int(max(1, writes*beat.Seconds()/float64(len(w.Members))) * (keyBytes + valueBytes))
}

func (w *WriteOptions) report(windows []results.Histogram) *Report {
	var (
		all   results.Histogram
		worst results.Waits
	)
	for i := range windows {
		if all.Add(&windows[i]); windows[i].Waits().P99 >= worst.P99 {
			worst = windows[i].Waits()
		}
	}
	limit := results.Millis(w.Workload.NearestRTTMillis(w.home())) + writeSlack
	return &Report{Timings: []Timing{{"a bare write", all.Waits(), limit}, {"a bare write in the worst 10 s", worst, limit}}}
}

func (r *replica) dial(ctx context.Context, members []Member) error {
	defer close(r.dialled)
	var group errgroup.Group
	for i, m := range members {
		group.Go(func() error {
			conn, err := dialPatiently(ctx, m.Addr, startSpread)
			if err == nil {
				r.members[i] = rpc.NewClient(conn)
			}
			return err
		})
	}
	return group.Wait()
}

func (r *replica) hangUp() {
	for _, member := range r.members {
		if member != nil {
			_ = member.Close()
		}
	}
}

// timeWrites sends a batch on every beat, and times a write that arrived at a random moment since the last.
func (r *replica) timeWrites(ctx context.Context, batch Batch, warmup, duration time.Duration) ([]results.Histogram, error) {
	var (
		mu      sync.Mutex
		windows = make([]results.Histogram, max(1, duration/window))
		began   = time.Now().Add(warmup)
	)
	group, ctx := errgroup.WithContext(ctx)
	for due := beat - warmup; due < duration && ctx.Err() == nil; due += beat {
		time.Sleep(due - time.Since(began))
		group.Go(func() error {
			select {
			case call := <-r.members[batch.Member].Go("replica.Take", batch, nil, nil).Done:
				mu.Lock()
				defer mu.Unlock()
				if due > 0 {
					windows[min(int(due/window), len(windows)-1)].Record(time.Since(began) - due + rand.N(beat))
				}
				return call.Error
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}
	return windows, group.Wait()
}

// A meeting counts the members that have come to the start, and then to the end.
type meeting chan struct{}

// Arrive is called by each member.
func (m meeting) Arrive(_ struct{}, _ *struct{}) error {
	select {
	case m <- struct{}{}:
		return nil
	default:
		return errors.New("more machines have come than the list of nodes has")
	}
}

// attend returns once all members have called it.
func (m meeting) attend(ctx context.Context, members []*rpc.Client) error {
	answers := make(chan *rpc.Call, len(members))
	for _, member := range members {
		member.Go("meeting.Arrive", struct{}{}, nil, answers)
	}
	for range members {
		select {
		case <-m:
		case <-ctx.Done():
		}
		select {
		case call := <-answers:
			if call.Error != nil {
				return call.Error
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
