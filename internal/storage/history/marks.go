package history

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// Marks say which entries of some files are live, in a bit for each minEntryBytes. With them a
// file is read from start to end, where following the pointers would take a read for each.
type Marks map[Number]*marked

type marked struct {
	starts    []uint64
	liveBytes int64
}

// Mark notes a pointer into a set. To do so twice changes nothing.
func (m Marks) Mark(files *Set, at Pointer) error {
	of := m[at.File()]
	if of == nil {
		f := files.Find(at.File())
		if f == nil {
			return at.damaged("is missing")
		}
		of = &marked{starts: make([]uint64, f.Bytes/minEntryBytes/64+1)}
		m[f.Number] = of
	}
	bit := at.Offset() / minEntryBytes
	if bit/64 >= int64(len(of.starts)) {
		return at.damaged("is past the end")
	}
	if word := &of.starts[bit/64]; *word&(1<<(bit%64)) == 0 {
		*word |= 1 << (bit % 64)
		of.liveBytes += int64(at.Length)
	}
	return nil
}

// LiveBytes returns the size of a file's marked entries.
func (m Marks) LiveBytes(n Number) int64 {
	if of := m[n]; of != nil {
		return of.liveBytes
	}
	return 0
}

// DeadBytes returns about how much it would free to move those to another file.
func (m Marks) DeadBytes(e Extent) int64 {
	if m[e.Number] == nil {
		return e.Bytes
	}
	return max(0, e.Bytes-m.LiveBytes(e.Number)-int64(e.Dictionary.Length)-directio.BlockBytes)
}

// next returns the first offset of the first marked stretch that ends after an offset.
func (of *marked) next(offset int64) (start int64, found bool) {
	for bit := offset / minEntryBytes; of != nil && bit/64 < int64(len(of.starts)); bit = bit/64*64 + 64 {
		if word := of.starts[bit/64] >> (bit % 64); word != 0 {
			return (bit + int64(bits.TrailingZeros64(word))) * minEntryBytes, true
		}
	}
	return 0, false
}

// A Sweep reads marked entries in the order in which they lie.
type Sweep struct {
	Marks Marks
	Pacer Pacer

	file   *File
	offset int64 // of the buffer
	buffer []byte
}

// Visit reads a file's marked entries from an offset on, which is zero or that of one of them,
// until visit returns false. The key and the value are valid only during the call.
func (s *Sweep) Visit(f *File, offset int64, visit func(at Pointer, key, value []byte) bool) error {
	of := s.Marks[f.Number]
	for wanted, more := of.next(offset); more; {
		at := pointerTo(f.Number, offset, 0)
		head, err := s.read(f, offset, binary.MaxVarintLen32)
		if err != nil {
			return err
		}
		_, end := measure(head)
		switch {
		case offset >= wanted+minEntryBytes || len(head) == 0 || head[0] != 0 && (end == 0 || offset+int64(end) > f.Bytes):
			return at.damaged("is not where an entry starts")
		case head[0] == 0:
			offset = int64(directio.RoundUp(int(offset) + 1))
			continue
		}
		if at.Length = uint32(max(end, minEntryBytes)); offset < wanted {
			offset += int64(at.Length)
			continue
		}
		raw, err := s.read(f, offset, end)
		if err != nil {
			return err
		}
		key, value, err := f.Decode(at, raw)
		if err != nil || !visit(at, key, value) {
			return err
		}
		offset += int64(at.Length)
		wanted, more = of.next(wanted + minEntryBytes)
	}
	return nil
}

// VisitAll is Visit for a plain writer's file, in which every entry counts.
func (s *Sweep) VisitAll(f *File, offset int64, visit func(at Pointer, key, value []byte) bool) error {
	for offset < f.Bytes {
		at, blockLeft := pointerTo(f.Number, offset, 0), directio.RoundUp(int(offset)+1)-int(offset)
		raw, err := s.read(f, offset, max(blockLeft, binary.MaxVarintLen32))
		if err != nil {
			return err
		}
		_, end := measure(raw)
		if end == 0 && blockLeft < directio.BlockBytes && len(raw) >= blockLeft && slices.Max(raw[:blockLeft]) == 0 {
			offset += int64(blockLeft) // padding, which never fills a block
			continue
		} else if end == 0 || offset+int64(end) > f.Bytes {
			return at.damaged("is not where an entry starts")
		}
		if raw, err = s.read(f, offset, end); err != nil {
			return err
		}
		at.Length = uint32(max(end, minEntryBytes))
		key, value, err := f.Decode(at, raw)
		if err != nil || !visit(at, key, value) {
			return err
		}
		offset += int64(at.Length)
	}
	return nil
}

// read returns at least so many bytes from an offset on, if the file has them.
func (s *Sweep) read(f *File, offset int64, least int) (_ []byte, err error) {
	if s.file != f || offset < s.offset || offset+int64(least) > s.offset+int64(len(s.buffer)) {
		size := max(least, int(min(int64(s.Pacer.StepBytes()), f.Bytes-offset)))
		s.file, s.offset, s.buffer = f, offset, slices.Grow(s.buffer[:0], size)
		s.Pacer.Step(func() { s.buffer, err = f.readAt(s.buffer[:size], offset) })
	}
	return s.buffer[offset-s.offset:], err
}
