package directio

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Shorten gives back the blocks that Reserve took, beyond a size. If that fails, the file keeps them.
func Shorten(f vfs.File, sizeBytes int) {
	if f.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(f.Fd()), int64(sizeBytes))
	}
}
