package dev

import (
	"hash/maphash"
	"testing"
	"time"
)

func TestASlowDiskStallsOnceInEverySecond(t *testing.T) {
	disk, seed := SlowDisk{Sync: time.Millisecond, Stall: 40 * time.Millisecond}, maphash.MakeSeed()
	const seconds = 100
	stalls, moments := 0, map[time.Duration]bool{}
	for now := time.Duration(0); now < seconds*time.Second; {
		delay := disk.delay(seed, now)
		if delay < disk.Sync || delay > disk.Sync+disk.Stall || delay > disk.Sync && delay < disk.Stall {
			t.Fatalf("a sync at %v takes %v longer", now, delay)
		}
		if delay > disk.Sync {
			stalls, moments[(now%time.Second).Truncate(disk.Stall)] = stalls+1, true
		}
		now += delay
	}
	if stalls < seconds || stalls > seconds+1 || len(moments) < 10 {
		t.Errorf("%d stalls in %d s, at %d different moments", stalls, seconds, len(moments))
	}
}
