package store

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestACheckpointIsAsUrgentAsItIsBehindItsSchedule(t *testing.T) {
	var sh *Bank
	var seen []float64
	tenths := func() float64 { return math.Round(10 * sh.checkpointUrgency()) }
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".history") {
			seen = append(seen, tenths())
		}
		return nil
	}))
	s := must(Open(testDir, Options{FS: fs}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	sh = openShard(s, topology.SlotRange{End: 4})
	for range 2 {
		for slot := range sh.bounds.End {
			check(sh.Apply(appendPut(nil, slot, History, []byte("order"), []byte(noise(2<<20)))))
		}
		cp := sh.Freeze(nil)
		sh.SetDue(0.5)
		seen = []float64{tenths()}
		check(cp.Write())
		if seen = slices.Compact(seen); !slices.Equal(seen, []float64{5, 3, 1, -1, -3}) {
			t.Fatalf("its urgency went through %v tenths", seen)
		}
	}
}
