//go:build !linux

package verify

import "syscall"

// Only Linux can have the kernel end a child along with its parent.
func diesWithParent() *syscall.SysProcAttr { return nil }
