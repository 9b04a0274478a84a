package outbox

import (
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A repair follows an order that may have given up some of the shard's data. Readers may have had changes that
// are now undone, and the shard may have lost entries of streams, whole streams, or its catalogs. So the relay
// on duty puts the catalogs back, and then has every stream give its readers an error. No stream gets a change before that.
type repair struct {
	*Relay
	rollback lane.Date
	stamped  lane.Date // the same, once the streams are to store it
	catalog  event.Catalog
	// untold has the partitions of the streams that have yet to get their gap. It is nil until the catalogs are back.
	untold map[string]bool

	// Each step makes its calls once all of the last one's have succeeded.
	steps   []func() []*call.Call
	todo    []*call.Call
	calls   int
	retryAt time.Duration
	beganAt time.Duration
	// trouble is the last failure, and troubled the partition that had it.
	trouble  error
	troubled []byte
}

func (r *Relay) needsRepair() bool { return r.replica.Lanes().RolledBack() > r.progress.Rollback }

// stamp returns the Rollback of a batch. A stream that lacks it forgets its cursor, so it is never that of an order from before format 7.
func (r *Relay) stamp() lane.Date {
	if r.repair != nil {
		return max(r.progress.Stamp, r.repair.stamped)
	}
	return r.progress.Stamp
}

var errUntold = errors.New("it has yet to be told that data was given up")

// awaitsCatalogs reports whether a repair keeps the pump from running.
func (r *Relay) awaitsCatalogs() bool {
	return r.needsRepair() && (r.repair == nil || r.repair.untold == nil || r.repair.rollback != r.replica.Lanes().RolledBack())
}

func newRepair(r *Relay, now time.Duration) *repair {
	p := &repair{Relay: r, rollback: r.replica.Lanes().RolledBack(), beganAt: now}
	p.steps = []func() []*call.Call{p.readCatalogs, p.writeCatalogs, p.interruptStreams, p.finish}
	return p
}

// inCatalogs returns a call for the master catalog, and one for each copy in the shard. The master's
// own shard takes every shard's copies, as others may have found nothing in the master.
func (p *repair) inCatalogs(kind call.Kind, inMaster, inCopy event.Op, word []byte) []*call.Call {
	master := []byte(event.MasterPartition)
	calls := []*call.Call{newCall(kind, master, command.RelayProgram(inMaster, word))}
	for shard := range topology.Shard(p.cluster.ShardCount()) {
		if shard == p.shard || p.shard == p.cluster.ShardOf(partition.StoredSlot(master)) {
			calls = append(calls, laneCalls(kind, p.cluster, p.lanes(), shard, inCopy, word)...)
		}
	}
	return calls
}

func (p *repair) readCatalogs() []*call.Call {
	return p.inCatalogs(call.StrongRead, event.ReadCatalog, event.ReadCatalog, nil)
}

func (p *repair) writeCatalogs() []*call.Call {
	if p.catalog.Version == 0 {
		return nil
	}
	return p.inCatalogs(call.Write, event.Adopt, event.Install, event.Encode(&p.catalog))
}

func (p *repair) interruptStreams() (calls []*call.Call) {
	p.stamped = p.rollback
	batch := event.Encode(&event.Batch{Shard: p.shard, End: event.Cursor(p.applied()), Rollback: p.stamped})
	for _, f := range p.catalog.Feeds {
		for number := 0; number < f.Streams && !f.Retired; number++ {
			calls = append(calls, streamCall(call.Write, event.Interrupt, &f, number, batch))
		}
	}
	p.untold = map[string]bool{}
	for _, c := range calls {
		p.untold[string(c.Partition)] = true
	}
	if len(calls) > 0 {
		p.logger.Error("the feeds have a gap, as an order may have given up data")
		p.counts.Gaps++
	}
	return append(calls, p.askForErasures(calls)...)
}

func (p *repair) finish() []*call.Call {
	return []*call.Call{p.advanceCall(&event.Progress{Rollback: p.rollback, Stamp: p.stamped})}
}

func (p *repair) tick(now time.Duration) {
	for len(p.todo) == 0 && p.calls == 0 && len(p.steps) > 0 {
		p.todo, p.steps = p.steps[0](), p.steps[1:]
	}
	for len(p.todo) > 0 && p.calls < callsAtOnce && now >= p.retryAt {
		c, again := p.todo[0], &call.Call{Uncounted: true, Request: p.todo[0].Request}
		p.todo, p.calls = p.todo[1:], p.calls+1
		p.call(c, func(reply resp.Value, err error) {
			var g event.Catalog
			if p.calls--; err == nil && again.Kind == call.StrongRead {
				err = event.Decode(reply.Bytes, &g)
			}
			if err != nil {
				p.todo, p.trouble, p.troubled, p.retryAt = append(p.todo, again), err, again.Partition, p.env.Now()+retryPause
			} else if delete(p.untold, string(again.Partition)); g.Version > p.catalog.Version {
				p.catalog = g
			}
		})
	}
}
