package latency

import (
	"testing"
	"time"
)

// The disk does two reads in a millisecond.
func TestOnlyAQueueThatStaysLongRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		arrivals int
		stall    time.Duration
		refuses  bool
	}{
		"a stall":  {1, 400 * time.Millisecond, false},
		"overload": {4, 0, true},
	} {
		var (
			limit   QueueLimit
			queue   []time.Duration
			refused bool
		)
		for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
			for range c.arrivals {
				if len(queue) > 0 && limit.Refuses(now-queue[0], now) {
					refused = true
				} else {
					queue = append(queue, now)
				}
			}
			if waited := now - queue[0]; now > 3*time.Second && waited > 3*LongQueue {
				t.Fatalf("%s: at %v, a read has waited %v", name, now, waited)
			}
			if now >= c.stall {
				queue = queue[min(2, len(queue)):]
			}
		}
		if refused != c.refuses {
			t.Errorf("%s: it refuses is %v", name, refused)
		}
	}
}
