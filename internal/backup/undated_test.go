package backup

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

type mockCreation struct{ *shardCreation }

func (mockCreation) origin(context.Context, int) archive.Origin { return mockHost{}.Origin() }

// A run has two shards. One's writes have no dates for ten seconds, in which its replicas' dates fall behind. The other is idle, and slow to follow.
func TestARunAmidWritesWithoutADateEndsAtAMomentThatItHas(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		ctx, began := t.Context(), stream.DateOf(time.Now())
		a := must(archive.Create(ctx, bucket.Folder(t.TempDir()), nil, mockHost{}.Origin()))
		c := &creation{Options: Options{Every: time.Hour}, began: began, stop: func() {}, meter: progress.New(io.Discard, "", progress.Bytes, 0)}
		defer c.meter.Stop()
		c.shards, s.kept[2] = []*shardCreation{{creation: c}, {creation: c}}, time.Hour
		agent := NewAgent(Schedule{Every: time.Hour, BytesPerSecond: 1 << 20}, topology.Node{ID: 2}, mockHost{s, 2}, slog.New(slog.DiscardHandler))
		f := agent.newStandby(0).newFollower(a)
		defer f.endChecks()
		must(0, f.resume(ctx))
		f.observer, f.passing = mockCreation{c.shards[0]}, true
		idle, lastUndated := &archive.Generation{From: began}, began
		for c.reached == 0 && time.Since(began.Time()) < time.Minute {
			now := stream.DateOf(time.Now())
			s.change(func() {
				if s.doubtedAt = 0; now-began > stream.Date(time.Second) && now-began < stream.Date(11*time.Second) {
					s.doubtedAt, lastUndated = began+(now-began)/2, stream.DateOf(now.Time().Truncate(time.Second))
				}
			})
			must(f.step(ctx))
			if idle.End.Date = max(idle.End.Date, c.shards[1].goal()); c.reached == 0 {
				c.shards[1].stored(idle, began)
			}
			pass(eagerInterval)
		}
		if g := must(a.Catalog(ctx)).Shards[0][0]; !g.Covers(c.reached) || c.reached < lastUndated-stream.Date(time.Second) {
			t.Errorf("the run ends at %v, and has writes without a date up to %v (it can be read: %t)",
				time.Duration(c.reached-began), time.Duration(lastUndated-began), g.Covers(c.reached))
		}
	})
}
