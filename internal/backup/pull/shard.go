package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

const (
	// readTimeout is how long a silent node holds a reader up. It doubles with each replica that is
	// tried, up to chunkTimeout, so a large entry crosses a slow link in the end.
	readTimeout  = 2 * time.Second
	chunkTimeout = 30 * time.Second
	// stallTime without a later date shows that a replica is cut off from the writes.
	stallTime = 3 * time.Second
	// shunTime is how long a replica that has failed, and its region, are asked only after the others.
	shunTime = 30 * time.Second

	chunkBytes = 1 << 20
)

// ErrGap says that no replica that answers can go on from a cursor.
var ErrGap = errors.New("the cluster no longer has the changes that follow")

// A Replica is one node's, of one shard.
type Replica struct {
	Node
	Ask func(context.Context, *stream.Request) (*stream.Response, error)
	// Pace is shared by all of the node's snapshots.
	Pace *rate.Limiter
}

// NewPace returns a limit on a node's snapshots.
func NewPace(bytesPerSecond int64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(16*chunkBytes, max(bytesPerSecond, 1))))
}

// A Shard reads one, from the nearest replica that is well and does not lead. Any goroutine may use it.
type Shard struct {
	Number   topology.Shard
	replicas func(ctx context.Context, doubted bool) []Replica

	mu       sync.Mutex
	failedAt map[Node]time.Time // of a region too, without a name
	leader   map[Node]bool
	date     stream.Date // the latest that a read has given
	dateAt   time.Time
}

// NewShard returns a reader of the replicas that a function lists, from the nearest. That is
// told if some have failed.
func NewShard(number topology.Shard, replicas func(ctx context.Context, doubted bool) []Replica) *Shard {
	return &Shard{Number: number, replicas: replicas, failedAt: map[Node]time.Time{}, leader: map[Node]bool{}, dateAt: time.Now()}
}

// ranked returns the replicas from the best. The first that is listed is planned to lead, and a plan spreads the second evenly too.
func (s *Shard) ranked(ctx context.Context) []Replica {
	all := s.replicas(ctx, false)
	s.mu.Lock()
	defer s.mu.Unlock()
	regions := map[string]int{}
	for _, r := range all {
		regions[r.Region] = cmp.Or(regions[r.Region], len(regions)+1)
	}
	if n := min(len(all), topology.CellSize); n > 0 {
		all = slices.Concat(all[1:n], all[:1], all[n:])
	}
	penalty := func(r Replica) (p int) {
		for _, bad := range []bool{time.Since(s.failedAt[r.Node]) < shunTime, time.Since(s.failedAt[Node{Region: r.Region}]) < shunTime, s.leader[r.Node]} {
			if p *= 2; bad {
				p++
			}
		}
		return p
	}
	slices.SortStableFunc(all, func(a, b Replica) int { return cmp.Or(penalty(a)-penalty(b), regions[a.Region]-regions[b.Region]) })
	return all
}

func (s *Shard) shun(r Replica, withRegion bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failedAt[r.Node] = time.Now(); withRegion {
		s.failedAt[Node{Region: r.Region}] = time.Now()
	}
}

// ask makes a failure an error, and returns its response too.
func (s *Shard) ask(ctx context.Context, r Replica, request stream.Request, timeout time.Duration) (*stream.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request.Shard = s.Number
	response, err := r.Ask(ctx, &request)
	if err == nil && response.Failure != 0 {
		err = errors.New(response.Cause)
	}
	if err != nil {
		s.shun(r, ctx.Err() != nil) // silence is slow to find, and may be the whole region's
		return response, fmt.Errorf("%s: %w", r.Name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leader[r.Node] = response.Leads
	return response, nil
}

// askAny tries each replica once.
func (s *Shard) askAny(ctx context.Context, request stream.Request) (Replica, *stream.Response, error) {
	var first error
	var gap bool
	tried, timeout := map[Node]bool{}, readTimeout
	for ctx.Err() == nil {
		left := slices.DeleteFunc(s.ranked(ctx), func(r Replica) bool { return tried[r.Node] })
		if len(left) == 0 {
			break
		}
		response, err := s.ask(ctx, left[0], request, timeout)
		if err == nil || errors.Is(err, ErrSplit) {
			return left[0], response, err
		}
		if tried[left[0].Node], first = true, cmp.Or(first, err); response == nil {
			timeout = min(2*timeout, chunkTimeout)
		} else if response.Failure != stream.Unavailable {
			gap = true
		}
	}
	s.replicas(ctx, true)
	if gap && ctx.Err() == nil {
		return Replica{}, nil, fmt.Errorf("shard %d: %w (%w)", s.Number, ErrGap, first)
	}
	return Replica{}, nil, fmt.Errorf("no replica of shard %d can be read (%w)", s.Number, cmp.Or(ctx.Err(), first, errors.New("none is listed")))
}

// Read returns some of the entries after a cursor.
func (s *Shard) Read(ctx context.Context, after stream.Cursor) (*stream.Response, error) {
	r, response, err := s.askAny(ctx, stream.Request{Op: stream.Read, Cursor: after, MaxBytes: chunkBytes})
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	stalled := response.Date <= s.date && !response.More && time.Since(s.dateAt) > stallTime
	if stalled || response.Date > s.date || response.More {
		s.date, s.dateAt = max(s.date, response.Date), time.Now()
	}
	s.mu.Unlock()
	if stalled {
		s.shun(r, true)
		s.replicas(ctx, true)
	}
	return response, nil
}

// Describe returns the holds that a replica knows of.
func (s *Shard) Describe(ctx context.Context) (*stream.Response, error) {
	_, response, err := s.askAny(ctx, stream.Request{Op: stream.Describe})
	return response, err
}

// Keep passes a hold to all replicas.
func (s *Shard) Keep(ctx context.Context, hold stream.Hold) error {
	_, _, err := s.askAny(ctx, stream.Request{Op: stream.Keep, Hold: hold})
	return err
}

// A Snapshot is open on one replica.
type Snapshot struct {
	// Cursor follows it, and none of its entries is later than Date.
	Cursor stream.Cursor
	Date   stream.Date

	Replica Replica
	ID      uint64

	shard *Shard
}

// Opened returns a snapshot that another process has opened, without its cursor and date.
func Opened(shard topology.Shard, r Replica, id uint64) *Snapshot {
	return &Snapshot{Replica: r, ID: id, shard: NewShard(shard, nil)}
}

// Close lets go of it, even once ctx has ended.
func (sn *Snapshot) Close(ctx context.Context) {
	_, _ = sn.shard.ask(context.WithoutCancel(ctx), sn.Replica, stream.Request{Op: stream.Close, Snapshot: sn.ID}, readTimeout)
}

// Best returns the node that a snapshot would now be opened on, if any.
func (s *Shard) Best(ctx context.Context) Node {
	if all := s.ranked(ctx); len(all) > 0 {
		return all[0].Node
	}
	return Node{}
}

// Open takes a snapshot, which the caller then reads.
func (s *Shard) Open(ctx context.Context) (*Snapshot, error) {
	if _, err := s.Describe(ctx); err != nil { // which finds out whether the best one leads
		return nil, err
	}
	r, response, err := s.askAny(ctx, stream.Request{Op: stream.Open})
	if err != nil {
		return nil, err
	}
	return &Snapshot{response.Cursor, response.Date, r, response.Snapshot, s}, nil
}

// Each visits the chunks, with the share of the snapshot that each ends at, and closes it.
// One is fetched while the last is visited.
func (sn *Snapshot) Each(ctx context.Context, visit func(chunk []byte, share float64) error) error {
	defer sn.Close(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *stream.Response, 2)
	var failure error
	go func() {
		defer close(chunks)
		failure = sn.fetch(ctx, chunks)
	}()
	var err error
	for chunk := range chunks {
		if err == nil {
			err = visit(chunk.Effects, float64(chunk.Share)/stream.WholeShare)
		}
		if err != nil {
			cancel()
		}
	}
	return cmp.Or(err, failure)
}

func (sn *Snapshot) fetch(ctx context.Context, chunks chan<- *stream.Response) error {
	pace := sn.Replica.Pace
	request := stream.Request{Op: stream.Chunk, Snapshot: sn.ID, MaxBytes: min(chunkBytes, pace.Burst())}
	for {
		chunk, err := sn.shard.ask(ctx, sn.Replica, request, chunkTimeout)
		if err != nil {
			return fmt.Errorf("copying shard %d from %w", sn.shard.Number, err)
		}
		if chunks <- chunk; len(chunk.Place) == 0 {
			return nil
		}
		if err := pace.WaitN(ctx, min(len(chunk.Effects), pace.Burst())); err != nil {
			return err
		}
		request.Place = chunk.Place
	}
}
