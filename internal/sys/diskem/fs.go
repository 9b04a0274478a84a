package diskem

import "github.com/cockroachdb/pebble/v2/vfs"

// FS returns a file system whose writes and syncs wait for the disk.
func FS(fs vfs.FS) vfs.FS { return emulatedFS{fs} }

type emulatedFS struct{ vfs.FS }

func (fs emulatedFS) Unwrap() vfs.FS { return fs.FS }

func (fs emulatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return emulated(fs.FS.Create(name, category))
}

func (fs emulatedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return emulated(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs emulatedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return emulated(fs.FS.ReuseForWrite(from, to, category))
}

func (fs emulatedFS) OpenDir(name string) (vfs.File, error) { return emulated(fs.FS.OpenDir(name)) }

func emulated(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return emulatedFile{file}, nil
}

type emulatedFile struct{ vfs.File }

func (f emulatedFile) Write(p []byte) (int, error) {
	Wait(len(p), 0)
	return f.File.Write(p)
}

func (f emulatedFile) WriteAt(p []byte, offset int64) (int, error) {
	Wait(len(p), 0)
	return f.File.WriteAt(p, offset)
}

func (f emulatedFile) Sync() error {
	Wait(0, 1)
	return f.File.Sync()
}

func (f emulatedFile) SyncData() error {
	Wait(0, 1)
	return f.File.SyncData()
}
