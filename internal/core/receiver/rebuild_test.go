package receiver

import (
	"testing"
	"time"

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

func TestARestartingSourceIsAwaitedOnlyAsLongAsItsFilesAreWorth(t *testing.T) {
	const source, other = 1, 2
	for bytes, want := range map[int]time.Duration{1 << 20: 0, 1 << 30: 20 * time.Second, 1<<31 - 1: 39 * time.Second} {
		var in inbox
		for range 5 {
			in.received(source, bytes, time.Hour)
		}
		if in.awaits(source, time.Hour) || want > 0 && !in.awaits(other, time.Hour+want-1) || in.awaits(other, time.Hour+want) {
			t.Errorf("after %d bytes, another leader is not put off for just %v", in.bytes, want)
		}
	}
}
