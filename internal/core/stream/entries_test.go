package stream

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// An openedReplica has applied the first entry of its first lane.
type openedReplica struct {
	Replica
	lanes *lane.State
	fresh bool
	date  Date
}

func (r *openedReplica) Lanes() *lane.State               { return r.lanes }
func (r *openedReplica) Staleness() (time.Duration, bool) { return 0, r.fresh }
func (r *openedReplica) Date() (earliest, latest Date)    { return r.date, r.date }

func openedAt(t *testing.T, epoch lane.Epoch) *openedReplica {
	t.Helper()
	first, state := lane.Point{Epoch: epoch, Position: 1}, lane.NewState(0, 2)
	if accepted, err := state.Apply(&lane.Batch{Epoch: epoch, Entries: []lane.Entry{{Point: first, Opens: true}}}, 1); !accepted {
		t.Fatal(err)
	}
	state.Logs[0].Applied = 1
	return &openedReplica{lanes: state}
}

func (r *openedReplica) refusal(epoch lane.Epoch) Failure {
	if response := NewServer(nil, 1, nil, r).check(&Cursor{{Epoch: epoch, Position: 100}}); response != nil {
		return response.Failure
	}
	return 0
}

func TestACursorBeyondALaneThatStartedEmptyIsRefusedWhateverItsEpoch(t *testing.T) {
	const epoch = 1 << 20
	r := openedAt(t, epoch)
	r.fresh = true
	for given, want := range map[lane.Epoch]Failure{epoch / 2: Diverged, epoch: 0, epoch + 8: 0, 2 * epoch: Diverged} {
		if got := r.refusal(given); got != want {
			t.Errorf("a cursor of epoch %d gets failure %d, not %d", given, got, want)
		}
	}
}

func TestACursorThatIsSeveralLeapsAheadIsNotContradicted(t *testing.T) {
	const epoch = 196674
	r := openedAt(t, 98336)
	if got := r.refusal(epoch); got != Unavailable {
		t.Errorf("a replica that has yet to hear of its epoch gives failure %d", got)
	}
	r.lanes.Logs[0].Promised = epoch
	if got := r.refusal(epoch); got != 0 {
		t.Errorf("a replica that has promised its epoch gives failure %d", got)
	}
}

func TestACursorIsRefusedOnceItsEntryIsOverdue(t *testing.T) {
	const epoch = 1 << 20
	for leadersPosition, want := range map[lane.Position]Failure{1: Diverged, 100: 0} {
		r := openedAt(t, epoch)
		s, got := NewServer(nil, 1, nil, r), Failure(0)
		for r.date = Date(time.Hour); r.date < Date(time.Hour+4*time.Second); r.date += Date(100 * time.Millisecond) {
			s.learn(Watermark{r.date - Date(time.Second), Cursor{{Epoch: epoch, Position: leadersPosition}}})
			if response := s.check(&Cursor{{Epoch: epoch + 8, Position: 100}}); response != nil && r.date <= Date(time.Hour+time.Second) {
				t.Fatal("a cursor is refused while its entry may be on its way")
			} else if response != nil {
				got = response.Failure
			}
		}
		if got != want {
			t.Errorf("beside a leader at %d, the cursor gets failure %d, not %d", leadersPosition, got, want)
		}
	}
}

// A reader in the simulation is done with a response at once, but a real one keeps it on another goroutine.
func TestAReadersEntryOutlastsTheLanes(t *testing.T) {
	payload := pool.Clone(wire.Newest.Append(nil, &sequencer.Payload{Effects: []byte("effects"), Events: []byte("events")}))
	inLane := lane.Entry{Payload: payload, Ref: pool.Share(payload)}
	e, err := convert(0, &inLane)
	if inLane.Release(); err != nil || string(e.Effects) != "effects" || string(e.Events) != "events" {
		t.Errorf("the reader has %q and %q: %v", e.Effects, e.Events, err)
	}
}
