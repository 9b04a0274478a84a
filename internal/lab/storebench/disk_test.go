package storebench

import (
	"io/fs"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4 << 10

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// A meteredDisk counts reads as the device would see them if the system cached nothing.
type meteredDisk struct {
	vfs.FS
	reads, pages atomic.Int64
}

func (d *meteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return meteredFile{file, d}, nil
}

type meteredFile struct {
	vfs.File
	disk *meteredDisk
}

// Fd keeps the store from reading the page cache by itself, which would not be counted.
func (meteredFile) Fd() uintptr { return vfs.InvalidFd }

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.reads.Add(1)
	f.disk.pages.Add((offset+int64(len(p))+pageBytes-1)/pageBytes - offset/pageBytes)
	return f.File.ReadAt(p, offset)
}

// usage returns what the process has spent so far.
func usage() (cpu time.Duration, writtenBytes int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), int64(u.Oublock) * 512
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// folderBytes returns the size of the files whose names match a pattern.
func folderBytes(dir, pattern string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && must(filepath.Match(pattern, entry.Name())) {
			if info, err := entry.Info(); err == nil { // files come and go
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
