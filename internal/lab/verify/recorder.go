package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

const (
	// Clients share this many partitions at a time. Few, so that they collide.
	seats = 16
	// Each shared partition is retired after a while, which keeps its journal short
	// however long the run. The final audit still covers it.
	partitionLifetime = 16 * time.Second
	// endpointsPerRegion bounds a recorder's connections in a large cluster.
	endpointsPerRegion = 6
	// stall is the margin between a node's own timeout and the bound on answers.
	stall = 100 * time.Millisecond
	// pingTimeout is how long a node, however far away, may take over a PING.
	pingTimeout = 400 * time.Millisecond
)

// recorder collects one machine's part of a history.
type recorder struct {
	target    *Target
	name      string // part of every partition's name
	regions   []string
	endpoints map[string][]Endpoint // by region
	epoch     time.Time
	// lastID starts at a random multiple of 2³², so that machines need not agree
	// on who uses which ids.
	lastID atomic.Uint64

	mutex   sync.Mutex
	history history.History
	// guardCounts holds the highest count seen in each partition that was used.
	guardCounts map[string]int
	// distances holds the quickest PING to each endpoint that is watched, by name.
	distances map[string]time.Duration
}

func newRecorder(target *Target, name string) *recorder {
	r := &recorder{
		target: target, name: name, regions: target.regions(), epoch: time.Now(),
		endpoints: map[string][]Endpoint{}, guardCounts: map[string]int{}, distances: map[string]time.Duration{},
	}
	r.lastID.Store(uint64(rand.Uint32()) << 32)
	for _, i := range rand.Perm(len(target.Endpoints)) {
		if e := target.Endpoints[i]; len(r.endpoints[e.Region]) < endpointsPerRegion {
			r.endpoints[e.Region] = append(r.endpoints[e.Region], e)
		}
	}
	return r
}

// now is Unix time, but advances with the monotonic clock, so that a wall clock
// may jump during a run.
func (r *recorder) now() time.Duration {
	return time.Duration(r.epoch.UnixNano()) + time.Since(r.epoch)
}

func (r *recorder) nextID() uint64 { return r.lastID.Add(1) }

// sharedPartition names the partition now in a seat. Seats turn over one at a
// time, and all recorders with the same name agree on them.
func (r *recorder) sharedPartition(seat int) string {
	generation := (r.now() + partitionLifetime*time.Duration(seat)/seats) / partitionLifetime
	name := fmt.Sprintf("%s-%d-%d", r.name, seat, generation)
	if generation%4 == 0 {
		return name // a new user, with no hint of a home
	}
	return r.regions[seat%len(r.regions)] + "/" + name
}

func (r *recorder) record(q *request) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Ops = append(r.history.Ops, q.Op)
	r.guardCounts[q.Partition] = max(r.guardCounts[q.Partition], q.guardCount)
}

func (r *recorder) guardCount(partition string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.guardCounts[partition]
}

func (r *recorder) noteRoundTrip(e Endpoint, trip time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.distances[e.Name] = min(trip, cmp.Or(r.distances[e.Name], trip))
}

func (r *recorder) recordFault(f history.Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, f)
}

const recorderStalled = "the recorder stalled"

// watchSelf excuses every node for the times when the recorder itself stood still.
func (r *recorder) watchSelf(ctx context.Context) {
	var all []string
	for _, endpoints := range r.endpoints {
		all = append(all, names(endpoints)...)
	}
	for before := r.now(); ctx.Err() == nil; {
		sleep(ctx, stall/4)
		after := r.now()
		if after-before > stall {
			r.recordFault(history.Fault{Name: recorderStalled, Start: before, End: after, Down: all})
		}
		before = after
	}
}

// watchEndpoint finds out when a node is down, for runs whose faults are caused
// by someone else, and how far away it is.
func (r *recorder) watchEndpoint(ctx context.Context, e Endpoint) {
	c := r.newClient(0, 0)
	defer c.close()
	var failedSince time.Duration
	for ctx.Err() == nil {
		start := r.now()
		line, err := c.line(e)
		if err == nil {
			sent := r.now()
			if _, err = line.call(pingTimeout, "PING"); err != nil {
				c.hangUp(e)
			} else {
				r.noteRoundTrip(e, r.now()-sent)
			}
		}
		if err != nil && failedSince == 0 {
			failedSince = start - stall
		}
		sleep(ctx, stall)
		if failedSince != 0 && (err == nil || ctx.Err() != nil) {
			r.recordFault(history.Fault{Name: e.Name + " was silent", Start: failedSince, End: r.now(), Down: []string{e.Name}})
			failedSince = 0
		}
	}
}

func names(endpoints []Endpoint) []string {
	var all []string
	for _, e := range endpoints {
		all = append(all, e.Name)
	}
	return all
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// await polls a condition, and returns its last error if it does not come to hold.
func await(ctx context.Context, patience time.Duration, condition func() error) error {
	for deadline := time.Now().Add(patience); ; sleep(ctx, 100*time.Millisecond) {
		err := condition()
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Now().After(deadline):
			return fmt.Errorf("after %v: %w", patience, err)
		}
	}
}
