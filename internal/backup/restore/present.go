package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup"
	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/event"
	outcomes "github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file reads what a running cluster stores beside its keys.

const captureRate = 128 << 20

// eachPresent visits some partitions as they are now, or else all, with one visitor after another.
func eachPresent(ctx context.Context, cluster *pull.Cluster, names [][]byte, scratch string, log io.Writer, visitors ...func(*archive.Partition) error) error {
	present, remove, err := backup.Capture(ctx, cluster, names, scratch, log)
	if err != nil {
		return err
	}
	for _, visit := range visitors {
		for _, shard := range present.ShardsRead() {
			if err := present.Each(ctx, shard, visit); err != nil {
				return errors.Join(err, remove())
			}
		}
	}
	return remove()
}

// onceIDPrefix begins those of a restore's own writes.
const onceIDPrefix = "restore "

var errEmptied = errors.New("the cluster has been in use, and its sends or ONCE ids would make restored and repeated ones pass for having run; " +
	"begin with a new cluster, or restore its users with --match '*'")

var errUnexamined = errors.New("the cluster has been in use, and some shard has no node that can be reached directly, to compare its sends and ONCE ids with the backup's; " +
	"run the command where it reaches the nodes, or begin with a new cluster")

// refuseEmptied looks into a cluster that may have had the backup's users: the backup's own, or one that a restore has been to.
func (j *job) refuseEmptied(ctx context.Context, a *archive.Archive) error {
	f, err := j.readFence(ctx)
	own := a.Cluster == j.cluster.Cluster
	if err != nil || f.is(event.Raised) || !own && !f.is(event.Lifted) {
		return err
	} else if note, err := j.readNoteOrRefuse(ctx); err != nil || written(note) {
		return err
	}
	if j.cluster.ReachesAllShards(ctx) {
		err = j.refuseLeftovers(ctx, a)
	} else if !j.foreign {
		err = errUnexamined
	} else {
		err = j.refuseKnownSenders(ctx, a)
	}
	if note, _ := j.readNote(ctx); written(note) { // by another machine, just now
		return nil
	}
	return err
}

// refuseLeftovers fails if the cluster remembers a send or an id that the moment does not.
func (j *job) refuseLeftovers(ctx context.Context, a *archive.Archive) error {
	left := map[uint64]bool{}
	err := eachPresent(ctx, j.cluster, nil, j.Scratch, io.Discard, func(p *archive.Partition) error {
		j.eachRemembered(p, func(hash uint64) { left[hash] = true })
		return nil
	})
	if err != nil || len(left) == 0 {
		return err
	} else if err := j.open(ctx, a); err != nil {
		return err
	}
	err = j.verify(ctx, a.AllShards(), func(p *archive.Partition) {
		j.eachRemembered(p, func(hash uint64) { j.count(func(*Result) { delete(left, hash) }) })
	})
	if err == nil && len(left) > 0 {
		return errEmptied
	}
	return err
}

// refuseKnownSenders needs only a gateway. It tells a cluster that was founded again from one that has had the backup's users, as restored folders have.
func (j *job) refuseKnownSenders(ctx context.Context, a *archive.Archive) error {
	if err := j.open(ctx, a); err != nil {
		return err
	}
	err := j.pass(ctx, "verifying", a.AllShards(), func(ctx context.Context, shard topology.Shard) error {
		s := j.newSender(ctx)
		err := j.moment.Each(ctx, shard, func(p *archive.Partition) error {
			if command.DigestOfSends(p.Effects) == 0 {
				return nil
			}
			u := &user{name: p.Name, Load: command.Load{ErasedAt: math.MaxInt64}}
			return s.send(j.near, u.name, u.step(0, command.LoadCounter, nil), (*redis.Cmd).Err)
		})
		return cmp.Or(err, s.flush())
	})
	if redis.HasErrorPrefix(err, command.LoadSendsCode) {
		return errUnexamined
	}
	return err
}

// eachRemembered visits hashes of a user's sends and of their clients' ids. It passes over the ids of one who has been erased, as that may have had one.
func (j *job) eachRemembered(p *archive.Partition, visit func(hash uint64)) {
	if digest := command.DigestOfSends(p.Effects); digest != 0 {
		visit(digest)
	}
	u := j.userOf(p)
	for _, w := range u.Writes {
		if u.ErasedAt == 0 && isOnceID(w) && !bytes.Contains(w.Key, []byte(onceIDPrefix)) {
			visit(command.KeyHash(w.Key))
		}
	}
}

func isOnceID(w store.Write) bool { return w.Space == store.Outcomes && !outcomes.IsMarker(w.Key) }
