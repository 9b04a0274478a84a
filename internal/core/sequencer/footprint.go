package sequencer

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A write reads only its own partition, its slot's floor, and the lane's catalog and slots. So the next tenure
// can order one without knowing this tenure's unapplied entries, as long as those change none of these.

// A Footprint is what a tenure's unapplied entries change.
type Footprint struct {
	partitions []change // by their hashes
	floors     []change // by their slots
}

// Code implements wire.Value.
func (f *Footprint) Code(c *wire.Codec) {
	for _, changes := range [...]*[]change{&f.partitions, &f.floors} {
		wire.Slice(c, changes, math.MaxInt, func(ch *change, c *wire.Codec) {
			wire.Int(c, &ch.hash)
			wire.Int(c, &ch.position)
		})
	}
}

// Lookup returns a function that gives the last entry which a write to a partition depends on, or zero.
func (f *Footprint) Lookup() func(hash uint64, slot topology.Slot) lane.Position {
	partitions, floors := lastChanges(f.partitions), lastChanges(f.floors)
	return func(hash uint64, slot topology.Slot) lane.Position {
		return max(partitions[hash], floors[uint64(slot)])
	}
}

func lastChanges(changes []change) map[uint64]lane.Position {
	last := make(map[uint64]lane.Position, len(changes))
	for _, c := range changes {
		last[c.hash] = c.position
	}
	return last
}

// Footprint returns the tenure's, unless some unapplied entry concerns every write.
func (s *Sequencer) Footprint() (f Footprint, ok bool) {
	list := func(q *ring.Queue[change]) (changes []change) {
		for _, c := range q.All() {
			changes = append(changes, c)
		}
		return changes
	}
	if s.Log.Applied() < max(s.Tenure, s.laneChangedAt) {
		return f, false
	}
	return Footprint{list(&s.ages.unapplied), list(&s.raisedFloors)}, true
}
