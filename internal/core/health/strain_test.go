package health

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestOnlyTurnsThatStayLateAreAStrain(t *testing.T) {
	const milli = time.Millisecond
	var g StrainGauge
	now := time.Hour
	turns := func(span, each time.Duration) (most call.Strain) {
		for end := now + span; now < end; {
			now += each
			g.Turned(each, now)
			most = max(most, g.Level())
		}
		return most
	}
	if most := turns(time.Second, 2*milli); most != 0 {
		t.Errorf("a node that is busy and quick has a strain of %d", most)
	}
	for range 20 {
		if most := max(turns(200*milli, 200*milli), turns(150*milli, milli)); most != 0 {
			t.Fatalf("a machine that stalls has a strain of %d", most)
		}
	}
	for _, each := range []time.Duration{15 * milli, 40 * milli, 120 * milli, 400 * milli} {
		if turns(max(time.Second, 8*each), each); g.Level() != call.MaxStrain {
			t.Errorf("turns of %v make a strain of %d", each, g.Level())
		}
		if turns(1300*milli, milli); g.Level() != 0 {
			t.Errorf("after turns of %v, a strain of %d is left", each, g.Level())
		}
	}
}
