// Package contention measures how much of the processor time that a process asks for is withheld from it.
package contention

import "github.com/prometheus/procfs"

// A Reading has the kernel's counts, in seconds. It is zero on a system that keeps none.
type Reading struct {
	// The process's threads have run, and waited for a processor.
	ran, waited float64
	// The processors that it may use have run, waited for their host, and been idle.
	machineRan, stolen, idle float64
}

// Read takes a reading of a process.
func Read(fs procfs.FS, pid int) (r Reading) {
	threads, _ := fs.AllThreads(pid)
	if len(threads) == 0 {
		return r
	}
	r = ReadMachine(fs, pid)
	for _, thread := range threads {
		s, _ := thread.Schedstat() // it may have just ended
		r.ran += float64(s.RunningNanoseconds) / 1e9
		r.waited += float64(s.WaitingNanoseconds) / 1e9
	}
	return r
}

// ReadMachine takes a cheaper one, which will do for TakenSince.
func ReadMachine(fs procfs.FS, pid int) (r Reading) {
	stat, _ := fs.Stat()
	process, _ := fs.Proc(pid)
	status, _ := process.NewStatus()
	for _, number := range status.CpusAllowedList {
		cpu := stat.CPU[int64(number)]
		r.machineRan += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		r.stolen += cpu.Steal
		r.idle += cpu.Idle + cpu.Iowait
	}
	return r
}

// WithheldSince returns the share, from 0 to 1, that has gone to other processes and other machines.
//
// Threads that wake each other wait about as long as they run, even beside an idle processor, so that much does not
// count. Nor does any wait of a process that runs more than all others together, which is its own load.
func (r Reading) WithheldSince(old Reading) float64 {
	ran, machineRan := r.ran-old.ran, r.machineRan-old.machineRan
	share := granted(machineRan, r.stolen-old.stolen)
	if 2*ran < machineRan {
		share *= min(1, 2*granted(ran, r.waited-old.waited))
	}
	return 1 - share
}

// TakenSince returns the share of the time in which the processors were not idle.
func (r Reading) TakenSince(old Reading) float64 {
	taken := r.machineRan - old.machineRan + r.stolen - old.stolen
	if taken <= 0 {
		return 0
	}
	return granted(taken, r.idle-old.idle)
}

func granted(ran, waited float64) float64 {
	if ran <= 0 || waited <= 0 { // a thread that ends takes its counts along
		return 1
	}
	return ran / (ran + waited)
}
