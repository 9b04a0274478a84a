package config

import (
	"cmp"
	"math"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// MachineMemoryBytes is the machine's memory, or the control group's limit if that is
// lower. It is zero if the system does not say.
func MachineMemoryBytes() int64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
}

// heapLimitBytes is the limit that GOMEMLIMIT sets, if any.
func heapLimitBytes() int64 {
	if os.Getenv("GOMEMLIMIT") == "" {
		return math.MaxInt64
	}
	return debug.SetMemoryLimit(-1) // as the runtime has read it
}

// DefaultMemoryBytes returns the memory setting for each of some processes that share this machine.
func DefaultMemoryBytes(processes int) int64 {
	return defaultMemoryBytes(MachineMemoryBytes(), heapLimitBytes(), int64(processes))
}

// defaultMemoryBytes gives caches a quarter of a machine. A process that has a large one to itself takes up to
// half, as its buffers and garbage do not grow with its caches.
func defaultMemoryBytes(machine, heapLimit, processes int64) int64 {
	bytes := machine / 4
	if processes == 1 {
		bytes = max(bytes, min(machine-6<<30, machine/2))
	}
	return max(min(bytes, heapLimit/3)/processes, MinMemoryBytes)
}

// BorrowedMemoryBytes returns how much of a memory setting is beyond a quarter of this machine. The caches
// give that up to the log's index, which after a long lag would otherwise leave calls no room.
func BorrowedMemoryBytes(memoryBytes int64) int64 {
	return max(0, memoryBytes-cmp.Or(MachineMemoryBytes(), math.MaxInt64)/4)
}

// checkMemory refuses caches that could not fit. They fill slowly, so the process would
// otherwise be killed, or do nothing but collect garbage, long after it was deployed.
func (p *problems) checkMemory(bytes int64) {
	require := func(limit int64, whose string) {
		p.require(bytes <= limit, "memory is %s, and %s only %s", humanize.IBytes(uint64(bytes)), whose, humanize.IBytes(uint64(limit)))
	}
	require(cmp.Or(MachineMemoryBytes(), math.MaxInt64), "this machine or its control group has")
	require(heapLimitBytes(), "GOMEMLIMIT allows")
}
