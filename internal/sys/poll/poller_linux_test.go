//go:build !portable

package poll

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyABusyLoopKeepsItsProcessor(t *testing.T) {
	const us = time.Microsecond
	var d duty
	var now time.Duration
	for _, c := range []struct {
		name        string
		work, sleep time.Duration
		busy        bool
	}{
		{"wide beats", 2000 * us, 10_000 * us, true},
		{"an idle node's ticks and heartbeats", 50 * us, 3000 * us, false},
		{"a client that awaits each reply", 20 * us, 80 * us, true},
		{"a few clients", 20 * us, 1000 * us, false},
	} {
		for pass := range 400 {
			now += c.sleep + c.work
			if busy := d.busy(now-c.work, now); pass >= 200 && busy != c.busy {
				t.Fatalf("%s: busy is %v", c.name, busy)
			}
		}
	}
}

func TestNoWakeUpIsLostBetweenBusyAndQuiet(t *testing.T) {
	l, random := run(t, must(NewDedicated())), rand.New(rand.NewPCG(1, 2))
	for range 40 {
		onLoop(t, l, func() { time.Sleep(shortSleep / sleepsPerWork) })
		for range random.IntN(3) {
			onLoop(t, l, func() {})
		}
		time.Sleep(shortSleep * time.Duration(random.IntN(5)) / 3)
		for range 3 {
			onLoop(t, l, func() {})
		}
	}
}

func TestOnlyALongStallHasTheKernelDateInput(t *testing.T) {
	const now = time.Hour
	for stall, want := range map[time.Duration]time.Duration{stallTime: now, briefStallTime: now - briefStallTime, briefStallTime + 1: 0} {
		l := &Loop{lookedAt: now - stall}
		l.noteStall(l.lookedAt, now)
		if l.noteLook(now); l.inputAt != want {
			t.Errorf("after a pass of %v, input is dated %v, want %v", stall, l.inputAt, want)
		}
		if l.noteLook(now + time.Second); l.inputAt != now+time.Second {
			t.Errorf("a pass of %v still counts after the next", stall)
		}
	}
}
