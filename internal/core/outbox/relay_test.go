package outbox

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
)

type stoppedClock struct{ Env }

func (stoppedClock) Now() time.Duration { return 0 }

type backlogged struct {
	Replica
	lanes *lane.State
}

func (b backlogged) Lanes() *lane.State { return b.lanes }

// relayBehind returns a relay whose feeds have had none of a lane's three changes.
func relayBehind(t *testing.T, feeds int) *Relay {
	t.Helper()
	const epoch, changes = 8, 3
	state := lane.NewState(0, 2)
	for i := range lane.Position(changes) {
		entry := lane.Entry{Point: lane.Point{Epoch: epoch, Position: i + 1}, Opens: i == 0}
		if accepted, err := state.Apply(&lane.Batch{Epoch: epoch, Prev: state.Logs[0].Last(), Entries: []lane.Entry{entry}}, lane.Source(i+1)); !accepted {
			t.Fatal(err)
		}
	}
	state.Logs[0].Final = changes
	for range changes {
		state.Next(0)
	}
	r := &Relay{knowledge: new(knowledge), env: stoppedClock{}, replica: backlogged{lanes: state}}
	r.known, r.changed[0], r.catalogs[0].Feeds = true, changes, make([]event.Feed, feeds)
	r.SetLogBudget(32)
	return r
}

func TestABulkLoadLeavesRoomForEachFeedsCopy(t *testing.T) {
	for feeds, want := range map[int]uint32{1: 16, 4: 4, 20: 1} {
		if _, got := relayBehind(t, feeds).Allowance(true); got != want {
			t.Errorf("with %d feeds, a backlog may take %d of 32 segments, and not %d", feeds, got, want)
		}
	}
}

func TestABacklogThatTheLogHasLostHoldsUpNoWrite(t *testing.T) {
	r := relayBehind(t, 1)
	if _, segments := r.Allowance(false); segments == 0 {
		t.Fatal("a backlog that can be saved has no limit")
	}
	r.replica.Lanes().Forget(2)
	if _, segments := r.Allowance(false); segments != 0 {
		t.Error("writes wait for changes that are gone")
	}
}

func TestARepairThatIsStuckHoldsUpNoWrite(t *testing.T) {
	r := relayBehind(t, 1)
	r.progress.Rollback = r.replica.Lanes().RolledBack() - 1
	if _, segments := r.Allowance(false); segments != 0 {
		t.Error("writes wait for feeds that cannot move")
	}
}

type setClock struct {
	Env
	now time.Duration
}

func (c *setClock) Now() time.Duration { return c.now }

func TestOnlyFeedsThatMoveHoldUpAChangeOfMembers(t *testing.T) {
	r, clock := relayBehind(t, 1), new(setClock)
	r.env = clock
	for _, step := range []struct {
		delivered lane.Position
		held      bool
	}{{0, true}, {1, true}, {1, true}, {1, false}, {2, true}, {3, false}} {
		clock.now += gapTime * 2 / 3
		if r.progress.Cursor[0].Position = step.delivered; r.HoldsUp(1) != step.held {
			t.Errorf("after %v, with %d of 3 changes delivered, the wait is not %v", clock.now, step.delivered, step.held)
		}
	}
}
