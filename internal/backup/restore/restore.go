// Package restore writes a moment of a backup into a running cluster: all of it into a new
// cluster, or chosen users into one that is in use.
//
// Both are ordinary writes, by HS.LOAD. So the cluster may have any shape, keeps its
// promises meanwhile, and takes nothing of the old one's identity.
package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/backup/task"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// Options describe a restore.
type Options struct {
	At stream.Date // as for archive.At
	// Partitions and Pattern choose users, and their keys. With neither, the restore is whole.
	Partitions [][]byte
	Pattern    []byte
	// Replace deletes the chosen keys that a user has. Without it, such a user is left alone.
	Replace bool
	// OtherCluster allows chosen users to be added from a backup of another cluster.
	OtherCluster bool
	// Shards are the backup's that this run of a whole restore is to do. The default is all.
	Shards []topology.Shard
	// OthersStopped lets a whole restore finish although other runs of it never said that they had ended.
	OthersStopped bool
	// SkipVerify spares the reading of the backup before the first write.
	SkipVerify bool
	// BreakSends allows a send to be parted from the write that made it, by shards' ends or by a choice of users.
	BreakSends bool
	// OnNodes, unless nil, is the archive's place. The nodes then read and write a whole restore's shards.
	OnNodes  *task.Place
	Parallel int
	Scratch  string
	Log      io.Writer
}

func (o *Options) whole() bool { return len(o.Partitions) == 0 && o.Pattern == nil }

// A Result says what a restore has done.
type Result struct {
	At stream.Date
	// Foreign says that the backup is of another cluster.
	Foreign     bool
	Users, Keys int64
	// Lost keys were left out, as a patch did not fit their values.
	Lost int64
	// Erased users were left out, and so were those who Exist, of whom Example is one.
	Erased, Exist int64
	Example       []byte
	// WithSends counts the users, such as SendsExample, who were left alone as they have made or received sends since the moment.
	WithSends    int64
	SendsExample []byte
	// OtherErasure counts the users, such as OtherErasureExample, who were left alone as this cluster has erased them, and the backup is another's.
	OtherErasure        int64
	OtherErasureExample []byte
	// Unfinished counts the shards that other runs of a whole restore have yet to do.
	Unfinished int
	// Homeless users had their homes in a region that the backup does not name.
	Homeless int64
	// Partial users, such as PartialExample, were themselves being restored at the moment.
	Partial        int64
	PartialExample []byte
	// HadNote says that the moment has keys in the partition of NoteKey, which were left out.
	HadNote bool
}

// add takes in what a whole restore counts.
func (r *Result) add(other *Result) {
	r.Users, r.Keys, r.Lost, r.Erased, r.Homeless = r.Users+other.Users, r.Keys+other.Keys, r.Lost+other.Lost, r.Erased+other.Erased, r.Homeless+other.Homeless
	if r.HadNote = r.HadNote || other.HadNote; other.Partial > 0 {
		r.Partial, r.PartialExample = r.Partial+other.Partial, other.PartialExample
	}
}

func (r *Result) notePartial(p *archive.Partition) {
	if p.Fenced() {
		r.Partial, r.PartialExample = r.Partial+1, p.Name
	}
}

// Neither the dates of two clusters nor their records of sends can be compared. So another cluster's backup only adds users.
var (
	errOnlyAdds = errors.New("another cluster's backup only adds users, so leave out --replace: delete the chosen keys first if they are to be replaced; " +
		"a user whom a killed run has left half written needs only the same command again")
	errForeignSends = errors.New("this cluster cannot know what another's users have sent or received since that moment; " +
		"if no send touches the chosen keys, or you will settle those yourself, add --break-sends")
)

// A job is one run of a restore.
type job struct {
	Options
	moment  *archive.Moment
	cluster *pull.Cluster
	foreign bool // the backup is of another cluster
	raised  bool // it has ordered the cluster's fence up
	lease   *lease
	near    *load.Server
	homes   map[string]*load.Server // by region
	workers *workers                // nil unless it is OnNodes
	// release ends the moment's hold, which is left for the next run of a restore that is resumable.
	release   func()
	resumable bool
	// abandoned says that a write may still be on its way, though it has been sent again.
	abandoned atomic.Bool
	// nowMillis is the cluster's date as the job began.
	nowMillis int64
	// sends, unless nil, has each chosen user's DigestOfSends in the cluster.
	sends map[string]uint64

	mu     sync.Mutex
	result Result
}

// Run restores from an archive into the cluster that some options dial.
func Run(ctx context.Context, a *archive.Archive, target redis.Options, o Options) (Result, error) {
	cluster, err := pull.Dial(ctx, target, captureRate)
	if err != nil {
		return Result{}, fmt.Errorf("%s: %w", target.Addr, err)
	}
	defer cluster.Close()
	j := &job{Options: o, cluster: cluster, homes: map[string]*load.Server{}, nowMillis: cluster.Began.Time().UnixMilli()}
	if o.OnNodes != nil { // its own requests are small, and a paused node must not cost it its lease
		j.near, err = load.DialWithin(ctx, target, leaseTime/2)
	} else {
		j.near, err = load.Dial(ctx, target)
	}
	if err != nil {
		return Result{}, err
	}
	defer j.close()
	j.near.OnAbandoned(j.noteAbandoned)
	j.foreign = !a.Same(&cluster.Origin)
	j.result.Foreign = j.foreign
	switch whole := o.whole(); {
	case whole && o.Replace:
		err = errors.New("--replace needs --partition or --match: a whole restore only fills a new cluster")
	case whole && o.OnNodes != nil:
		if err = j.useNodes(); err == nil {
			err = j.restoreWhole(ctx, a)
		}
	case whole:
		j.dialHomes(ctx, cluster, target)
		err = j.restoreWhole(ctx, a)
	case o.OnNodes != nil:
		err = errors.New("--on-nodes is only for a whole restore")
	case len(o.Shards) > 0:
		err = errors.New("--shards is only for a whole restore")
	case j.foreign && !o.OtherCluster:
		err = fmt.Errorf("the backup is of another cluster (%.64q, founding %.64q); if you mean that, add --other-cluster", a.Cluster, a.Founding)
	case j.foreign && o.Replace:
		err = errOnlyAdds
	case j.foreign && !o.BreakSends:
		err = errForeignSends
	default:
		j.dialHomes(ctx, cluster, target)
		for _, home := range j.homes {
			home.FallBackOn(j.near)
		}
		err = j.restoreChosen(ctx, a)
	}
	if j.release != nil && (!j.resumable || err == nil && j.result.Unfinished == 0) {
		j.release()
	}
	return j.result, err
}

// dialHomes connects to each region that answers, so that a user's writes need not be forwarded.
func (j *job) dialHomes(ctx context.Context, cluster *pull.Cluster, options redis.Options) {
	var dialling sync.WaitGroup
	defer dialling.Wait()
	for _, region := range cluster.AllRegions() {
		dialling.Go(func() {
			options := options
			if options.Addr = cluster.Reach(ctx, region); options.Addr == "" {
				return
			}
			if server, err := load.Dial(ctx, options); err == nil {
				j.mu.Lock()
				defer j.mu.Unlock()
				server.OnAbandoned(j.noteAbandoned)
				j.homes[region] = server
			}
		})
	}
}

func (j *job) close() {
	_ = j.near.Close()
	for _, server := range j.homes {
		_ = server.Close()
	}
}

func (j *job) count(change func(*Result)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.result)
}

func (j *job) open(ctx context.Context, a *archive.Archive) (err error) {
	held, release := j.result.At, j.release
	if j.moment, err = a.At(ctx, j.At, j.Partitions); err != nil {
		return err
	}
	j.moment.InParts = j.whole()
	if j.moment.Date != held {
		if j.release = j.moment.Hold(ctx, j.Log); release != nil {
			release()
		}
	}
	if j.moment.Scratch, j.result.At = j.Scratch, j.moment.Date; j.BreakSends {
		return nil
	}
	return j.moment.CheckSends(ctx)
}

// pass does some work for each shard, a few at once, and shows how much of the backup has been read.
func (j *job) pass(ctx context.Context, label string, shards []topology.Shard, work func(context.Context, topology.Shard) error) error {
	var total int64
	if len(j.Partitions) == 0 {
		var err error
		if total, err = j.moment.Bytes(ctx, shards); err != nil {
			return err
		}
	}
	meter := progress.New(j.Log, label, progress.Bytes, total)
	defer meter.Stop()
	j.moment.Advanced = meter.Add
	err := j.inParallel(ctx, shards, work)
	if err == nil {
		meter.Done()
	}
	return err
}

func (j *job) inParallel(ctx context.Context, shards []topology.Shard, work func(context.Context, topology.Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(j.Parallel, 1))
	for _, shard := range shards {
		group.Go(func() error { return work(ctx, shard) })
	}
	return group.Wait()
}

// verify reads what is to be restored, so that a damaged backup changes nothing.
func (j *job) verify(ctx context.Context, shards []topology.Shard, visit func(*archive.Partition)) error {
	err := j.pass(ctx, "verifying", shards, func(ctx context.Context, shard topology.Shard) error {
		return j.onNodesOr(ctx, shard, j.moment.Reading(shard), nil, nil, func() error {
			return j.moment.Each(ctx, shard, func(p *archive.Partition) error {
				visit(p)
				return nil
			})
		})
	})
	if err != nil {
		return fmt.Errorf("%w; nothing was restored", err)
	}
	return nil
}
