package stream

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch(t *testing.T) {
	const epoch = 1 << 20
	first, state := lane.Point{Epoch: epoch, Position: 1}, lane.NewState(0, 2)
	record := &lane.Batch{Epoch: epoch, Entries: []lane.Entry{{Point: first, Opens: true}}}
	if accepted, err := state.Apply(record, 1); !accepted {
		t.Fatal(err)
	}
	state.Logs[0].Applied = 1
	for given, want := range map[lane.Epoch]bool{epoch / 2: true, epoch: false, epoch + 8: false, 2 * epoch: true} {
		if contradicts(&state.Logs[0], lane.Point{Epoch: given, Position: 100}) != want {
			t.Errorf("a cursor of epoch %d is refused: %t", given, !want)
		}
	}
}
