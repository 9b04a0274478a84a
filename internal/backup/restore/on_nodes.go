package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/restores"
)

// A whole restore may have the nodes read and write the shards. The command keeps the fence, the note and the lease, and
// each poll passes the lease's deadline on. So to other runs, a node is just one more of the command's connections.

const (
	// ShardTask is the kind of that task.
	ShardTask = "restore"
	// TasksOnANode keep one busy, as it also stores what others write.
	TasksOnANode = 2
	// mostFailures of a shard's task in a row end the restore.
	mostFailures = 4
	// shunTime is how long a node is given no task after one has failed there, if others will do.
	shunTime = 30 * time.Second
	// A user's large collections take about six times their size in memory. A node takes on those of a heldShare
	// of its own, or of leastHeldBytes. The command does any other shards itself, so many at a time.
	heldShare, leastHeldBytes, shardsOnTheCommand = 16, 16 << 20, 4
)

type shardInput struct {
	archive.Excerpt
	// Filling is nil if the shard is only to be read.
	Filling   *filling
	NowMillis int64
}

type shardProgress struct {
	ReadBytes int64
	// So many of the shard's partitions are written, which have come to a result since the task began.
	Done   int
	Result Result
	// Abandoned is the job's, once the task has succeeded.
	Abandoned bool
	// TooLarge says that the task has failed with archive.ErrTooLarge.
	TooLarge bool
}

// ShardRestorer returns that task, for a node that can sort in some folder, and has some memory setting.
func ShardRestorer(scratch string, memoryBytes int64) task.Func {
	return func(ctx context.Context, t *task.Task) (err error) {
		var in shardInput
		if err := json.Unmarshal(t.Input, &in); err != nil {
			return err
		} else if err := os.MkdirAll(scratch, 0o700); err != nil {
			return err
		}
		moment, err := t.Archive.Excerpted(ctx, in.Excerpt)
		if err != nil {
			return err
		}
		var mu sync.Mutex
		var progress shardProgress
		report := func(change func(*shardProgress)) {
			mu.Lock()
			defer mu.Unlock()
			change(&progress)
			t.Report(progress)
		}
		defer func() { report(func(p *shardProgress) { p.TooLarge = errors.Is(err, archive.ErrTooLarge) }) }()
		moment.Scratch, moment.InParts, moment.MostHeldBytes = scratch, true, int(max(memoryBytes/heldShare, leastHeldBytes))
		moment.Advanced = func(bytes int64) { report(func(p *shardProgress) { p.ReadBytes += bytes }) }
		if in.Filling == nil {
			return moment.Each(ctx, in.Shard, func(*archive.Partition) error { return nil })
		}

		j := &job{moment: moment, nowMillis: in.NowMillis, lease: &lease{&t.DeadlineMillis}}
		if j.cluster, err = pull.Dial(ctx, t.Cluster, captureRate); err != nil {
			return err
		}
		defer j.cluster.Close()
		if j.near, err = load.DialAlone(ctx, t.Cluster); err != nil {
			return err
		}
		defer j.close()
		j.near.OnAbandoned(j.noteAbandoned)
		reached := func(done int) error {
			report(func(p *shardProgress) { p.Done, p.Result, p.Abandoned = done, j.result, j.abandoned.Load() })
			return nil
		}
		done, err := j.writeShard(ctx, moment, in.Shard, *in.Filling, reached)
		if err != nil {
			return err
		}
		return reached(done)
	}
}

// workers are the nodes of one region, which is to be the one nearest the bucket.
type workers struct {
	*task.Client
	mu       sync.Mutex
	tasks    map[pull.Node]int
	failedAt map[pull.Node]time.Time

	tooLarge sync.Map      // the shards that a node has turned down
	turns    chan struct{} // of those
}

func (j *job) useNodes() error {
	client, err := task.NewClient(j.cluster, *j.OnNodes)
	j.workers = &workers{Client: client, tasks: map[pull.Node]int{}, failedAt: map[pull.Node]time.Time{}, turns: make(chan struct{}, shardsOnTheCommand)}
	j.Parallel = TasksOnANode * len(j.cluster.Nearest())
	return err
}

// take prefers a node that leads the slots, and so need not pass the writes on.
func (w *workers) take(nodes []pull.Node, leader pull.Node) (_ pull.Node, release func(failed bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	cost := func(n pull.Node) int {
		switch {
		case time.Since(w.failedAt[n]) < shunTime:
			return int(shunTime - time.Since(w.failedAt[n]))
		case n == leader && w.tasks[n] < TasksOnANode:
			return -1
		}
		return w.tasks[n]
	}
	node := slices.MinFunc(nodes, func(a, b pull.Node) int { return cost(a) - cost(b) })
	w.tasks[node]++
	return node, func(failed bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.tasks[node]--; failed {
			w.failedAt[node] = time.Now()
		}
	}
}

// onNodesOr does as onNodes if nodes are in use and have room for the shard. Otherwise the command goes on with it, by calling here.
func (j *job) onNodesOr(ctx context.Context, shard topology.Shard, reading string, f *filling, reached func(done int) error, here func() error) error {
	if j.workers == nil {
		return here()
	}
	if _, known := j.workers.tooLarge.Load(shard); !known {
		if err := j.onNodes(ctx, shard, reading, f, reached); !errors.Is(err, archive.ErrTooLarge) {
			return err
		}
		j.workers.tooLarge.Store(shard, true)
		j.count(func(*Result) {
			_, _ = fmt.Fprintf(j.Log, "Shard %d passes through this command, as on a node %v\n", shard, archive.ErrTooLarge)
		})
	}
	j.workers.turns <- struct{}{}
	defer func() { <-j.workers.turns }()
	return here()
}

// onNodes reads a shard, and writes it too unless f is nil. If a node fails, another goes on from the last that it has reported.
func (j *job) onNodes(ctx context.Context, shard topology.Shard, reading string, f *filling, reached func(done int) error) error {
	call := task.Call[shardProgress]{Kind: ShardTask, Input: shardInput{j.moment.Excerpt(shard, reading), f, j.nowMillis}}
	if f != nil {
		call.DeadlineMillis = j.lease.untilMillis.Load
	}
	var readBytes int64
	for failures := 1; ; failures++ {
		var last shardProgress
		call.Advanced = func(p shardProgress) error {
			if last = p; p.ReadBytes > readBytes {
				j.moment.Advanced(p.ReadBytes - readBytes)
				readBytes = p.ReadBytes
			}
			if f == nil || p.Done <= f.Done {
				return nil
			}
			f.Done, failures = p.Done, 1
			return reached(p.Done)
		}
		node, release := j.workers.take(j.cluster.Nearest(), j.cluster.PlannedLeader(j.moment.Topology().SlotsOf(shard).First))
		err := call.Run(ctx, j.workers.Client, node)
		release(err != nil && !last.TooLarge)
		j.count(func(r *Result) { r.add(&last.Result) })
		if f != nil && (err != nil || last.Abandoned) {
			f.Resumes = true
			j.noteAbandoned()
		}
		if last.TooLarge && !errors.Is(err, errRevoked) {
			return archive.ErrTooLarge
		} else if err == nil || failures == mostFailures || ctx.Err() != nil || errors.Is(err, errRevoked) || redis.HasErrorPrefix(err, restores.LoadLiftedCode) {
			return err
		}
		j.count(func(*Result) {
			_, _ = fmt.Fprintf(j.Log, "Shard %d goes to another node, as it has failed on %v\n", shard, err)
		})
	}
}
