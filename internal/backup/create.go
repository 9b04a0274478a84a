package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// The defaults of a backup.
const (
	DefaultEvery = "24h"
	DefaultKeep  = "35d"
	DefaultRate  = "128MiB"
)

// Parallel returns how many shards a command should work on at once, on a machine with so much memory.
// Each keeps about a core busy, or waits for its node or the bucket meanwhile.
func Parallel(memoryBytes int64) int {
	const fewest, shardBytes = 4, 130 << 20
	return max(fewest, min(2*runtime.GOMAXPROCS(0), int(memoryBytes/4/shardBytes)))
}

const (
	// resumeTime is how long the cluster keeps its log for a command that has died.
	resumeTime = time.Hour
	// patience is how long a shard may fail before a single backup is given up.
	patience   = time.Minute
	retryDelay = 500 * time.Millisecond
	// maxSkew is the most that two nodes' dates differ by. A write from before a run may be dated that much after its start.
	maxSkew = stream.Date(2 * time.Second)
)

// Options describe a run of Create.
type Options struct {
	// Reader names the run's holds. A run that resumes another has the same.
	Reader string
	// Shards are those to back up. The default is all.
	Shards []topology.Shard
	// Wanted, unless nil, picks the partitions that copies have. Such an archive is good for those alone.
	Wanted func(name []byte) bool
	// Every is the age at which a shard is copied again, and Parallel the number of copies at once.
	Every    time.Duration
	Parallel int
	// OnNodes, unless nil, is the archive's place. The nodes then store the copies there, each one at a time.
	OnNodes *task.Place
	// Follow keeps the archive up to date until ctx ends, and prunes it to Keep unless that is zero.
	Follow bool
	Keep   time.Duration
	// Log is told of progress and of trouble.
	Log io.Writer
	// capturing says that the archive is a temporary one, which no later run goes on with.
	capturing bool
}

// Create brings an archive up to date with a cluster. It returns a date, later than the cluster's
// Began, that every shard can be read as of. It goes on from what an earlier run has stored.
func Create(ctx context.Context, cluster *pull.Cluster, a *archive.Archive, o Options) (stream.Date, error) {
	if len(o.Shards) == 0 {
		o.Shards = cluster.AllShards()
	}
	var tasks *task.Client
	if o.OnNodes != nil {
		var err error
		if tasks, err = task.NewClient(cluster, *o.OnNodes); err != nil {
			return 0, err
		}
	}
	label, holdTime := "backing up", resumeTime
	if o.capturing {
		label, holdTime = "Reading", patience
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	c := &creation{Options: o, cluster: cluster, began: cluster.Began, stop: stop, pruner: newPruner(o.Every, o.Keep), meter: progress.New(o.Log, label, progress.Bytes, 0)}
	defer c.meter.Stop()
	group, running := errgroup.WithContext(running)
	turns, nodesTurns, journal := make(chan struct{}, max(o.Parallel, 1)), map[pull.Node]chan struct{}{}, newJournal()
	for _, shard := range o.Shards {
		c.shards = append(c.shards, &shardCreation{creation: c, number: shard})
	}
	for _, s := range c.shards {
		if i := slices.Index(o.Shards, cluster.Topology().ParentOf(s.number)); i >= 0 && c.shards[i] != s {
			s.parent = c.shards[i]
		}
	}
	for _, s := range c.shards {
		f := &follower{
			archive: a, journal: journal, source: cluster.Shard(s.number), every: o.Every, wanted: o.Wanted, turns: turns, tasks: tasks, observer: s,
			hold: stream.Hold{Reader: o.Reader, For: holdTime}, passing: !o.Follow,
		}
		if tasks != nil {
			node := f.source.Best(ctx)
			if nodesTurns[node] == nil {
				nodesTurns[node] = make(chan struct{}, 1)
			}
			f.turns = nodesTurns[node]
		}
		f.calendar.observe(c.began)
		group.Go(func() error { return s.supervise(running, f) })
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	if c.reached == 0 {
		return 0, ctx.Err()
	}
	return c.reached, nil
}

// A creation is what the followers of one run share.
type creation struct {
	Options
	cluster *pull.Cluster
	began   stream.Date
	pruner  *pruner
	stop    func()
	meter   *progress.Meter

	mu      sync.Mutex
	shards  []*shardCreation
	target  stream.Date // once every shard has a copy
	reached stream.Date
}

// A shardCreation observes one follower.
type shardCreation struct {
	*creation
	number   topology.Shard
	parent   *shardCreation // if it was split from one that the run has
	span     archive.Span   // of its generation
	storedAt time.Time
	reported archive.Generation // that generation, as it was then
	// Of its copy, so many bytes have been read, which were some share of it.
	bytes int64
	share float64
}

func (s *shardCreation) supervise(ctx context.Context, f *follower) error {
	if s.Follow && s.Keep > 0 {
		var pruning sync.WaitGroup
		defer pruning.Wait()
		pruning.Go(func() { s.pruner.run(ctx, f.archive, s.number, s.report) })
	}
	var failingSince, reportedAt time.Time
	for {
		err := f.run(ctx)
		s.mu.Lock()
		reached, storedAt, needed := s.reached != 0, s.storedAt, s.needed()
		s.bytes, s.share = 0, 0
		s.mu.Unlock()
		if ctx.Err() != nil {
			return s.end(context.WithoutCancel(ctx), f, reached)
		} else if errors.Is(err, pull.ErrSplit) {
			return err
		}
		if !needed { // it may have no data yet
			failingSince = time.Time{}
			sleep(ctx, retryDelay)
			continue
		} else if failingSince.IsZero() || storedAt.After(failingSince) {
			failingSince = time.Now()
		}
		if !s.Follow && time.Since(failingSince) > patience {
			return fmt.Errorf("%w; the same command goes on from here", err)
		}
		if time.Since(reportedAt) > patience/4 {
			reportedAt = time.Now()
			s.report(fmt.Errorf("%w; trying again", err))
		}
		sleep(ctx, retryDelay)
	}
}

// needed reports whether a moment may take any users from the shard. A new one has none before its parent has closed their slots.
func (s *shardCreation) needed() bool {
	return s.parent == nil || s.reported.End.Moves.Names(s.number) || s.parent.reported.End.Moves.Names(s.number)
}

// end leaves a receipt for the date that the run reports. Unless the run has done its job, the log is kept for the next.
func (s *shardCreation) end(ctx context.Context, f *follower, reached bool) (err error) {
	if reached && s.reported.Finished {
		if err = s.reported.Settle(ctx); err == nil {
			err = s.reported.StoreReceipt(ctx)
		}
	}
	if f.hold.Complete = 0; reached && !s.Follow || s.capturing {
		f.hold = stream.Hold{Reader: f.hold.Reader}
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTime)
	defer cancel()
	if !f.keptAt.IsZero() || reached {
		_ = f.source.Keep(ctx, f.hold) // or else it lapses
	}
	return err
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func (s *shardCreation) report(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = fmt.Fprintln(s.Log, err)
}

func (s *shardCreation) goal() stream.Date {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.target
}

// copied takes the shards that have yet to begin to be as large as the others.
func (s *shardCreation) copied(bytes int, share float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reached != 0 {
		return
	}
	s.meter.Add(int64(bytes))
	s.bytes, s.share = s.bytes+int64(bytes), share
	var read, shares, copies float64
	for _, other := range s.shards {
		if read, shares = read+float64(other.bytes), shares+other.share; other.share > 0 || other.span.From == 0 {
			copies++
		}
	}
	s.meter.SetTotal(int64(read * copies / max(shares, 1e-6)))
}

func (s *shardCreation) stored(g *archive.Generation, from stream.Date) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reported = *g
	span := archive.Span{From: from, To: g.End.Date}
	if s.reached == 0 && time.Duration(s.began-g.From) >= s.Every {
		span = archive.Span{} // it is about to be copied again
	}
	if span == s.span {
		return
	}
	s.span, s.storedAt = span, time.Now()
	common := archive.Span{From: s.began + maxSkew, To: archive.Forever}
	for _, other := range s.shards {
		if !other.needed() {
			continue
		} else if other.span.From == 0 {
			return
		}
		common = archive.Span{From: max(common.From, other.span.From), To: min(common.To, other.span.To)}
	}
	if s.target = common.From; common.To < common.From {
		return
	}
	first := s.reached == 0
	if s.reached = common.To; first {
		s.meter.Done()
	}
	if !s.Follow {
		s.stop()
	} else if first {
		_, _ = fmt.Fprintf(s.Log, "The backup is complete up to %s, and follows the changes.\n", archive.FormatDate(s.reached))
	}
}

func (s *shardCreation) origin(ctx context.Context, regions int) archive.Origin {
	return s.cluster.Describe(ctx, regions)
}

func (s *shardCreation) gap(_ context.Context, cause error) error {
	s.damaged(cause)
	return nil
}

func (s *shardCreation) damaged(cause error) {
	s.mu.Lock()
	s.span = archive.Span{}
	s.mu.Unlock()
	s.report(fmt.Errorf("%w, so it is copied again", cause))
}

func (s *shardCreation) copyFailed(error) {}

func (s *shardCreation) renewing(context.Context) error { return nil }
