package pin

import (
	"os"
	"runtime"
	"slices"
	"testing"
)

func TestMain(m *testing.M) { Main(func() { m.Run() }) }

// The main goroutine may be on another thread by the time of Main, unless this holds it.
func init() { runtime.LockOSThread() }

func TestTheKernelKeepsAPinnedThreadApartUntilItIsFreed(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	coresOf := func(thread int) []int { return linux{thread}.allowed() }
	all := coresOf(os.Getpid())
	var p Pin
	if Process.Hold(&p) == 0 {
		t.Skip("there is no core to spare")
	}
	p.Follow()
	if _, ok := Process.system.claim(p.core); ok || !slices.Equal(coresOf(currentThread()), []int{p.core}) {
		t.Errorf("core %d is not claimed, or the thread is on %v", p.core, coresOf(currentThread()))
	}
	Process.resweep()
	for _, thread := range Process.system.threads() {
		if thread != currentThread() && slices.Contains(coresOf(thread), p.core) {
			t.Errorf("thread %d may use the pinned core", thread)
		}
	}
	Process.Hold()
	for _, thread := range append(Process.system.threads(), os.Getpid()) {
		if cores := coresOf(thread); !slices.Equal(cores, all) {
			t.Errorf("thread %d is left on %v, of %v", thread, cores, all)
		}
	}
}
