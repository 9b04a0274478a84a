package bench

import (
	"os"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// keepApart gives the generator the last few of its cores, and the servers on this
// host the others, until release is called. On shared cores each delays the other,
// which adds 15 ms to the p99 of writes at 400,000 operations a second.
func (r *run) keepApart() (release func()) {
	var all unix.CPUSet
	if r.OwnCores == 0 || r.Servers == nil || len(r.Servers.LocalProcesses()) == 0 || unix.SchedGetaffinity(0, &all) != nil {
		return func() {}
	}
	if runtime.NumCPU() < 2*r.OwnCores {
		r.say("the generator shares the servers' cores: this host has fewer than %d", 2*r.OwnCores)
		return func() {}
	}
	own, rest := splitCores(all, r.OwnCores)
	evict := func() {
		for _, pid := range r.Servers.LocalProcesses() {
			moveThreads(pid, rest, all, own)
		}
	}
	evict()
	moveThreads(os.Getpid(), own, all)
	if r.Injector != nil {
		r.Injector = evictingInjector{r.Injector, evict}
	}
	r.say("the generator has %d of %d cores to itself", r.OwnCores, all.Count())
	return func() {
		moveThreads(os.Getpid(), all, own)
		for _, pid := range r.Servers.LocalProcesses() {
			moveThreads(pid, all, rest)
		}
	}
}

func splitCores(all unix.CPUSet, count int) (last, rest unix.CPUSet) {
	for core := 0; rest.Count()+last.Count() < all.Count(); core++ {
		switch {
		case !all.IsSet(core):
		case rest.Count() < all.Count()-count:
			rest.Set(core)
		default:
			last.Set(core)
		}
	}
	return last, rest
}

// moveThreads moves those of a process's threads that are on one of the given sets
// of cores. Any that an operator has put elsewhere stay there.
func moveThreads(pid int, to unix.CPUSet, from ...unix.CPUSet) {
	// A thread that starts meanwhile may inherit the old set.
	for moved := true; moved; {
		moved = false
		threads, _ := procfs.AllThreads(pid) // it may have ended
		for _, thread := range threads {
			var current unix.CPUSet
			if unix.SchedGetaffinity(thread.PID, &current) == nil && slices.Contains(from, current) {
				moved = unix.SchedSetaffinity(thread.PID, &to) == nil || moved
			}
		}
	}
}

// An evictingInjector sees to the nodes that a fault restarts, which begin on the
// cores of the process that starts them.
type evictingInjector struct {
	Injector
	evict func()
}

func (e evictingInjector) Fault(verb string, targets ...string) error {
	defer e.evict()
	return e.Injector.Fault(verb, targets...)
}
