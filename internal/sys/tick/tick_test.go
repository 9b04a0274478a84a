package tick

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeginAtDifferentTimesFallTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		often, seldom := map[time.Time]bool{}, make(chan time.Time, 20)
		go func() {
			defer close(seldom)
			time.Sleep(333 * time.Millisecond)
			Every(ctx, time.Second, func() { seldom <- time.Now() })
		}()
		Every(ctx, 100*time.Millisecond, func() { often[time.Now()] = true })
		together := 0
		for at := range seldom {
			if often[at] {
				together++
			}
		}
		if len(often) < 99 || len(often) > 100 || together < 9 {
			t.Errorf("one ran %d times, and %d of them with the other", len(often), together)
		}
	})
}
