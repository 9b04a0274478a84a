package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A Sweep reads entries in the order in which they lie.
type Sweep struct {
	Marks Marks
	Pacer Pacer
	Tally Tally
	// Rescuing has VisitAll pass over damaged entries. It ends without an error where it cannot find the next.
	Rescuing bool
	// Dead, unless nil, has Next and Locate pass over some entries.
	Dead func(Pointer) bool

	file    *File
	offset  int64 // of the buffer
	buffer  []byte
	decoder Decoder
}

// A Tally counts a file's entries up to where a sweep has stopped. One that goes on from
// anywhere else first has to count them again.
type Tally struct {
	number          Number
	salt            uint32
	offset, entries int64
}

// Visit reads a file's marked entries from an offset on, which is zero or that of one that it has
// come to before, until visit returns false. The key and the value are valid only during the call.
// Only the end of the file shows that they all were the ones that were marked.
func (s *Sweep) Visit(f *File, offset int64, visit func(at Pointer, key, value []byte) bool) error {
	of := s.Marks[f.Number]
	for wanted, more := of.next(offset); more; {
		if wanted/skipBytes > offset/skipBytes {
			offset = of.firsts[wanted/skipBytes] - 1
		}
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
		key, value, err := s.Read(f, at)
		if err == nil && offset >= of.readTo {
			of.sum, of.readTo = of.sum-entrySum(key, at, Summarize(value)), offset+1
		}
		if err != nil || !visit(at, key, value) {
			return err
		}
		offset += int64(at.Length)
		wanted, more = of.next(wanted + minEntryBytes)
	}
	if of != nil && of.sum != 0 {
		return f.Number.Start().damaged("begins another file than was written")
	}
	return nil
}

// Read is File.Read for a caller that goes through a file in order. The results are valid until the next call.
func (s *Sweep) Read(f *File, at Pointer) (key, value []byte, err error) {
	raw, err := s.read(f, at.Offset(), int(at.Length))
	if err != nil {
		return nil, nil, err
	}
	return s.decoder.Decode(f, at, raw)
}

// Next reads the entry that follows the end of another, or that starts at an offset. It is valid until the next call.
func (s *Sweep) Next(f *File, offset int64) (Entry, error) {
	for {
		at := pointerTo(f.Number, offset, 0)
		raw, err := s.read(f, offset, binary.MaxVarintLen32)
		if err != nil {
			return Entry{}, err
		}
		_, end := measure(raw)
		switch at.Length = uint32(max(end, minEntryBytes)); {
		case at.Address == f.Dictionary.Address:
			offset += int64(f.Dictionary.Length)
		case offset < f.Bytes && len(raw) > 0 && raw[0] == 0:
			offset = int64(directio.RoundUp(int(offset) + 1))
		case end == 0 || offset+int64(end) > f.Bytes:
			return Entry{}, at.damaged("is not where an entry starts")
		case s.Dead != nil && s.Dead(at):
			offset += int64(at.Length)
		default:
			if raw, err = s.read(f, offset, end); err != nil {
				return Entry{}, err
			}
			return s.decoder.entry(f, at, raw)
		}
	}
}

// VisitAll is Visit for every entry, marked or not.
func (s *Sweep) VisitAll(f *File, offset int64, visit func(at Pointer, key, value []byte) bool) error {
	return s.excuse(s.each(f, offset, func(at Pointer, raw []byte) (bool, error) {
		if at.Address == f.Dictionary.Address {
			return true, nil
		}
		key, value, err := s.decoder.Decode(f, at, raw)
		return err != nil || visit(at, key, value), s.excuse(err)
	}))
}

func (s *Sweep) excuse(err error) error {
	if s.Rescuing && errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// Locate visits the places of all a file's entries, and checks their number. It verifies those that it passes over, as in another file of
// that name all might seem dead.
func (s *Sweep) Locate(f *File, visit func(at Pointer) error) error {
	return s.each(f, 0, func(at Pointer, raw []byte) (bool, error) {
		if at.Address == f.Dictionary.Address {
			return true, nil
		} else if s.Dead != nil && s.Dead(at) {
			_, _, err := f.unwrap(at, raw)
			return true, err
		}
		return true, visit(at)
	})
}

// Check verifies about so many bytes of a file, from the start of an entry on, and returns the start
// of the next. It reads the device, as the system's cache may have a sound copy of a bad block.
func (s *Sweep) Check(f *File, offset, count int64) (next int64, err error) {
	f, done := f.Uncached()
	defer done()
	next = f.Bytes
	err = s.each(f, offset, func(at Pointer, raw []byte) (bool, error) {
		if at.Offset()-offset >= count {
			next = at.Offset()
			return false, nil
		}
		_, _, err := f.unwrap(at, raw)
		return true, err
	})
	return next, err
}

// each visits all entries from an offset on, live or dead, and checks only their lengths and their number.
func (s *Sweep) each(f *File, from int64, visit func(at Pointer, raw []byte) (more bool, err error)) error {
	t := &s.Tally
	if t.number != f.Number || t.salt != f.Salt || t.offset != from {
		*t = Tally{number: f.Number, salt: f.Salt}
	}
	for t.offset < f.Bytes {
		offset := t.offset
		at, blockLeft := pointerTo(f.Number, offset, 0), directio.RoundUp(int(offset)+1)-int(offset)
		raw, err := s.read(f, offset, max(blockLeft, binary.MaxVarintLen32))
		if err != nil {
			return err
		}
		_, end := measure(raw)
		if end == 0 && blockLeft < directio.BlockBytes && len(raw) >= blockLeft && slices.Max(raw[:blockLeft]) == 0 {
			t.offset += int64(blockLeft) // padding, which never fills a block
			continue
		} else if end == 0 || offset+int64(end) > f.Bytes {
			return at.damaged("is not where an entry starts")
		}
		if raw, err = s.read(f, offset, end); err != nil {
			return err
		}
		if at.Length = uint32(max(end, minEntryBytes)); offset >= from {
			if more, err := visit(at, raw); err != nil || !more {
				return err
			}
		}
		if t.offset += int64(at.Length); at.Address != f.Dictionary.Address {
			t.entries++
		}
	}
	if t.entries != f.Entries {
		return f.Number.Start().damaged(fmt.Sprintf("begins %d entries of the %d that were written", t.entries, f.Entries))
	}
	return nil
}

// read returns at least so many bytes from an offset on, if the file has them.
func (s *Sweep) read(f *File, offset int64, least int) (_ []byte, err error) {
	if s.file != f || offset < s.offset || offset+int64(least) > s.offset+int64(len(s.buffer)) {
		err = s.refill(f, offset, least)
	}
	return s.buffer[offset-s.offset:], err
}

func (s *Sweep) refill(f *File, offset int64, least int) (err error) {
	pacer := s.Pacer
	if f.remote != nil {
		pacer = remoteSteps{len(s.buffer)}
	}
	size := max(least, int(min(int64(pacer.StepBytes()), f.Bytes-offset)))
	s.file, s.offset, s.buffer = f, offset, slices.Grow(s.buffer[:0], size)
	pacer.Step(func() { s.buffer, err = f.readAt(s.buffer[:size], offset) })
	if err != nil && len(s.buffer) < least && least < size { // the bad block may lie further on
		s.buffer, err = f.readAt(s.buffer[:least], offset)
	}
	if len(s.buffer) >= least {
		return nil
	}
	return err
}
