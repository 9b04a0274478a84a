// Package blockdev gives tests a disk that fails as real ones do, under a real file system.
//
// It is a loop device over one file, which this process serves through FUSE. Writes stay in a
// volatile cache until the kernel sends a flush. So it sees what no fault at the level of Go's
// files can: direct I/O, raw system calls, and the file system's own journal. It needs Linux and root.
package blockdev
