package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// Write writes all of p, which is not empty, at an offset.
func (w *Writer) Write(f vfs.File, p []byte, offset int64) error { return w.write(f, p, offset, false) }

// WriteAndSync also makes the file's data durable.
func (w *Writer) WriteAndSync(f vfs.File, p []byte, offset int64) error {
	return w.write(f, p, offset, true)
}

func writePlainly(f vfs.File, p []byte, offset int64, durable bool) error {
	if _, err := f.WriteAt(p, offset); err != nil || !durable {
		return err
	}
	return f.SyncData()
}
