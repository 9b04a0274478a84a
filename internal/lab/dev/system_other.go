//go:build !linux

package dev

import (
	"io"
	"os"
	"syscall"
)

// Other systems lack what system_linux.go relies on. Above all, nodes outlive a
// supervisor that is killed with SIGKILL.

const canShareBoundPorts = false

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
func isBeingKilled(pid int) bool            { return syscall.Kill(pid, 0) != nil }
func shortPath(dir *os.File) string         { return dir.Name() }

func claimPort(uint16) (io.Closer, error) { return io.NopCloser(nil), nil }
