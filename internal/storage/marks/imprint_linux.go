package marks

import (
	"fmt"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ImprintOf sums up what no copy of a folder's files takes along: its inode, and its time of birth if the
// file system keeps one. The device's number is left out, as a reboot may change it. An imprint is never zero.
func ImprintOf(folder string) (uint64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(folder, &stat); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: folder, Err: err}
	}
	var more unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_BTIME, &more); err != nil || more.Mask&unix.STATX_BTIME == 0 {
		more = unix.Statx_t{}
	}
	return xxhash.Sum64(fmt.Append(nil, stat.Ino, more.Btime.Sec, more.Btime.Nsec)) | 1, nil
}
