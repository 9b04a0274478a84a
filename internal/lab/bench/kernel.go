package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// microsPerTick is the unit of CPU time in /proc.
const microsPerTick = 10_000

// ProcessTotals returns what the kernel has counted for a process on this host,
// as far as /proc shows it.
func ProcessTotals(pid int) results.Totals {
	totals := results.Totals{}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return totals
	}
	if stat, err := process.Stat(); err == nil {
		totals[results.KernelMicros] = float64(stat.STime) * microsPerTick
	}
	if io, err := process.IO(); err == nil {
		totals[results.BytesRead], totals[results.BytesWritten] = float64(io.ReadBytes), float64(io.WriteBytes)
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil {
			totals[results.ContextSwitches] += float64(status.TotalCtxtSwitches())
		}
	}
	return totals
}

// DeviceTotals names the block device that holds a folder, and returns what the
// kernel has counted for it. It counts requests for no single process.
func DeviceTotals(dir string) (device string, _ results.Totals) {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return "", nil
	}
	number := uint64(stat.Dev) //nolint:unconvert // its type differs between systems
	device = fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
	counts, _ := os.ReadFile("/sys/dev/block/" + device + "/stat")
	first, _, _ := strings.Cut(strings.TrimSpace(string(counts)), " ")
	reads, err := strconv.ParseFloat(first, 64)
	if err != nil {
		return "", nil
	}
	return device, results.Totals{results.DeviceReads: reads}
}

// stolenSeconds returns how long this host's cores have had work while its hypervisor
// ran something else, if the kernel says.
func stolenSeconds() (_ float64, known bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	stat, err := proc.Stat()
	return stat.CPUTotal.Steal, err == nil
}
