package node

import (
	"testing"
	"time"
)

func TestOnlyManyWritesMakeClientsWait(t *testing.T) {
	for _, c := range []struct {
		shardLoad, passedWrites float64
		want                    time.Duration
	}{
		{0, 0, 0}, {0, 300, 0}, {0.1, 0, 500 * time.Microsecond}, {4, 0, mostPatience},
		{0, 2000, 1500 * time.Microsecond}, {0.1, 1000, 1250 * time.Microsecond}, {4, 1e6, mostPassingPatience},
	} {
		if got := patienceFor(c.shardLoad, c.passedWrites); got != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}
