package receiver

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

type damagedReplica struct {
	Replica
	lanes *lane.State
}

func (r damagedReplica) Lanes() *lane.State { return r.lanes }

func (damagedReplica) Unsound() bool { return true }

// Another region may know that the entry is final.
func TestAnEntryThatIsNotYetAppliedIsNotGivenUpForAForfeit(t *testing.T) {
	lanes := lane.NewState(0, 3)
	r := New(Config{Store: new(store.Bank), Replica: damagedReplica{lanes: lanes}})
	if !r.expendable() {
		t.Fatal("an empty replica would refuse a forfeit")
	}
	opening := lane.Entry{Point: lane.Point{Epoch: 9, Position: 1}, Opens: true}
	if accepted, err := lanes.Apply(&lane.Batch{Lane: 1, Epoch: 9, Entries: []lane.Entry{opening}}, 1); !accepted || err != nil {
		t.Fatalf("the entry was not accepted: %v", err)
	}
	if lanes.Applied() != (lane.Vector{}) || r.expendable() {
		t.Errorf("having applied %v, it is expendable: %v", lanes.Applied(), r.expendable())
	}
}
