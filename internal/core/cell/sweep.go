package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/sequencer"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// A step covers as many keys as take about sweepStepTime, from minSweepKeys up to
	// Limits.SweepKeys. A longer run of reads from the disk would hold up the log's syncs.
	sweepStepTime = 5 * time.Millisecond
	minSweepKeys  = 8
	// A walk that finds nothing rests for sweepInterval, or longer if that keeps all of a node's
	// walks of its kind to about one part in so many of a core. Nobody notices a header that is left for longer.
	sweepInterval              = time.Second
	deadlinesRest, headersRest = 250, 1000
	// vacantTime without a use lets an empty partition give up its header. Until then a user
	// whose only key comes and goes keeps a home.
	vacantTime = 30 * time.Second
)

// sweep is a leader's two walks over the shard: for expired keys that nobody reads, and for
// headers that have outlived their keys. Deleting either is a write, by the partition's home.
type sweep struct {
	deadlines, headers walk
	// deleting counts the calls that have yet to end. It owns them.
	deleting int
	// returned are emptied partitions that have just come back to their first lanes.
	returned [][]byte
	// early are empty partitions that the walk has met before their time. It may not come by again for minutes.
	early     []vacancy
	recheckAt time.Duration
}

type vacancy struct {
	name    []byte
	foundAt time.Duration
}

func (s *sweep) Finished(*forward.Request) { s.deleting-- }
func (s *sweep) Returned(*forward.Request) { s.deleting-- }

// A walk goes as fast as it is fruitful, so it costs next to nothing where nothing expires, and keeps
// up with any rate of writes: the further behind it falls, the more of what it meets is garbage.
type walk struct {
	cursor command.SweepCursor
	keys   int // in the next step
	at     time.Duration
	rest   time.Duration // after the last step
	busy   bool
	// fruitful says that the last step found something.
	fruitful bool
}

// A step looks at so many keys in the background, and returns a function that acts on what it
// found, and counts that.
type step func(from *command.SweepCursor, keys int) (act func() int)

func (l *leader) tickSweep(now time.Duration) {
	s := &l.sweep
	l.vacateIdle(s.returned)
	if s.returned = nil; !l.serving || now < l.since+sweepInterval {
		return
	}
	l.vacateDue(now)
	if s.deadlines.due(now) && s.deleting < l.limits.SweepKeys {
		l.take(&s.deadlines, deadlinesRest, l.overdueKeys(now))
	}
	if s.headers.due(now) {
		l.take(&s.headers, headersRest, l.vacantHeaders())
	}
}

func (w *walk) due(now time.Duration) bool { return !w.busy && now >= w.at }

func (l *leader) take(w *walk, parts time.Duration, look step) {
	w.busy, w.keys = true, min(max(w.keys, minSweepKeys), l.limits.SweepKeys)
	var act func() int
	var took time.Duration
	l.env.Background(func() {
		began := l.env.Now()
		act = look(&w.cursor, w.keys)
		took = l.env.Now() - began
	}, func() {
		if w.busy = false; l.leader != l {
			return
		}
		leads := time.Duration(max(len(l.env.Held())/topology.CellSize, 2))
		// One slow step may only have waited for a processor.
		rest := max(sweepInterval, min(leads*parts*took, 2*w.rest, 30*sweepInterval))
		found := act() * len(l.cluster.Regions) // each region has its share
		if w.fruitful = found > 0; w.fruitful {
			rest = min(rest, took*time.Duration(max(w.keys-found, 0))/time.Duration(found))
		}
		w.rest, w.at, w.keys = rest, l.env.Now()+rest, int(time.Duration(w.keys)*sweepStepTime/max(took, sweepStepTime/4))
	})
}

func (l *leader) ownedLanes() (lanes topology.RegionSet) {
	for s := range l.owned {
		lanes = lanes.With(s.Lane.Native())
	}
	return lanes
}

// overdueKeys leaves what each deletion will read in memory, so that none has to wait among users' calls.
func (l *leader) overdueKeys(now time.Duration) step {
	data, owned, slots := l.store(), l.ownedLanes(), l.relay.Splits.Served()
	date, _ := l.clock.Date(now) // if it is unknown, nothing is overdue
	return func(from *command.SweepCursor, limit int) func() int {
		keys, err := command.OverdueKeys(data, slots, from, limit, date.Earliest.Milliseconds())
		var tx store.Tx
		var own [][]byte
		for i := 0; i < len(keys) && err == nil; i++ {
			name, homed := partition.Of(keys[i]), false
			err = data.Read(&tx, partition.Slot(name), func() {
				header, malformed := sequencer.Header(&tx, l.cluster, name, partition.Hash(name))
				if homed = malformed == nil && tx.Err() == nil && owned.Has(header.Lane.Native()); homed {
					tx.Find(layout.AppendRecordKey(nil, keys[i]))
				}
			})
			if homed {
				own = append(own, keys[i])
			}
		}
		return func() int { return l.reap(own) }
	}
}

func (l *leader) reap(keys [][]byte) int {
	now := l.env.Now()
	for _, key := range keys {
		name := partition.Of(key)
		l.sweep.deleting++
		l.Submit(l.servingTerm, &forward.Request{
			Call: &call.Call{Request: call.Request{Kind: call.Write, Slot: partition.Slot(name), Partition: name, Program: command.Reaping(key)}},
			Hash: partition.Hash(name), Deadline: now + call.Timeout, Incidental: true, Owner: &l.sweep,
		}, now)
	}
	return len(keys)
}

func (l *leader) vacantHeaders() step {
	data, owned, slots := l.store(), l.ownedLanes(), l.relay.Splits.Served()
	return func(from *command.SweepCursor, limit int) func() int {
		// Damage is the store's to note, and what was found before it stands.
		names, _ := command.VacantPartitions(data, slots, from, limit, func(h partition.Header) bool {
			return owned.Has(h.Lane.Native()) && !h.Pinned
		})
		return func() int { return l.vacateIdle(names) }
	}
}

// vacateIdle has the partitions that nobody is using give up their headers, and counts them.
func (l *leader) vacateIdle(names [][]byte) (n int) {
	s, now := &l.sweep, l.env.Now()
	for _, name := range names {
		if l.policy.Idle(partition.Hash(name), vacantTime, now) {
			n++
			l.Vacate(name)
		} else if len(s.early) < l.limits.SweepKeys {
			s.early = append(s.early, vacancy{name, now})
		}
	}
	return n
}

// vacateDue goes back to the early ones once a second. One that has been used since it was found may have keys by now.
func (l *leader) vacateDue(now time.Duration) {
	s := &l.sweep
	if len(s.early) == 0 || now < s.recheckAt {
		return
	}
	s.recheckAt = now + sweepInterval
	s.early = slices.DeleteFunc(s.early, func(v vacancy) bool {
		hash := partition.Hash(v.name)
		if !l.policy.Idle(hash, now-v.foundAt, now) {
			return true
		}
		due := l.policy.Idle(hash, vacantTime, now)
		if due {
			l.Vacate(v.name)
		}
		return due
	})
}

// Vacate takes a partition a step toward giving up its header, if it is homed here. That is
// safe whatever the partition holds, and however busy it is.
func (c *Cell) Vacate(name []byte) {
	if c.leader != nil {
		for id := range c.leader.sequencers {
			if s := c.leader.sequencer(lane.ID(id)); s != nil {
				s.Vacate(name)
			}
		}
	}
}
