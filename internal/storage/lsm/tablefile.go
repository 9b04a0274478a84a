package lsm

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/sys/directio"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// tableFS creates tables as tableFiles, and opens files as checkedFiles.
type tableFS struct {
	vfs.FS
	pacer *pace.Pacer
	gauge *latency.Gauge
	known knownTables
	// These are Pebble's, if it reads and merges through this.
	options     *pebble.Options
	urgency     func() float64
	windowBytes int // see mergedFile
	// newWriter takes files of its own.
	newWriter func() (*directio.Writer, error)
}

func (e *PebbleEngine) tableFS(known knownTables) *tableFS {
	return &tableFS{e.FS, e.Pace, e.Gauge, known, nil, nil, mergeWindowBytes(e.BlockCacheBytes), directio.NewWriter}
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

func (fs *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble names a new manifest in a marker before it has synced the manifest's own name.
	if strings.HasPrefix(fs.PathBase(name), ManifestMarker) {
		if err := history.SyncDir(fs.FS, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, TableSuffix) {
		return file, err
	}
	disk, err := openfiles.Persist(fs.newWriter)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	directio.Use(file, true)
	f := &tableFile{File: file, disk: disk, buffer: directio.Borrow(), pacer: fs.pacer, breathe: func() {}, gauge: fs.gauge}
	if fs.urgency != nil { // so it is a merge's, which can be held up only here
		worker := fs.pacer.Upkeep.NewMerger(fs.urgency)
		f.pacer, f.breathe = worker, worker.Breathe
	}
	return f, nil
}

// A tableFile is written once, from start to end. Pebble would hand it to the
// page cache a block at a time, and flush it all at once. Direct writes take a
// fraction of the CPU, and can be paced.
type tableFile struct {
	vfs.File
	disk      *directio.Writer
	buffer    []byte
	fullBytes int // of the buffer
	pacer     history.Pacer
	breathe   func()
	gauge     *latency.Gauge
}

func (f *tableFile) Write(p []byte) (int, error) {
	f.breathe()
	for rest := p; len(rest) > 0; {
		if len(f.buffer) == 0 {
			f.fullBytes = f.pacer.StepBytes()
		}
		n := min(len(rest), f.fullBytes-len(f.buffer))
		f.buffer, rest = append(directio.Grow(f.buffer, n), rest[:n]...), rest[n:]
		if len(f.buffer) == f.fullBytes {
			if err := f.flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

func (f *tableFile) flush() (err error) {
	if len(f.buffer) == 0 {
		return nil
	}
	if len(f.buffer) < f.fullBytes {
		directio.Use(f.File, false) // the end of the file is not aligned
	}
	f.pacer.Step(func() {
		defer f.gauge.End(f.gauge.Begin()) // as it goes by the file's descriptor
		err = f.disk.Write(f.File, f.buffer)
	})
	f.buffer = f.buffer[:0]
	return err
}

func (f *tableFile) flushThen(next func() error) error {
	if err := f.flush(); err != nil {
		return err
	}
	return next()
}

func (f *tableFile) Sync() error     { return f.flushThen(f.File.Sync) }
func (f *tableFile) SyncData() error { return f.flushThen(f.File.SyncData) }

func (f *tableFile) Close() error {
	defer f.disk.Close()
	err := f.flush()
	directio.Return(f.buffer)
	f.buffer = nil
	return errors.Join(err, f.File.Close())
}

// SyncTo is a hint to start writing back, and direct writes need none.
func (f *tableFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
