package dev

import (
	"hash/maphash"
	"time"
)

// MemoryDir is where Linux keeps files in memory.
const MemoryDir = "/dev/shm"

// A SlowDisk makes a node's writes take longer than the host's disk does.
type SlowDisk struct {
	// Emulated has all its writes wait for package diskem.
	Emulated bool
	Sync     time.Duration // added to each sync of its log
	// Stall is how long no sync ends, once in every second. Each disk draws the
	// moment anew each time, so that two seldom stall together.
	Stall time.Duration
}

// Delays returns a function that says how long to hold back a sync that has just
// ended, or nil if there is nothing to emulate.
func (d SlowDisk) Delays() func() time.Duration {
	if d.Sync+d.Stall == 0 {
		return nil
	}
	seed, began := maphash.MakeSeed(), time.Now()
	return func() time.Duration { return d.delay(seed, time.Since(began)) }
}

func (d SlowDisk) delay(seed maphash.Seed, now time.Duration) time.Duration {
	end := now + d.Sync
	second := end.Truncate(time.Second)
	stall := second + time.Duration(maphash.Comparable(seed, second)%uint64(max(1, time.Second-d.Stall)))
	if end >= stall {
		end = max(end, stall+d.Stall)
	}
	return end - now
}

// flags returns the flags of "homestead node" that ask for the disk.
func (d SlowDisk) flags() (flags []string) {
	if d.Emulated {
		flags = append(flags, "--emulate-disk")
	}
	if d.Sync+d.Stall != 0 {
		flags = append(flags, "--emulate-sync", d.Sync.String(), "--emulate-stall", d.Stall.String())
	}
	return flags
}
