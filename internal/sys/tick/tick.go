// Package tick times a process's periodic chores so that they fall together.
//
// Waking an idle process costs more than most chores do. So all ticks are at multiples of their intervals from one
// instant. That is drawn at random, lest all processes of a machine do theirs at once, from among those of the heartbeats.
package tick

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
)

var offset = rand.N(time.Minute).Truncate(timing.Heartbeat)

// Until returns the time to the next tick. A step of the wall clock can make one come early, but none late.
func Until(interval time.Duration) time.Duration {
	return interval - (time.Duration(time.Now().UnixNano())+offset).Abs()%interval
}

// Every calls f at each tick, until ctx ends. If a call outlasts a tick, the next follows at once.
func Every(ctx context.Context, interval time.Duration, f func()) {
	timer := time.NewTimer(Until(interval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(next(interval))
		f()
	}
}

// next passes over a tick that is very near, as the last timer may have fired just before it by the wall clock.
func next(interval time.Duration) time.Duration {
	wait := Until(interval)
	if wait < interval/8 {
		wait += interval
	}
	return wait
}
