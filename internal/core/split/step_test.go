package split

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var cluster = &topology.Cluster{Regions: []string{"a", "b"}, Shards: 1}

// runAll takes steps in a shard's mover lane, and returns the last one's outcome.
func runAll(t *testing.T, shard topology.Shard, steps ...Step) (taken bool, err error) {
	t.Helper()
	data, _, err := store.NewMemory().Shard(cluster.SlotsOf(shard))
	if err != nil {
		t.Fatal(err)
	}
	pending := data.NewPending()
	for i := range steps {
		var tx store.Tx
		var result Result
		c := steps[i].Call(cluster, shard, 0)
		pending.Begin(&tx, c.Slot)
		result, err = Lane{Cluster: cluster, Shard: shard, Next: lane.Position(i + 1), Date: 1}.Run(&tx, &c.Request)
		taken = len(pending.Commit(&tx, uint64(i+1), result.Effects)) > 0
		if err := tx.End(); err != nil {
			t.Fatal(err)
		}
	}
	return taken, err
}

func TestAStepIsTakenOnlyInItsTurn(t *testing.T) {
	putIn := func(slot topology.Slot) []byte {
		return store.AppendPut(nil, store.Write{Slot: slot, Space: store.Records, Key: []byte("a key")})
	}
	fill := func(serial uint64, stage Stage) Step {
		return Step{Op: Fill, Arrival: Arrival{Progress: Progress{Stage: stage}, Serial: serial}, Effects: putIn(9000)}
	}
	by := func(author, follows uint64, s Step) Step {
		s.Arrival.Author, s.Follows = author, follows
		return s
	}
	depart := func(child topology.Shard, phase Phase, effects []byte) Step {
		return Step{Op: Depart, Departure: Departure{Child: child, Phase: phase}, Effects: effects}
	}
	for name, c := range map[string]struct {
		shard          topology.Shard
		steps          []Step
		taken, refused bool
	}{
		"the next":               {1, []Step{fill(1, Copying), fill(2, Following)}, true, false},
		"a repeat":               {1, []Step{fill(1, Copying), fill(1, Copying)}, false, false},
		"one too far":            {1, []Step{fill(1, Copying), fill(3, Copying)}, false, false},
		"a new mover's first":    {1, []Step{by(7, 0, fill(1, Copying)), by(8, 7, fill(2, Clearing))}, true, false},
		"behind another mover's": {1, []Step{by(8, 0, fill(1, Copying)), by(7, 7, fill(2, Following))}, false, false},
		"a copy after the end":   {1, []Step{fill(1, Filled), fill(2, Following)}, false, false},
		"clearing after the end": {1, []Step{fill(1, Filled), fill(2, Clearing)}, false, false},
		"clearing after opening": {1, []Step{fill(1, Open), fill(2, Clearing)}, false, false},
		"data of other slots":    {1, []Step{{Op: Fill, Effects: putIn(1)}}, false, true},
		"malformed effects":      {1, []Step{{Op: Fill, Effects: []byte("x")}}, false, true},
		"a link before the copy": {1, []Step{{Op: Link, After: lane.Vector{0, 1}}}, false, true},
		"a late beginning":       {0, []Step{depart(1, Closed, nil), depart(1, Begun, nil)}, false, false},
		"a deletion":             {0, []Step{depart(1, Closed, nil), depart(1, Released, putIn(9000))}, true, false},
		"an early deletion":      {0, []Step{depart(1, Closed, putIn(9000))}, false, true},
		"one of slots that stay": {0, []Step{depart(1, Released, putIn(1))}, false, true},
		"another's child":        {0, []Step{depart(3, Closed, nil)}, false, true},
	} {
		if taken, err := runAll(t, c.shard, c.steps...); taken != c.taken || (err != nil) != c.refused {
			t.Errorf("%s: taken is %v (%v)", name, taken, err)
		}
	}
}
