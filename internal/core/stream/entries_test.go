package stream

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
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

func TestACursorThatIsSeveralLeapsAheadIsNotContradicted(t *testing.T) {
	first, cursor, state := lane.Point{Epoch: 98336, Position: 1}, lane.Point{Epoch: 196674, Position: 2}, lane.NewState(0, 2)
	if accepted, err := state.Apply(&lane.Batch{Epoch: first.Epoch, Entries: []lane.Entry{{Point: first, Opens: true}}}, 1); !accepted {
		t.Fatal(err)
	}
	log := &state.Logs[0]
	log.Applied = 1
	unheard := contradicts(log, cursor)
	if log.Promised = cursor.Epoch; contradicts(log, cursor) {
		t.Fatal("a replica that has promised its epoch refuses it")
	}
	knownbug.Expect(t, "leaps-passed-for-another-history", func(t testing.TB) {
		if unheard {
			t.Error("a replica that has yet to hear of its epoch refuses it")
		}
	})
}
