package activity

import (
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Memory returns the bytes in this process's heap, and those that it has resident. The latter is zero outside Linux.
func Memory() (heap, resident uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	if process, err := procfs.Self(); err == nil {
		if stat, err := process.Statm(); err == nil {
			resident = stat.ResidentBytes()
		}
	}
	return samples[0].Value.Uint64(), resident
}

// ProcessorTime returns what this process has used.
func ProcessorTime() (user, system time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}
