package backup

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

// A billedBucket counts requests.
type billedBucket struct {
	buckettest.Memory
	puts, lists, gets atomic.Int64
}

func (b *billedBucket) Put(ctx context.Context, name string, data []byte) error {
	b.puts.Add(1)
	return b.Memory.Put(ctx, name, data)
}

func (b *billedBucket) List(ctx context.Context, folder, after string) ([]bucket.Object, error) {
	found, err := b.Memory.List(ctx, folder, after)
	b.lists.Add(1 + int64(len(found))/1000)
	return found, err
}

func (b *billedBucket) Get(ctx context.Context, name string) ([]byte, error) {
	b.gets.Add(1)
	return b.Memory.Get(ctx, name)
}

func (b *billedBucket) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	b.gets.Add(1)
	return b.Memory.GetRange(ctx, name, offset, bytes)
}

// A ringHost is one of four regions' nodes, which have the shards as at a founding. Each has twelve replicas, as in the sizing page.
type ringHost struct {
	id     topology.NodeID
	shards []*mockShard
}

const ringNodes, ringShards = 12, 48

func (ringHost) Origin() archive.Origin {
	o := mockHost{}.Origin()
	o.Regions, o.Shards = []string{"a", "b", "c", "d"}, ringShards
	return o
}

func (ringHost) Holders(shard topology.Shard, r topology.Region) (holders []topology.NodeID) {
	for i := range topology.CellSize {
		holders = append(holders, topology.NodeID(1+int(r)*ringNodes+(int(shard)+i)%ringNodes))
	}
	return holders
}

func (h ringHost) region() topology.Region { return topology.Region((h.id - 1) / ringNodes) }

func (h ringHost) Shards() (held []topology.Shard) {
	for shard := range topology.Shard(ringShards) {
		if slices.Contains(h.Holders(shard, h.region()), h.id) {
			held = append(held, shard)
		}
	}
	return held
}

func (h ringHost) Ask(ctx context.Context, r *stream.Request) (*stream.Response, error) {
	response, err := mockHost{h.shards[r.Shard], h.id}.Ask(ctx, r)
	if err == nil {
		response.Leads = h.Holders(r.Shard, h.region())[0] == h.id
	}
	return response, err
}

func TestLogsAreGatheredOnFewNodesAndCopiesSpreadOverMany(t *testing.T) {
	slow.SkipIfShort(t)
	const every, span = 40 * time.Minute, 20 * time.Minute
	for _, idle := range []bool{false, true} {
		if idle && testing.Short() {
			break
		}
		withMockShard(t, func(t *testing.T, _ *mockShard) {
			var shards []*mockShard
			for range ringShards {
				s := newMockShard()
				for id := range topology.NodeID(4 * ringNodes) {
					s.kept[id+1] = time.Hour
				}
				s.idle, s.chunkTime, shards = idle, time.Minute, append(shards, s)
			}
			b := new(billedBucket)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			for id := range topology.NodeID(4 * ringNodes) {
				host := ringHost{id + 1, shards}
				schedule := Schedule{To: b, Every: every, Keep: time.Hour, BytesPerSecond: 1 << 20}
				a := NewAgent(schedule, topology.Node{ID: host.id, Region: host.region()}, host, slog.New(slog.DiscardHandler))
				running.Go(func() { a.Run(t.Context()) })
			}
			expectCopies := func() {
				copies, total := map[topology.NodeID]int{}, 0
				for _, s := range shards {
					s.change(func() {
						for id, n := range s.snapshots {
							copies[id], total = copies[id]+n, total+n
						}
						clear(s.snapshots)
					})
				}
				if most := slices.Max(slices.Collect(maps.Values(copies))); total != ringShards || most > 4 || len(copies) < 2*ringNodes {
					t.Errorf("%d nodes have made %d copies, and one of them %d", len(copies), total, most)
				}
				if age := ageOf(t, b); age > 3*time.Second {
					t.Errorf("the backup is %v old", age)
				}
			}
			pass(15 * time.Minute)
			expectCopies()

			puts, lists, gets := b.puts.Load(), b.lists.Load(), b.gets.Load()
			pass(span)
			rate := func(now *atomic.Int64, before int64) float64 {
				return float64(now.Load()-before) / span.Seconds() / ringShards
			}
			put, list, get := rate(&b.puts, puts), rate(&b.lists, lists), rate(&b.gets, gets)
			// Amazon charges $5 for a million writes or listings, and $0.40 for as many reads.
			dollars := (5*(put+list) + 0.4*get) / 1e6 * 1024 * 30 * 86400
			t.Logf("idle: %t; a shard's requests a second: %.3f PUT, %.3f LIST, %.3f GET; a month for 1,024: $%.0f", idle, put, list, get, dollars)
			if dollars > 2500 {
				t.Errorf("1,024 shards would cost $%.0f a month", dollars)
			}

			pass(15 * time.Minute)
			expectCopies()
			if spans := must(must(archive.Open(t.Context(), b, nil)).Catalog(t.Context())).Spans(); len(spans) != 1 {
				t.Errorf("the backup has the spans %v", spans)
			}
		})
	}
}
