package backup

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A mockShard has an empty entry for each second, of which each node keeps some.
type mockShard struct {
	mu    sync.Mutex
	began time.Time
	hold  stream.Held
	at    time.Time
	// These are by node.
	kept         map[topology.NodeID]time.Duration
	dead         map[topology.NodeID]bool
	snapshots    map[topology.NodeID]int
	readAt       map[topology.NodeID]time.Time
	outage, full bool
	doubtedAt    stream.Date // unless zero, no date has been known since
	leader       topology.NodeID
	idle         bool          // it has no entries instead
	chunkTime    time.Duration // for which a snapshot's chunk is awaited
}

func newMockShard() *mockShard {
	return &mockShard{
		began: time.Now(), leader: mockLeader, kept: map[topology.NodeID]time.Duration{}, dead: map[topology.NodeID]bool{},
		snapshots: map[topology.NodeID]int{}, readAt: map[topology.NodeID]time.Time{},
	}
}

const mockLeader = 1

type mockHost struct {
	*mockShard
	id topology.NodeID
}

func (mockHost) Origin() archive.Origin {
	return archive.Origin{Cluster: "c", Founding: "f", Regions: []string{"a", "b"}, Shards: 1, Format: wire.Newest}
}

func (mockHost) Shards() []topology.Shard { return []topology.Shard{0} }

func (mockHost) Holders(_ topology.Shard, r topology.Region) []topology.NodeID {
	return [][]topology.NodeID{{1, 2, 3}, {4, 5, 6}}[r]
}

func (h mockHost) Ask(_ context.Context, r *stream.Request) (*stream.Response, error) {
	if r.Op == stream.Chunk {
		time.Sleep(h.chunkTime)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.dead[h.id] {
		return nil, errors.New("dead")
	}
	response, last := &stream.Response{Leads: h.id == h.leader, Date: stream.DateOf(time.Now())}, lane.Position(time.Since(h.began)/time.Second)
	if h.idle {
		last = 0
	}
	switch response.Cursor[0].Position = last; r.Op {
	case stream.Open:
		if h.full {
			return &stream.Response{Failure: stream.Unavailable, Cause: "the disk is full"}, nil
		}
		h.snapshots[h.id]++
	case stream.Chunk:
		response.Effects = store.AppendPut(nil, store.Write{Slot: partition.Slot([]byte("ann")), Space: store.Headers, Key: []byte("ann"), Value: new(partition.Header).Encode()})
	case stream.Keep:
		h.hold, h.at = stream.Held{Hold: r.Hold, Via: h.id}, time.Now()
	case stream.Describe:
		h.hold.Age = time.Since(h.at)
		response.Holds = []stream.Held{h.hold}
	case stream.Read:
		if time.Duration(last-r.Cursor[0].Position)*time.Second > h.kept[h.id] {
			return &stream.Response{Failure: stream.Gap, Cause: "trimmed"}, nil
		}
		for p := r.Cursor[0].Position + 1; p <= last; p++ {
			response.Entries = append(response.Entries, stream.Entry{Point: lane.Point{Position: p}})
		}
		if h.readAt[h.id] = time.Now(); h.doubtedAt != 0 {
			response.Date = h.doubtedAt
			for i := range response.Entries {
				response.Entries[i].Effects = store.AppendPut(nil, store.Write{Space: store.Headers, Key: []byte("k")})
			}
		}
	}
	return response, nil
}

func (s *mockShard) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

type flakyBucket struct {
	bucket.Bucket
	*mockShard
}

func (b flakyBucket) Put(ctx context.Context, name string, data []byte) (err error) {
	if b.change(func() {
		if b.outage {
			err = errors.New("the bucket is away")
		}
	}); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, name, data)
}

// withMockShard runs a test on a fake clock.
func withMockShard(t *testing.T, test func(*testing.T, *mockShard)) {
	// The compressor's channels are made at its first use, which must not be inside the bubble.
	if _, err := archive.Create(t.Context(), bucket.Folder(t.TempDir()), nil, mockHost{}.Origin()); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) { test(t, newMockShard()) })
}

func TestTwoFirstCopiesLeaveNoDateBetweenThem(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		withMockShard(t, func(t *testing.T, s *mockShard) {
			must := func(_ time.Duration, err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			ctx := t.Context()
			a, err := archive.Create(ctx, bucket.Folder(t.TempDir()), nil, mockHost{}.Origin())
			must(0, err)
			var followers []*follower
			for _, id := range []topology.NodeID{2, 3} {
				s.kept[id] = time.Hour
				agent := NewAgent(Schedule{Every: time.Hour, BytesPerSecond: 1 << 20}, topology.Node{ID: id}, mockHost{s, id}, slog.New(slog.DiscardHandler))
				f := agent.newStandby(0).newFollower(a)
				must(0, f.resume(ctx))
				must(f.stepCopy(ctx))
				must(f.advance(ctx, f.next, f.next.From))
				followers = append(followers, f)
				time.Sleep(segmentTime / 4)
			}
			for _, i := range order {
				must(followers[i].stepCopy(ctx))
			}
			if catalog, err := a.Catalog(ctx); err != nil || len(catalog.Shards[0]) != 2 || len(catalog.Spans()) != 1 {
				t.Errorf("copies that were finished in the order %v are %v, with the spans %v (%v)", order, catalog, catalog.Spans(), err)
			}
		})
	}
}

// An upgradingHost's cluster finishes its upgrade just after some kind of request.
type upgradingHost struct {
	mockHost
	after  stream.Op
	format *wire.Format
}

func (h upgradingHost) Origin() archive.Origin {
	origin := h.mockHost.Origin()
	origin.Format = max(stream.Since, h.format.Risen())
	return origin
}

func (h upgradingHost) Ask(ctx context.Context, r *stream.Request) (*stream.Response, error) {
	if r.Op == h.after {
		defer h.format.Raise(wire.Newest)
	}
	return h.mockHost.Ask(ctx, r)
}

func TestACopyAcrossAnUpgradeCountsAsOfTheEarlierFormat(t *testing.T) {
	for _, after := range []stream.Op{stream.Open, stream.Chunk} {
		withMockShard(t, func(t *testing.T, s *mockShard) {
			ctx, host := t.Context(), upgradingHost{mockHost{s, 2}, after, new(wire.Format)}
			s.kept[host.id] = time.Hour
			a := must(archive.Create(ctx, bucket.Folder(t.TempDir()), nil, host.Origin()))
			f := NewAgent(Schedule{Every: time.Second, BytesPerSecond: 1 << 20}, topology.Node{ID: host.id}, host, slog.New(slog.DiscardHandler)).newStandby(0).newFollower(a)
			defer f.endChecks()
			for _, want := range []bool{true, false} {
				for ; f.copying == nil; time.Sleep(segmentTime) {
					must(f.step(ctx))
				}
				<-f.copying.done
				must(0, a.Renew(ctx, host.Origin()))
				for g := f.next; f.current != g; time.Sleep(segmentTime) {
					must(f.step(ctx))
				}
				if got := must(a.At(ctx, f.current.From, nil)).BeganInFormat6(); got != want {
					t.Errorf("with the upgrade after request %d, a copy that began in format 6 (%t) counts as such: %t", after, want, got)
				}
			}
		})
	}
}

func TestAgentsKeepOneFollowerThroughFailures(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		folder := bucket.Folder(t.TempDir())
		schedule := Schedule{To: flakyBucket{folder, s}, Every: 200 * time.Second, Keep: 30 * time.Second, BytesPerSecond: 1 << 20}
		var agents []*Agent
		for id := topology.NodeID(1); id <= 6; id++ {
			s.kept[id] = 10 * time.Second
			agents = append(agents, NewAgent(schedule, topology.Node{ID: id, Region: topology.Region(id / 4)}, mockHost{s, id}, slog.New(slog.DiscardHandler)))
		}
		var running sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		defer running.Wait()
		defer stop()
		for _, a := range agents {
			running.Go(func() { a.Run(ctx) })
		}
		expect := func(when string, after time.Duration, spans, copies int) []archive.Span {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			a, err := archive.Open(ctx, folder, nil)
			if err != nil {
				t.Fatal(err)
			}
			catalog, err := a.Catalog(ctx)
			got, taken, followers := catalog.Spans(), 0, 0
			s.change(func() {
				for n := range maps.Values(s.snapshots) {
					taken += n
				}
				for at := range maps.Values(s.readAt) {
					if time.Since(at) < time.Second {
						followers++
					}
				}
				if s.snapshots[mockLeader] > 0 {
					t.Errorf("%s, the leader has made a copy", when)
				}
			})
			if err = errors.Join(err, catalog.Damage()); err != nil || len(got) != spans || taken != copies || followers != 1 || time.Since(got[spans-1].To.Time()) > 3*time.Second {
				t.Fatalf("%s, at %v, there are %d followers, %d copies and the spans %v (%v)", when, time.Now(), followers, taken, got, err)
			}
			return got
		}
		expect("at the start", 10*time.Second, 1, 1)

		s.change(func() { s.dead[2], s.dead[3] = true, true })
		expect("after the death of a region", 7*time.Second, 1, 1)

		s.change(func() { s.outage, s.kept[6] = true, time.Hour })
		time.Sleep(30 * time.Second)
		if trouble := agents[5].Trouble(); !strings.Contains(trouble, "the bucket is away") {
			t.Errorf("in an outage, a node's trouble is %q", trouble)
		}
		s.change(func() { s.outage = false })
		expect("after an outage that one node's log covers", 30*time.Second, 1, 1)

		s.change(func() { s.outage, s.kept[6] = true, 10*time.Second })
		time.Sleep(30 * time.Second)
		s.change(func() { s.outage = false })
		gap := expect("after a longer one", 30*time.Second, 2, 2)[1].From
		for _, a := range agents[3:] {
			if trouble := a.Trouble(); trouble != "" {
				t.Errorf("a node still has the trouble %q", trouble)
			}
		}
		if kept := expect("once two more copies were due", 440*time.Second, 1, 4); kept[0].From <= gap {
			t.Errorf("nothing was pruned: the backup begins at %v", kept[0])
		}

		if err := os.RemoveAll(string(folder)); err != nil {
			t.Fatal(err)
		}
		expect("after the bucket was emptied", 80*time.Second, 1, 5)

		s.change(func() { s.outage, s.kept[5] = true, time.Hour })
		time.Sleep(30 * time.Second)
		s.change(func() { s.outage, s.leader, s.dead[mockLeader] = false, 6, true })
		expect("after an outage and a change of leader", 30*time.Second, 1, 5)
		if trouble := agents[5].Trouble(); trouble != "" {
			t.Errorf("a node that has come to lead still has the trouble %q", trouble)
		}

		schedule.To = bucket.Folder(t.TempDir())
		s.change(func() { s.dead[3] = false })
		stray := NewAgent(schedule, topology.Node{ID: 3}, mockHost{s, 3}, slog.New(slog.DiscardHandler))
		running.Go(func() { stray.Run(ctx) })
		if time.Sleep(5 * time.Second); stray.Trouble() != errNotShared.Error() {
			t.Errorf("a node with a folder of its own has the trouble %q", stray.Trouble())
		}
	})
}
