package sequencer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
)

// dropAt gives a partition of this lane a header that has moved, and has it given up.
func (r *rig) dropAt(name string, moves uint32) {
	r.s.begin(partition.Slot([]byte(name)), nil)
	header := partition.Header{Moves: moves}
	r.s.putHeader([]byte(name), header)
	r.s.commit([]byte(name), partition.Hash([]byte(name)), &header)
	r.s.endedCold()
	r.s.Vacate([]byte(name))
	r.work()
	r.confirm()
}

func (r *rig) incrementAt(name string, moves uint32) {
	m := r.request(call.Write, "INCR {"+name+"}")
	m.Moves = moves
	r.run(m)
	r.work()
}

func TestWriteFromBelowTheFloorRunsOnlyIfItsPartitionIsKnownToHaveStayed(t *testing.T) {
	const gone, refused = "here/gone", "the partition's home may have changed"
	var mate string
	for i := 0; mate == "" || partition.Slot([]byte(mate)) != partition.Slot([]byte(gone)); i++ {
		mate = fmt.Sprint("here/", i)
	}
	r := newRig(t)
	r.dropAt(gone, 2)
	r.incrementAt(gone, 0) // from before its handoff, which its sender has seen or will
	r.incrementAt(gone, 2)
	r.incrementAt(mate, 0)
	for range 2 {
		r.now += call.Timeout
		r.s.Tick(r.now)
	}
	r.incrementAt(gone, 0)
	r.incrementAt(mate, 0)
	r.incrementAt(mate, 2)
	if want := []string{refused, ":1", ":1", refused, refused, ":2"}; !slices.Equal(r.results, want) {
		t.Errorf("got %q, want %q", r.results, want)
	}
}
