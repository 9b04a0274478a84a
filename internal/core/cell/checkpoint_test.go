package cell

import (
	"testing"
	"time"
)

func TestCheckpointsGrowOnlyInABurstAndWithinMemory(t *testing.T) {
	s := saving{dirtyBytes: checkpointBytes, restUntil: time.Minute}
	for _, c := range []struct {
		name        string
		now         time.Duration
		limit, want int64
	}{
		{"writes came slowly", time.Minute, 1 << 40, checkpointBytes},
		{"memory is short", 0, checkpointBytes, checkpointBytes},
		{"memory allows some more", 0, 170 << 20, 85 << 20},
		{"memory is plentiful", 0, 1 << 40, burstBytes},
	} {
		if got := s.enough(c.limit, c.now); got != c.want {
			t.Errorf("%s: a checkpoint takes %d bytes, want %d", c.name, got, c.want)
		}
	}
}

func TestAPurgeOfTheLogMakesNoCheckpointOverdue(t *testing.T) {
	purging := Horizon{Budget: 100, Late: 150, Hurry: 200, Kept: 100}
	for segment, want := range map[uint32]float64{199: 0, 150: 0, 125: 0.5, 100: 1} {
		if got := purging.overdue(segment); got != want {
			t.Errorf("segment %d is overdue by %v, want %v", segment, got, want)
		}
	}
}
