package poll

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkBusyLoop works for half of each millisecond, and counts how often it finds itself on another thread.
func BenchmarkBusyLoop(b *testing.B) {
	l, err := NewDedicated()
	if err != nil {
		b.Fatal(err)
	}
	var timer *Timer
	passes, moves, thread := 0, 0, 0
	timer = l.NewTimer(func() {
		if now := unix.Gettid(); now != thread {
			thread, moves = now, moves+1
		}
		for end := Now() + time.Millisecond/2; Now() < end; {
			continue
		}
		timer.Set(Now() + time.Millisecond/2)
		if passes++; passes == b.N {
			l.Stop()
		}
	})
	timer.Set(Now())
	l.Run(nil)
	b.ReportMetric(float64(moves)/b.Elapsed().Seconds(), "moves/s")
}
