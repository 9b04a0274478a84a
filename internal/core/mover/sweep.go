package mover

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// sweptChunks are read for one step at most.
const sweptChunks = 256

// A sweep deletes all that the replica has of some of the job's slots. Nothing else writes there by then.
type sweep struct {
	data  *store.Snapshot
	place []byte
	ended bool
}

// sweepOn passes on the next deletions, or else says that none are left.
func (j *job) sweepOn(slots topology.SlotRange, remove func(deletions []byte), ended func()) {
	date, dated := j.replica.Date()
	switch {
	case !dated:
		j.wait("the node does not know the date")
		return
	case j.sweep == nil:
		j.sweep = &sweep{data: j.replica.Store().SnapshotWithin(slots)}
	case j.sweep.ended:
		j.endSweep()
		ended()
		return
	}
	var deletions []byte
	var err error
	s, parent, end := j.sweep, j.child != j.Shard, j.begin()
	place, last, stepBytes := s.place, false, j.stepBytes
	if parent {
		stepBytes /= 8 // as users' writes wait behind it in the lane
	}
	j.env.Background(func() {
		for chunks := 0; chunks < sweptChunks && len(deletions) < stepBytes && !last && err == nil; chunks++ {
			var chunk []byte
			chunk, place, err = s.data.Chunk(place, stepBytes)
			deletions, last = append(deletions, undo(chunk, slots, parent, date.Latest)...), len(place) == 0
		}
	}, func() {
		end(func() {
			if err != nil {
				j.endSweep()
				j.wait(err.Error())
			} else if s.place, s.ended = place, last; len(deletions) > 0 {
				remove(deletions)
			}
		})
	})
}

// undo deletes what a chunk puts in some slots. Outcomes of ONCE cannot be deleted, and go by their dates. In a child they stay true. A
// parent will not hear if their users are erased, so it voids their replies now.
func undo(chunk []byte, slots topology.SlotRange, parent bool, date time.Duration) (effects []byte) {
	for w := range store.Writes(chunk) {
		switch {
		case !slots.Has(w.Slot):
		case w.Space != store.Outcomes:
			if name, _ := layout.Owner(w.Slot, w.Space, w.Key); !split.IsLanes(name) {
				effects = store.AppendDelete(effects, w)
			}
		case parent && !once.IsMarker(w.Key):
			w.Key, w.Value = once.MarkerForAll(w.Key, date.Milliseconds())
			effects = store.AppendPut(effects, w)
		}
	}
	return effects
}

// purgeOrder has every replica of a shard purge its files of deleted data, as it does after any tombstone. This one
// has to stay, as only a checkpoint that saves one makes a purge due.
func (j *job) purgeOrder() []byte {
	date, _ := j.replica.Date()
	return command.PurgeOrder(j.slots.First, max(date.Latest.Milliseconds(), 1))
}

func (j *job) endSweep() {
	if j.sweep != nil {
		j.env.Background(j.sweep.data.Close, func() {}) // it waits for any read
		j.sweep = nil
	}
}

// clearOn empties the mover's own shard, but for the slots that are whole. If another mover has come between, some deletions were not taken.
func (j *job) clearOn(a split.Arrival) {
	if a.Author != j.name {
		j.endSweep()
		j.fill(a, split.Clearing, nil)
		return
	}
	j.sweepOn(j.rest(a), func(deletions []byte) { j.fill(a, split.Clearing, deletions) }, func() { j.fill(a, split.Empty, nil) })
}

// Close lets go of the store, for a host that has stopped.
func (m *Mover) Close() {
	if m.job != nil && m.job.sweep != nil {
		m.job.sweep.data.Close()
	}
}
