package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// MarkerName is the file that makes a folder a bucket. Only an operator creates it. Without it, the mount point of a
// share that is not mounted would seem to have lost every object, and new ones would go to the disk beneath.
const MarkerName = "homestead-bucket"

// A marker is the path of the file that a folder must have, or is empty for a bucket that needs none.
type marker string

// check gives no error that wraps ErrNotFound, as that would say that an object is lost.
func (m marker) check() error {
	if m == "" {
		return nil
	}
	_, err := os.Stat(string(m))
	folder, name := filepath.Dir(string(m)), filepath.Base(string(m))
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case name != MarkerName:
		return fmt.Errorf("%s no longer has its %s: if it is on a share, mount that again", folder, name)
	}
	quoted := func(path string) string { return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'" }
	return fmt.Errorf("%s has no file %s, so it is not a bucket. If it is on a share, mount that first. "+
		"If it is new, or is an earlier release's, run this as the user who writes to it: mkdir -p %s && touch %s", folder, name, quoted(folder), quoted(string(m)))
}

// CheckMarker fails for a folder that lacks its marker, as all of its calls would. It asks no server.
func CheckMarker(b Bucket) error {
	w, _ := b.(watched)
	return w.marker.check()
}

// MarkedBy returns the bucket with an object of its own in the place of a folder's marker. That suits a caller who
// goes on only if the object is there, and it works for a folder that has no marker and cannot be written.
func MarkedBy(b Bucket, object string) Bucket {
	w, ok := b.(watched)
	if !ok || w.marker == "" {
		return b
	}
	w.marker = marker(filepath.Join(filepath.Dir(string(w.marker)), object))
	return w
}
