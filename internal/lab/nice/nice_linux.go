package nice

import (
	"os"
	"strconv"
	"syscall"
)

// GiveWay gives the process the lowest priority, as far as it can.
func GiveWay() {
	// Each thread has its own, which a new one takes from its creator.
	done := map[string]bool{}
	for more := true; more; {
		more = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && !done[thread.Name()] {
				done[thread.Name()], more = true, true
				_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, lowest) // it may have ended
			}
		}
	}
}
