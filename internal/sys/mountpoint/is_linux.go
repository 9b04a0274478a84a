package mountpoint

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Is reports whether an absolute path is a mount point. Before Linux 5.8, it misses a bind mount within one file system.
func Is(path string) bool {
	var own, parent unix.Stat_t
	var more unix.Statx_t
	if path == "/" || unix.Statx(unix.AT_FDCWD, path, 0, 0, &more) == nil && more.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return true
	}
	return unix.Stat(path, &own) == nil && unix.Stat(filepath.Dir(path), &parent) == nil && own.Dev != parent.Dev
}
