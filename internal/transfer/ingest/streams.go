package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// pollTime is the pause after a shard's stream has had nothing more.
	pollTime = 50 * time.Millisecond
	// stalenessBound is how far behind a SCAN may be.
	stalenessBound = 2 * time.Second
)

// streams hear of every key that changes in a Homestead, from the entries of its shards.
type streams struct {
	source  *load.Server
	cluster *pull.Cluster
	// complete has, for each shard, the date before which every write has been noticed.
	complete []atomic.Int64
	ctx      context.Context
	lose     context.CancelCauseFunc
	reading  sync.WaitGroup
}

func startStreams(ctx context.Context, source *load.Server, notice func(key string)) (*streams, error) {
	const unpaced = 1 << 40 // as it reads no snapshot
	cluster, err := pull.Dial(ctx, source.Options, unpaced)
	if err != nil {
		return nil, fmt.Errorf("following a Homestead needs a user with the admin right: %w", err)
	}
	s := &streams{source: source, cluster: cluster, complete: make([]atomic.Int64, len(cluster.AllShards()))}
	s.ctx, s.lose = context.WithCancelCause(ctx)
	for _, number := range cluster.AllShards() {
		shard := cluster.Shard(number)
		present, err := shard.Open(ctx)
		if err != nil {
			s.stop()
			return nil, err
		}
		ended, end := context.WithCancel(ctx)
		end()
		_ = present.Each(ended, func([]byte, float64) error { return ended.Err() }) // which closes it: only its cursor is wanted
		s.reading.Go(func() { s.lose(s.read(shard, present.Cursor, notice)) })
	}
	return s, nil
}

func (s *streams) stop() {
	s.lose(nil)
	s.reading.Wait()
	s.cluster.Close()
}

func (s *streams) pause(d time.Duration) error {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
	return context.Cause(s.ctx)
}

func (s *streams) read(shard *pull.Shard, cursor stream.Cursor, notice func(string)) error {
	reader, heldAt := "import "+rand.Text(), time.Time{}
	for {
		if time.Since(heldAt) > time.Second {
			heldAt = time.Now()
			_ = shard.Keep(s.ctx, stream.Hold{Reader: reader, After: cursor.Positions(), For: time.Minute}) // or else there may be a gap
		}
		answer, err := shard.Read(s.ctx, cursor)
		if errors.Is(err, pull.ErrGap) || errors.Is(err, pull.ErrSplit) {
			return err
		} else if err == nil {
			for _, e := range answer.Entries {
				noticeKeys(e.Effects, notice)
			}
			if cursor = answer.Cursor; answer.Date != 0 {
				s.complete[shard.Number].Store(answer.Date.Time().UnixMicro())
			}
		}
		if (err != nil || !answer.More) && s.pause(pollTime) != nil {
			return nil
		}
	}
}

func noticeKeys(effects []byte, notice func(string)) {
	for w := range store.Writes(effects) {
		if key, ok := layout.UserKey(w.Space, w.Key); ok && !partition.Hidden(w.Slot, key) {
			notice(string(key))
		}
	}
}

func (s *streams) catchUp() error {
	now := time.UnixMilli(s.source.Clock().Latest())
	for i, began := 0, time.Now(); i < len(s.complete) && s.ctx.Err() == nil; {
		if s.complete[i].Load() >= now.UnixMicro() {
			i++
		} else if s.pause(pollTime) == nil && time.Since(began) > silenceTime {
			s.lose(fmt.Errorf("shard %d is silent", i))
		}
	}
	return context.Cause(s.ctx)
}
