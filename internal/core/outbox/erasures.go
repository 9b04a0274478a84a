package outbox

import (
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A stream that has lost changes may lack an erasure, and still have the user's values. Tombstones make up for that.

// lateEntryTime allows for an entry that was appended, or trimmed, long after it was due.
const lateEntryTime = 24 * time.Hour

// Horizon returns a date that no entry so far is later than. It may be wild.
func (r *Relay) Horizon() time.Duration {
	if !r.dated {
		return math.MaxInt64
	}
	return r.horizon
}

func (r *Relay) readErasures(done func([]event.Erasure, error)) {
	data := r.replica.Store().Snapshot()
	var erasures []event.Erasure
	var err error
	r.env.Background(func() {
		defer data.Close()
		erasures, err = command.Erasures(data, r.cluster.SlotsOf(r.shard))
	}, func() { done(erasures, err) })
}

// erasuresByStream returns those that a feed may need at a date, in batches for each of its streams.
func erasuresByStream(feed *event.Feed, erasures []event.Erasure, date time.Duration) [][][]event.Erasure {
	const erasureBytes = 128 // beside its name, for the work that it takes
	batches, sizes := make([][][]event.Erasure, feed.Streams), make([]int, feed.Streams)
	for _, e := range erasures {
		if age := date - time.Duration(e.AtMillis)*time.Millisecond; int64((age-lateEntryTime)/time.Second) > feed.RetainSeconds {
			continue
		}
		n, size := int(engine.FeedHash(e.Name))%feed.Streams, erasureBytes+len(e.Name)
		if sizes[n] += size; batches[n] == nil || sizes[n] > batchBytes {
			batches[n], sizes[n] = append(batches[n], nil), size
		}
		last := &batches[n][len(batches[n])-1]
		*last = append(*last, e)
	}
	return batches
}

// askForErasures returns calls that have every shard tell its erasures again, if this one holds any of some streams.
// The others have gone past what an order has cost those.
func (r *Relay) askForErasures(streams []*call.Call) (calls []*call.Call) {
	if !slices.ContainsFunc(streams, func(c *call.Call) bool { return r.cluster.ShardOf(c.Slot) == r.shard }) {
		return nil
	}
	date, _ := r.replica.Date()
	news := event.Encode(&event.Progress{Undone: lane.Date(max(date.Latest, 1))})
	for shard := range topology.Shard(r.cluster.ShardCount()) {
		calls = append(calls, laneCall(call.Write, r.cluster, shard, dutyLane(r.cluster, shard), event.Advance, news))
	}
	return calls
}

// tickRetelling does so, as a repair that holds up no change.
func (p *pump) tickRetelling(now time.Duration) {
	undone := p.progress.Undone
	if undone <= p.progress.Retold || p.Splits.Progress().Stage < split.Feeding { // a new shard may yet lack some tombstones
		p.retelling = nil
		return
	} else if p.retelling == nil || p.retelling.rollback != undone {
		r := &repair{Relay: p.Relay, rollback: undone}
		r.steps = []func() []*call.Call{r.retell, func() []*call.Call { return []*call.Call{r.advanceCall(&event.Progress{Retold: undone})} }}
		p.retelling = r
	}
	if now >= p.retelling.retryAt {
		p.retelling.tick(now)
	}
}

func (p *repair) retell() []*call.Call {
	p.calls++
	p.readErasures(func(erasures []event.Erasure, err error) {
		if p.calls--; err != nil {
			p.steps, p.retryAt = slices.Insert(p.steps, 0, p.retell), p.env.Now()+gapTime
			return
		}
		date, _ := p.replica.Date()
		for _, f := range p.feeds().Feeds {
			for number, batches := range erasuresByStream(&f, erasures, date.Earliest) {
				for _, some := range batches {
					p.todo = append(p.todo, streamCall(call.Write, event.Append, &f, number, event.Encode(&event.Batch{Shard: p.shard, Erasures: some})))
				}
			}
		}
	})
	return nil
}
