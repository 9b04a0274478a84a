package directio

import (
	"errors"
	"slices"
	"syscall"
)

// Unreadable reports whether a read failed because of what is on the disk. A worn sector does not
// return wrong bytes, and nor does a file system that has checksums of its own.
func Unreadable(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && slices.Contains(unreadable, errno)
}
