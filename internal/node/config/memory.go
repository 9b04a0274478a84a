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

// DefaultMemoryBytes is a third of what the heap may take, which is three quarters of
// the machine unless GOMEMLIMIT is lower.
func DefaultMemoryBytes() int64 {
	return max(min(MachineMemoryBytes()/4, heapLimitBytes()/3), MinMemoryBytes)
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
