//go:build !linux

package directio

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var unreadable = []syscall.Errno{syscall.EIO, syscall.EBADMSG}

// Use does nothing: only Linux gets direct I/O.
func Use(vfs.File, bool) {}

func set(vfs.File, bool) {}

// Reserve gives a file its blocks. If that fails, writes allocate.
func Reserve(f vfs.File, sizeBytes int) { _ = f.Preallocate(0, int64(sizeBytes)) }
