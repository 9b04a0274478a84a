package history

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file copies a file to another folder as it is stored, without decoding its entries.

// AppendStored appends about so many bytes of a file, from the start of an entry on, and returns the
// start of the next. It verifies each entry, so that no damage is copied.
func (s *Sweep) AppendStored(buf []byte, f *File, offset, count int64) (_ []byte, next int64, err error) {
	start := int64(len(buf)) - offset
	padTo := func(end int64) { buf = append(buf, make([]byte, start+end-int64(len(buf)))...) }
	next = f.Bytes
	err = s.each(f, offset, func(at Pointer, raw []byte) (bool, error) {
		if at.Offset()-offset >= count {
			next = at.Offset()
			return false, nil
		}
		_, end := measure(raw)
		_, _, err := f.unwrap(at, raw)
		if err == nil {
			padTo(at.Offset())
			buf = append(buf, raw[:end]...)
		}
		return true, err
	})
	if err != nil {
		return nil, 0, err
	}
	padTo(next)
	return buf, next, nil
}

// Adopt gives a number in this folder to the copy of another folder's file, which also keeps its
// own name. The caller releases it. One that is missing or short is returned along with its Flaw.
//
// A checksum starts from the entry's address and the salt, combined by XOR. So a change of the
// salt makes up for the new number, and no entry is written again.
func (d *Folder) Adopt(path string, e Extent) (*File, error) {
	seed := func(n Number) uint32 { return new(Extent).checksum(n.Start().Address, nil) }
	f := &File{Extent: e, handle: d.claim(0)}
	if f.Number, f.Salt = f.number, e.Salt^seed(e.Number)^seed(f.number); f.Salt == 0 {
		defer f.Release()
		return d.Adopt(path, e)
	}
	if f.Dictionary.Length > 0 {
		f.Dictionary = f.Dictionary.In(f.Number)
	}
	_ = d.fs.Remove(f.Path()) // a stray, if anything
	err := vfs.LinkOrCopy(d.fs, path, f.Path())
	if err == nil || errors.Is(err, os.ErrNotExist) {
		err = f.load()
	}
	return f, err
}

// In returns the pointer to the same place in another file.
func (p Pointer) In(n Number) Pointer { return pointerTo(n, p.Offset(), int(p.Length)) }
