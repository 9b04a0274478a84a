//go:build !linux

package nice

import "syscall"

// GiveWay gives the process the lowest priority, as far as it can.
func GiveWay() { _ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowest) }
