package lsm

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// To erase a bank, Pebble has to open each table of format 4 that reaches into the other, even one that has
// nothing to keep. So one that cannot be opened is shown to it as a husk: a table that opens, and whose only
// block spans every key and cannot be read. Readers meet the damage as before, and the erasure drops the table.
type husk struct {
	vfs.File // the table's own, which is what a copy of the folder gets
	image    []byte
	damage   error
}

func newHusk(file vfs.File, options sstable.WriterOptions, damage error) (vfs.File, error) {
	var image objstorage.MemObj
	options.FilterPolicy = nil // which would answer that a key is absent
	w := sstable.NewWriter(&image, options)
	if err := errors.Join(w.Set([]byte{0}, nil), w.Set(bytes.Repeat([]byte{0xff}, 8), nil), w.Close()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return husk{file, image.Data(), damage}, nil
}

func (h husk) ReadAt(p []byte, offset int64) (int, error) {
	if offset == 0 || offset+int64(len(p)) > int64(len(h.image)) {
		return 0, h.damage
	}
	return copy(p, h.image[offset:]), nil
}

func (h husk) Stat() (vfs.FileInfo, error) {
	info, err := h.File.Stat()
	return resized{info, int64(len(h.image))}, err
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }

// An outline has what probe has read of a table that may yet be cut. It stays in memory, as
// Pebble keeps the file open, and so cannot be given a husk if that decays.
type outline map[extent][]byte

type extent struct {
	offset int64
	length int
}

type outlinedFile struct {
	vfs.File
	outline outline
	learns  bool
}

func (f outlinedFile) ReadAt(p []byte, offset int64) (int, error) {
	if kept, found := f.outline[extent{offset, len(p)}]; found {
		return copy(p, kept), nil
	}
	n, err := f.File.ReadAt(p, offset)
	if f.learns && n == len(p) {
		f.outline[extent{offset, n}] = bytes.Clone(p)
	}
	return n, err
}

// probe reads what Pebble needs of a table in order to cut it.
func probe(file vfs.File, options sstable.ReaderOptions) error {
	readable, err := sstable.NewSimpleReadable(borrowed{file})
	if err != nil {
		return err
	}
	ctx := context.Background()
	table, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		return err
	}
	_, unlisted := table.Layout()
	deletions, err := table.NewRawRangeDelIter(ctx, sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions != nil {
		deletions.Close()
	}
	return cmp.Or(unlisted, err, table.Close())
}

type borrowed struct{ vfs.File }

func (borrowed) Close() error { return nil }
