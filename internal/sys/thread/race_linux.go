//go:build race

package thread

import "syscall"

// The race detector crashes if it is called from inside a system call, as coverage counters would.
// So in its builds a thread is a plain goroutine.

func enter() {}
func leave() {}

//go:nosplit
//go:norace
func call(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	n, _, errno := syscall.Syscall6(trap, a, b, c, d, 0, 0)
	return n, errno
}
