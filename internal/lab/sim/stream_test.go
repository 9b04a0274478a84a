package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A streamReader keeps a copy of a shard from a snapshot and the entries after it. It turns
// to another node after every failure, and often without one.
type streamReader struct {
	*world
	shard topology.Shard
	via   *process
	// fickle is the chance of turning to another node, and paused stops its requests.
	fickle float64
	paused bool

	data     *store.Bank // nil until a snapshot is whole
	cursor   stream.Cursor
	complete stream.Date
	refused  map[*process]bool
	// claims has the cursor with which each date was said to be complete.
	claims  map[stream.Date]lane.Vector
	regions topology.RegionSet // that it has had entries from
	copies  int
	entries []stream.Entry
}

func (w *world) follow(shard topology.Shard, fickle float64) *streamReader {
	r := &streamReader{world: w, shard: shard, via: w.nodes()[0], fickle: fickle, claims: map[stream.Date]lane.Vector{}}
	r.step()
	return r
}

// ask calls then, or else starts the next step.
func (r *streamReader) ask(request stream.Request, then func(*stream.Response)) {
	via, ended := r.via, false
	end := func(response *stream.Response) {
		if ended {
			return
		} else if ended = true; response.Failure == 0 {
			then(response)
			return
		}
		r.expect(response.Failure != stream.Diverged, "a reader's history was given up: %s", response.Cause)
		if response.Failure == stream.Gap && request.Op == stream.Read {
			if r.refused[via] = true; len(r.refused) >= topology.CellSize*len(r.cluster.Regions) {
				r.data = nil
			}
		}
		r.via = pick(r.random, r.nodes()...)
		r.after(20*millisecond, r.step)
	}
	r.after(second, func() { end(&stream.Response{Failure: stream.Unavailable}) })
	if request.Shard, request.MaxBytes = r.shard, pick(r.random, 1, 1<<10, 1<<20); via.life != nil {
		via.life.deliver(via.life.host.Stream(&request, func(response *stream.Response) {
			var received stream.Response
			r.expect(wire.Decode(wire.Newest.Append(nil, response), &received) == nil, "a response does not decode")
			r.after(microsecond, func() { end(&received) })
		}))
	}
}

func (r *streamReader) step() {
	if r.chance(r.fickle) {
		r.via = pick(r.random, r.nodes()...)
	}
	switch {
	case r.paused:
		r.after(100*millisecond, r.step)
	case r.data == nil:
		r.ask(stream.Request{Op: stream.Open}, func(opened *stream.Response) {
			data, _, _ := store.NewMemory().Shard(r.cluster.SlotsOf(r.shard))
			r.copy(opened, data, nil)
		})
	default:
		r.ask(stream.Request{Op: stream.Read, Cursor: r.cursor}, r.take)
	}
}

func (r *streamReader) copy(opened *stream.Response, data *store.Bank, place []byte) {
	r.ask(stream.Request{Op: stream.Chunk, Snapshot: opened.Snapshot, Place: place}, func(chunk *stream.Response) {
		r.expect(data.Apply(chunk.Effects) == nil, "a chunk does not apply")
		if len(chunk.Place) > 0 {
			r.copy(opened, data, chunk.Place)
			return
		}
		r.data, r.cursor, r.refused, r.copies = data, opened.Cursor, map[*process]bool{}, r.copies+1
		r.ask(stream.Request{Op: stream.Close, Snapshot: opened.Snapshot}, func(*stream.Response) { r.step() })
	})
}

func (r *streamReader) take(read *stream.Response) {
	for _, e := range read.Entries {
		r.expect(e.Position == r.cursor[e.Lane].Position+1 && r.cursor.Covers(e.After), "an entry came out of order: %+v after %v", e, r.cursor)
		r.expect(r.data.Apply(e.Effects) == nil, "an entry does not apply")
		r.cursor[e.Lane], r.regions = e.Point, r.regions.With(r.via.node.Region)
	}
	r.entries = append(r.entries, read.Entries...)
	r.expect(read.Cursor == r.cursor, "a response ends at %v, and its entries at %v", read.Cursor, r.cursor)
	if clear(r.refused); read.Date > r.complete {
		r.complete, r.claims[read.Date] = read.Date, r.cursor.Positions()
	}
	if read.More {
		r.step()
		return
	}
	hold := stream.Hold{Reader: "test", After: r.cursor.Positions(), For: time.Minute}
	r.ask(stream.Request{Op: stream.Keep, Hold: hold}, func(*stream.Response) { r.after(r.between(0, 300*millisecond), r.step) })
}

// unlike says how the copy differs from the replicas, which are all alike.
func (r *streamReader) unlike() string {
	for _, p := range r.nodes() {
		for _, c := range p.cells() {
			if c.Shard() != r.shard || c.Group().Retired() {
				continue
			}
			if r.data == nil || r.cursor.Positions() != c.Lanes().Applied() {
				return fmt.Sprintf("a reader has not caught up\n  it is at %v, and a replica at %v", r.cursor.Positions(), c.Lanes().Applied())
			}
			theirs, _ := c.Snapshot()
			defer theirs.Close()
			own := r.data.Snapshot()
			defer own.Close()
			want, _ := theirs.Digest()
			got, err := own.Digest()
			r.expect(err == nil && got == want, "a snapshot and its stream have another digest than the replicas\n  %x, not %x (%v)", got, want, err)
			return ""
		}
	}
	return "the shard has no replica"
}

// TestStreamsUnderFaults has a reader of each shard follow it through a seed's faults.
func TestStreamsUnderFaults(t *testing.T) {
	first, last := flaggedSeeds(t, 24)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	travelled := make([]bool, last-first+1)
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0x73747265616d))
			l := randomLayout(random)
			script := drawTorment(random, &l)
			w := newWorld(random, l, flaggedTrace())
			err := w.attempt(func() {
				var readers []*streamReader
				for shard := range topology.Shard(w.shards) {
					readers = append(readers, w.follow(shard, pick(random, 0, 0.1, 0.5)))
				}
				script(w)
				w.conclude()
				for _, r := range readers {
					w.await(recoveryTime, r.unlike)
					travelled[seed-first] = r.copies == 1 && r.regions.Len() > 1
				}
			})
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			return nil
		})
	}
	_ = runs.Wait()
	if len(travelled) > 1 && !slices.Contains(travelled, true) {
		t.Error("no reader went on in another region without a new snapshot")
	}
}

// keepWriting confirms a write in each region, again and again for some time.
func (w *world) keepWriting(span time.Duration) {
	for end := w.now + span; w.now < end; {
		for region := range topology.Region(w.regions) {
			w.must(w.write(w.gateway(region), w.cluster.Regions[region]+"/u"))
		}
	}
}

func TestAHoldKeepsTheLogInEveryRegionButOnlyWithinItsBudget(t *testing.T) {
	for _, test := range []struct {
		kept   uint32
		copies int
	}{{1000, 1}, {4, 2}} {
		l := crampedLayout()
		l.keptSegments, l.limits.BatchBytes, l.limits.IndexBytes = test.kept, 256, 1<<20
		playOn(t, l, 1, func(w *world) {
			r := w.follow(0, 0)
			w.keepWriting(second)
			r.paused = true
			w.keepWriting(10 * second)
			w.run(8 * second) // for checkpoints, before which no log is trimmed
			r.paused, r.via = false, w.nodesIn(euNorth)[1]
			w.await(recoveryTime, w.unequal)
			w.await(recoveryTime, r.unlike)
			w.expect(r.copies == test.copies, "with %d segments the reader took %d snapshots, not %d", test.kept, r.copies, test.copies)
			w.expect(test.copies > 1 || r.via.node.Region == euNorth, "the reader had to go back to its first region")
		})
	}
}

// A replica notices a patch that does not fit only once it reads the value, which a snapshot may be first to do.
func TestASnapshotGivesNoValueThatOnlyItsReplicaHasLost(t *testing.T) {
	t.Parallel()
	playDispute(t, 3, func(s *shopper, _ *[]*process) {
		wrong := others(s.nodesIn(usEast), s.leader(usEast))[0]
		s.plant(wrong)
		s.addToCart()
		s.run(200 * millisecond)
		r := &streamReader{world: s.world, via: wrong, claims: map[stream.Date]lane.Vector{}}
		r.step()
		s.until("a copy", func() bool { return r.data != nil })
		copied := r.data.Snapshot()
		defer copied.Close()
		_, err := copied.Digest()
		s.expect(err == nil && len(copied.Misfits()) == 0, "the copy has lost a value (%v)", err)
		s.awaitAgreement()
	})
}

// TestAStreamIsCompleteUpToItsDate cuts the reader's region off, so that it falls behind.
func TestAStreamIsCompleteUpToItsDate(t *testing.T) {
	play(t, func(w *world) {
		for _, p := range w.processes { // as one machine's date is compared with another's
			p.skew = -(p.life.origin % wallError)
		}
		w.run(2 * second)
		r := w.follow(0, 0)
		w.keepWriting(second)
		heal := w.isolate(usWest, bothWays)
		confirmed := map[stream.Date]lane.Vector{}
		for end := w.now + 4*second; w.now < end; {
			if write := w.wait(w.write(w.gateway(euWest), "eu-west/u")); write.Outcome == history.OK {
				l := w.gateway(euWest).life
				confirmed[stream.Date(l.Clocks().Wall)] = w.receipts[len(w.receipts)-1].seen
			}
		}
		heal()
		latest := slices.Max(slices.Collect(maps.Keys(confirmed)))
		w.until("a complete stream", func() bool { return r.complete > latest })
		id := partition.First(w.cluster, []byte("eu-west/u"), 0).Lane
		for date, cursor := range r.claims {
			for at, seen := range confirmed {
				w.expect(at >= date || cursor[id] >= seen[id], "the stream was said to be complete at %v, without a write of %v before", cursor, time.Duration(date-at))
			}
		}
	})
}
