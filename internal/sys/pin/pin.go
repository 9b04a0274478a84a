// Package pin gives a busy reactor a core of its own, where that helps.
//
// A kernel may wake a thread on a core that is in use, although most are idle. In a virtual machine
// it often does, and the thread then waits for the rest of another's slice, which is up to 4 ms.
// A pinned thread is always woken on its own core, and the process's other threads are kept off that.
//
// A reactor cannot be locked to its thread, since its coroutines move to other goroutines. So the pin follows it.
// The main thread is left alone. It shows which cores the process may use, however often an operator changes those.
package pin

import (
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A system is what pins need of the kernel. Its calls fail only for threads that have ended and cores that
// have gone, which the next sweep makes good.
type system interface {
	// allowed returns the main thread's cores.
	allowed() []int
	// threads returns all the others.
	threads() []int
	confine(thread int, cores []int)
	// claim keeps other processes on the machine from pinning to a core, or to its twin.
	claim(core int) (_ io.Closer, ok bool)
}

// A Set is a process's pins. Any goroutine may use it.
type Set struct {
	system system // nil where nothing can be pinned

	mu     sync.Mutex
	pins   []*Pin // that have cores
	shared []int  // the cores of all other threads
	// hadPins, before the last Hold, calls for one more sweep: that one may have missed a thread that was being made.
	hadPins bool
}

// A Pin is one goroutine's. The zero value has no core.
type Pin struct {
	set atomic.Pointer[Set] // while it has a core
	// thread is the one that is on that core, or zero.
	thread atomic.Int64
	// threads is how many the process had, as of the last Follow.
	threads int

	// The set's lock guards these.
	core  int
	claim io.Closer
}

// Follow moves the pin to the caller's thread. Its goroutine calls it after each piece of work.
func (p *Pin) Follow() {
	s := p.set.Load()
	if s == nil {
		return
	}
	s.follow(p, currentThread())
	// A thread starts on the cores of the one that made it.
	if threads, _ := runtime.ThreadCreateProfile(nil); threads != p.threads {
		p.threads = threads
		go s.resweep()
	}
}

func (s *Set) follow(p *Pin, thread int) {
	if p.thread.Load() == int64(thread) {
		return
	}
	// The thread may starve on its new core, so it takes no lock there that Hold would need to free it.
	if core, ok := s.transfer(p, thread); ok {
		if s.system.confine(thread, []int{core}); p.thread.Load() != int64(thread) {
			s.resweep()
		}
	}
}

// transfer makes a thread a pin's, and frees the one that was. It never waits for a sweep.
func (s *Set) transfer(p *Pin, thread int) (core int, ok bool) {
	if !s.mu.TryLock() {
		return 0, false
	}
	defer s.mu.Unlock()
	if p.set.Load() == nil {
		return 0, false
	}
	for _, other := range s.pins {
		other.thread.CompareAndSwap(int64(thread), 0)
	}
	if former := p.thread.Swap(int64(thread)); former != 0 {
		s.system.confine(int(former), s.shared)
	}
	return p.core, true
}

// Hold gives cores to some pins, as far as there are any, and takes them from all others. Half of the
// process's cores stay shared. It returns how many pins have one.
func (s *Set) Hold(wanted ...*Pin) (held int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.system == nil || len(s.pins)+len(wanted) == 0 && !s.hadPins {
		return 0
	}
	s.hadPins = len(s.pins) > 0
	allowed := s.system.allowed()
	wanted = wanted[:min(len(wanted), len(allowed)/2)]
	s.pins = slices.DeleteFunc(s.pins, func(p *Pin) bool {
		if slices.Contains(wanted, p) && slices.Contains(allowed, p.core) {
			return false
		}
		p.set.Store(nil)
		p.thread.Store(0)
		_ = p.claim.Close() // nothing was written to it
		return true
	})
	for _, p := range wanted {
		if p.set.Load() == nil {
			s.place(p, allowed)
		}
	}
	s.sweep(allowed)
	return len(s.pins)
}

// place draws a core, as processes in other containers do not see the claims.
func (s *Set) place(p *Pin, allowed []int) {
	for _, i := range rand.Perm(len(allowed)) {
		if claim, ok := s.system.claim(allowed[i]); ok {
			p.core, p.claim, s.pins = allowed[i], claim, append(s.pins, p)
			p.set.Store(s)
			return
		}
	}
}

func (s *Set) resweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep(s.system.allowed())
}

// sweep puts every thread where it belongs.
func (s *Set) sweep(allowed []int) {
	s.shared = slices.DeleteFunc(allowed, func(core int) bool {
		return slices.ContainsFunc(s.pins, func(p *Pin) bool { return p.core == core })
	})
	for _, thread := range s.system.threads() {
		if i := slices.IndexFunc(s.pins, func(p *Pin) bool { return p.thread.Load() == int64(thread) }); i >= 0 {
			s.system.confine(thread, []int{s.pins[i].core})
		} else {
			s.system.confine(thread, s.shared)
		}
	}
}

// Process has the pins of this process. It gives them cores only under Main.
var Process Set

// Main runs a program on other threads than its main one, and returns when that does.
func Main(program func()) {
	runtime.LockOSThread()
	Process.system = mainThreadsSystem()
	done := make(chan struct{})
	go func() {
		program()
		close(done) // not in a panic, which would then race with an orderly exit
	}()
	<-done
}
