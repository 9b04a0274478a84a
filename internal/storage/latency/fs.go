package latency

import "github.com/cockroachdb/pebble/v2/vfs"

// FS returns a file system on which the gauge sees files opened, read, written and synced.
func (g *Gauge) FS(fs vfs.FS) vfs.FS {
	if g == nil {
		return fs
	}
	return timedFS{fs, g}
}

type timedFS struct {
	vfs.FS
	gauge *Gauge
}

func (fs timedFS) Unwrap() vfs.FS { return fs.FS }

func (fs timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.gauge.End(fs.gauge.Begin())
	return fs.timed(fs.FS.Create(name, category))
}

func (fs timedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.gauge.End(fs.gauge.BeginRead()) // a read waits for it, but it says little of their speed
	return fs.timed(fs.FS.Open(name, options...))
}

func (fs timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.gauge.End(fs.gauge.Begin())
	return fs.timed(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs timedFS) OpenDir(name string) (vfs.File, error) { return fs.timed(fs.FS.OpenDir(name)) }

func (fs timedFS) timed(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{file, fs.gauge}, nil
}

type timedFile struct {
	vfs.File
	gauge *Gauge
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.gauge.EndRead(f.gauge.BeginRead(), len(p))
	return f.File.ReadAt(p, offset)
}

func (f timedFile) Write(p []byte) (int, error) {
	defer f.gauge.End(f.gauge.Begin())
	return f.File.Write(p)
}

func (f timedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.gauge.End(f.gauge.Begin())
	return f.File.WriteAt(p, offset)
}

func (f timedFile) Sync() error {
	defer f.gauge.End(f.gauge.Begin())
	return f.File.Sync()
}

func (f timedFile) SyncData() error {
	defer f.gauge.End(f.gauge.Begin())
	return f.File.SyncData()
}
