package nice

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func TestEveryThreadGivesWay(t *testing.T) {
	const threads = 32
	GiveWay()
	var locked, ended sync.WaitGroup
	locked.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if raw, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err != nil || 20-raw != lowest {
				t.Errorf("a thread's niceness is %d: %v", 20-raw, err)
			}
		})
	}
	ended.Wait()
}
