package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// An HS.FEED DROP of v0.7.0 stops the lanes' logging before it removes the streams. If it fails between the two, readers
// miss writes and get no error. So the relay on duty in the master catalog's shard removes the streams of retired feeds.

const retiredInterval = 2 * time.Second

type retirements struct {
	calls int
	dueAt time.Duration
	// settled is the version of the shard's catalog as of the last look that found nothing to do.
	settled uint64
	// removed are the retired feeds that have no stream left.
	removed map[event.FeedID]bool
}

// tickRetired keeps looking while the shard has feeds, as the order may have stopped only other shards.
func (r *Relay) tickRetired(now time.Duration) {
	t, master, version := &r.retirements, []byte(event.MasterPartition), r.feeds().Version
	if t.calls > 0 || now < t.dueAt || !r.hasFeeds() && t.settled == version || r.shard != r.cluster.ShardOf(partition.StoredSlot(master)) {
		return
	}
	t.calls, t.dueAt = 1, now+retiredInterval
	r.call(newCall(call.StrongRead, master, command.RelayProgram(event.ReadCatalog, nil)), func(reply resp.Value, err error) {
		var g event.Catalog
		if t.calls--; err != nil || event.Decode(reply.Bytes, &g) != nil {
			return
		}
		for i := range g.Feeds {
			if f := &g.Feeds[i]; f.Retired && !t.removed[f.ID] {
				r.removeStreams(t, f)
				return
			}
		}
		t.settled = version
	})
}

func (r *Relay) removeStreams(t *retirements, f *event.Feed) {
	left := f.Streams
	if t.calls += left; t.removed == nil {
		t.removed = map[event.FeedID]bool{}
	}
	for number := range f.Streams {
		r.call(streamCall(call.Write, event.Remove, f, number, nil), func(_ resp.Value, err error) {
			if t.calls--; err != nil {
				return
			} else if left--; left == 0 {
				t.removed[f.ID] = true
			}
		})
	}
}
