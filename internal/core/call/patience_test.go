package call

import (
	"testing"
	"time"
)

func TestAQueueRefusesPromptlyOnlyWhileOverloaded(t *testing.T) {
	const ms = time.Millisecond
	var p Patience
	for _, step := range []struct {
		at, waited time.Duration
		refused    bool
	}{
		{0, 999 * ms, false},
		{0, 1000 * ms, true},
		{400 * ms, 19 * ms, false},
		{400 * ms, 20 * ms, true},
		{800 * ms, 20 * ms, true},
		{1400 * ms, 999 * ms, false},
	} {
		if got := p.RunsOut(step.waited, time.Hour+step.at); got != step.refused {
			t.Fatalf("at %v, a wait of %v: refused is %v", step.at, step.waited, got)
		}
	}
}
