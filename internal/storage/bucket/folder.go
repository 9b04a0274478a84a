package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A Folder is a Bucket whose objects are files that only their owner can read.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// Put implements Bucket.
func (f Folder) Put(ctx context.Context, name string, data []byte) error {
	return f.PutFrom(ctx, name, contentOf(data))
}

// PutFrom implements Bucket.
func (f Folder) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	if err := errors.Join(ctx.Err(), makeDurably(filepath.Dir(f.path(name)))); err != nil {
		return err
	}
	return atomicfile.CopyDurably(f.path(name), content, 0o600)
}

// Target returns the object that a listed name is of. A Folder also lists the file that
// a Put is writing, which stays for good if its process is killed.
func Target(listed string) string {
	if end := strings.LastIndexByte(listed, '-'); end > 0 && listed[0] == '.' {
		return listed[1:end]
	}
	return listed
}

func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	} else if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncEntry(dir)
}

// Get implements Bucket.
func (f Folder) Get(_ context.Context, name string) ([]byte, error) { return os.ReadFile(f.path(name)) }

// GetRange implements Bucket.
func (f Folder) GetRange(_ context.Context, name string, offset, bytes int64) ([]byte, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data := make([]byte, bytes)
	if _, err = file.ReadAt(data, offset); errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s: %w", file.Name(), io.ErrUnexpectedEOF)
	}
	return data, err
}

// List implements Bucket.
func (f Folder) List(_ context.Context, folder, after string) (objects []Object, _ error) {
	entries, err := os.ReadDir(f.path(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		o := Object{Name: e.Name()}
		if e.IsDir() {
			o.Name += "/"
		}
		if o.Name <= after || folder+o.Name == MarkerName {
			continue
		}
		if info, err := e.Info(); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		} else if !e.IsDir() {
			o.Bytes = info.Size()
		}
		objects = append(objects, o)
	}
	slices.SortFunc(objects, compareNames)
	return objects, nil
}

// Delete implements Bucket. As in S3, a folder goes with its last object.
func (f Folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for dir := path.Dir(name); dir != "." && os.Remove(f.path(dir)) == nil; {
		dir = path.Dir(dir)
	}
	return nil
}
