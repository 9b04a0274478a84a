//go:build !linux

package dev

import (
	"os"
	"syscall"
)

// Other systems lack what system_linux.go relies on. Above all, nodes outlive a
// supervisor that is killed with SIGKILL.

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
func isBeingKilled(pid int) bool            { return syscall.Kill(pid, 0) != nil }
func shortPath(dir *os.File) string         { return dir.Name() }

func inMemory(string) bool { return false }
