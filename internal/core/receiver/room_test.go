package receiver

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/store"
)

type bayEnv struct {
	Env
	bay *flow.StagingSlot
}

func (e bayEnv) Bay() *flow.StagingSlot { return e.bay }

func (bayEnv) Now() time.Duration { return time.Hour }

type savedReplica struct {
	Replica
	lanes *lane.State
}

func (r savedReplica) Lanes() *lane.State { return r.lanes }

func (savedReplica) Saved() bool { return true }

// Two frozen cells that each kept a bay would hold up each other's loads.
func TestARebuildInAFrozenCellKeepsTheBayOnlyForAPart(t *testing.T) {
	for name, c := range map[string]struct {
		copied Checkpoint
		keeps  bool
	}{
		"nothing is staged": {},
		"a load's part":     {Checkpoint{Loaded: ResumePoint{Position: snapshot.Position{Offset: 1}}}, true},
		"a merge's part":    {Checkpoint{Part: true}, true},
	} {
		env, lanes := bayEnv{bay: new(flow.StagingSlot)}, lane.NewState(0, 3)
		lanes.Doubt, lanes.Loading, c.copied.Lanes = false, true, lanes
		r := New(Config{Store: new(store.Bank), Env: env, Replica: savedReplica{lanes: lanes}})
		r.occupyBay(env.Now())
		r.Resume(&c.copied)
		r.vacateBay()
		if kept := env.bay.Taken(new(flow.Permit), env.Now()); kept != c.keeps {
			t.Errorf("%s: the bay is kept: %v", name, kept)
		}
	}
}
