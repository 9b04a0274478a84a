package dev

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes have the kernel kill a node when its supervisor dies, even a
// paused one. Its own process group spares it the terminal's Ctrl-C, so that
// the supervisor can stop it in good order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// isBeingKilled reports whether a process is gone or was sent SIGKILL. A large
// one takes a while to end, and whoever killed it may already ask for its start.
func isBeingKilled(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return true
	}
	for line := range strings.Lines(string(status)) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		// A process that is being reaped shows no threads, and no signals.
		if key == "State" && strings.HasPrefix(value, "Z") || key == "Threads" && value == "0" {
			return true
		}
		if key == "ShdPnd" {
			pending, _ := strconv.ParseUint(value, 16, 64)
			return pending&(1<<(syscall.SIGKILL-1)) != 0
		}
	}
	return false
}

func inMemory(dir string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(dir, &volume) == nil && volume.Type == unix.TMPFS_MAGIC
}

// shortPath names an open folder briefly, since a socket's path has room for
// only about 100 bytes.
func shortPath(dir *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", dir.Fd()) }
