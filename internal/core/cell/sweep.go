package cell

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// A step covers as many keys as take about sweepStepTime, from minSweepKeys up to
	// Limits.SweepKeys. A longer run of reads from the disk would hold up the log's syncs.
	sweepStepTime = 5 * time.Millisecond
	minSweepKeys  = 8
	// After a step the sweep rests for sweepInterval, or longer if that keeps it to
	// one part in sweepRest of a core. While many keys turn out to have expired it
	// rests much less.
	sweepInterval     = time.Second
	sweepRest         = 500
	busySweepInterval = 20 * time.Millisecond
	// vacantTime without a use lets an empty partition give up its header. Until then a user
	// whose only key comes and goes keeps a home.
	vacantTime = 30 * time.Second
)

// sweep is a leader's slow walk over the shard for expired keys that nobody reads, and for
// headers that have outlived their keys. Deleting either is a write, by the partition's home.
type sweep struct {
	cursor command.SweepCursor
	keys   int // in the next step
	at     time.Duration
	busy   bool
	// returned are emptied partitions that have just come back to their first lanes.
	returned [][]byte
}

// overdueKeys is a call that deletes some, and the lane that their partition is in.
type overdueKeys struct {
	call *call.Call
	lane lane.ID
}

func (l *leader) tickSweep(now time.Duration) {
	s := &l.sweep
	l.vacateIdle(s.returned, now)
	s.returned = nil
	if s.busy || now < max(s.at, l.since+sweepInterval) || !l.serving {
		return
	}
	s.busy, s.keys = true, min(max(s.keys, minSweepKeys), l.limits.SweepKeys)
	date, _ := l.clock.Date(now) // if it is unknown, nothing is overdue
	var found []overdueKeys
	var vacant [][]byte
	var err error
	var owned [topology.MaxRegions]bool
	for owner := range l.owned {
		owned[owner.Lane] = true
	}
	l.env.Background(func() {
		s.cursor, err = command.Sweep(l.store(), l.cluster.SlotsOf(l.shard), s.cursor, s.keys, date.Earliest.Milliseconds(),
			func(name []byte, p command.Program) {
				found = append(found, overdueKeys{call: &call.Call{Request: call.Request{
					Kind: call.Write, Slot: partition.Slot(name), Partition: bytes.Clone(name), Program: p.Clone(),
				}}})
			})
		var tx store.Tx
		for i := 0; i < len(found) && err == nil; i++ {
			c := found[i].call
			err = l.store().Read(&tx, c.Slot, func() { found[i].lane = l.home(&tx, c.Partition, partition.Hash(c.Partition)).Lane })
		}
		if err == nil {
			vacant, err = command.SweepHeaders(l.store(), l.cluster.SlotsOf(l.shard), &s.cursor, s.keys, func(_ []byte, h partition.Header) bool {
				return owned[h.Lane] && !h.Pinned
			})
		}
	}, func() {
		took := l.env.Now() - now
		s.busy, s.at = false, l.env.Now()+min(max(sweepInterval, sweepRest*took), 30*sweepInterval)
		if l.leader == l && err == nil && l.reap(found)+l.vacateIdle(vacant, l.env.Now()) > s.keys/50 {
			s.at = l.env.Now() + max(busySweepInterval, 4*took)
		}
		s.keys = int(time.Duration(s.keys) * sweepStepTime / max(took, sweepStepTime/4))
	})
}

// reap submits the calls whose partitions are homed here, and counts them.
func (l *leader) reap(found []overdueKeys) (n int) {
	now := l.env.Now()
	for _, keys := range found {
		if c := keys.call; l.sequencer(keys.lane) != nil {
			n++
			l.Submit(l.servingTerm, &forward.Request{
				Call: c, Hash: partition.Hash(c.Partition), Deadline: now + call.Timeout, Incidental: true, Owner: forward.Nobody{},
			}, now)
		}
	}
	return n
}

// vacateIdle has the partitions that nobody is using give up their headers, and counts them.
func (l *leader) vacateIdle(names [][]byte, now time.Duration) (n int) {
	for _, name := range names {
		if l.policy.Idle(partition.Hash(name), vacantTime, now) {
			n++
			l.Vacate(name)
		}
	}
	return n
}

// Vacate takes a partition a step toward giving up its header, if it is homed here. That is
// safe whatever the partition holds, and however busy it is.
func (c *Cell) Vacate(name []byte) {
	if c.leader != nil {
		for s := range c.leader.owned {
			s.Vacate(name)
		}
	}
}
