package history

import (
	"errors"
	"strings"
)

// Whoever holds a file's pointers may save an index beside it, which is deleted along with it.
const indexSuffix = ".index"

func (d *Folder) indexPath(n Number) string {
	return strings.TrimSuffix(d.path(n), suffix) + indexSuffix
}

// RemoveIndex deletes a file's index, if it has one.
func (d *Folder) RemoveIndex(n Number) { _ = d.fs.Remove(d.indexPath(n)) } // or else it is a stray

// WriteIndex replaces the file's index with whole blocks. A crash may leave any part of them.
func (f *File) WriteIndex(blocks []byte, pacer Pacer) error {
	f.folder.RemoveIndex(f.Number)
	out, err := Append(f.folder.fs, f.folder.indexPath(f.Number), 0, pacer)
	if err != nil {
		return err
	}
	return errors.Join(out.Write(blocks), out.Sync(), out.Close())
}

// ReadIndex returns so many bytes of it, or all the rest if that is negative.
func (f *File) ReadIndex(offset int64, size int) ([]byte, error) {
	file, err := f.folder.fs.Open(f.folder.indexPath(f.Number))
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // it is only read
	if size < 0 {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		size = int(min(max(0, info.Size()-offset), MaxFileBytes))
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, offset)
	return data, err
}
