package filecopy

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// Keys are the rest of a snapshot, which keeps its files open until it is closed.
type Keys interface {
	// Chunk returns one of Values or of Pointers, and the next cursor. That is empty at both ends.
	Chunk(cursor []byte, maxBytes int) (chunk, next []byte, err error)
	// Share estimates how much comes before a cursor that is not empty.
	Share(cursor []byte) float64
	Close()
}

// A Source implements snapshot.Source. Its cursor is the kind of the next chunk, and then
// a place in the files or the keys' own cursor.
type Source struct {
	keys     Keys
	keyBytes int64
	listing  []byte
	files    []*history.File // that the receiver lacks

	mu     sync.Mutex
	closed bool
	sweep  history.Sweep
	open   *history.File // past the system's cache, which has better uses
	done   func()
}

type place struct{ File, Offset uint32 }

var errBadCursor = errors.New("not a cursor of this copy, or the copy has been closed")

// NewSource is told about how many bytes the keys come to. It returns nil if some file has no salt, as
// only a comparison with its pointers shows such a file to be the right one.
func NewSource(files []*history.File, held []ID, keys Keys, keyBytes int64) *Source {
	s := &Source{keys: keys, keyBytes: max(keyBytes, 1), sweep: history.Sweep{Pacer: pace.None{}}, done: func() {}}
	var all listing
	held = slices.Sorted(slices.Values(held))
	for _, f := range files {
		if all = append(all, f.Extent); f.Salt == 0 {
			return nil
		} else if _, has := slices.BinarySearch(held, idOf(f.Extent)); !has {
			s.files = append(s.files, f)
		}
	}
	s.listing = wire.Append(nil, &all)
	return s
}

// Chunk implements snapshot.Source.
func (s *Source) Chunk(cursor []byte, maxBytes int) (chunk, next []byte, err error) {
	switch {
	case len(cursor) == 0:
		return append(Announced.Begin(len(s.listing)), s.listing...), s.cursorAt(place{}), nil
	case Kind(cursor[0]) == Bytes:
		return s.readFile(cursor, int64(max(maxBytes, 1)))
	case Kind(cursor[0]) == Delivered:
		return append(Delivered.Begin(len(s.listing)), s.listing...), []byte{byte(Values)}, nil
	}
	if chunk, next, err = s.keys.Chunk(cursor[1:], maxBytes); len(next) > 0 {
		next = append([]byte{byte(Values)}, next...)
	}
	return chunk, next, err
}

func (s *Source) cursorAt(at place) []byte {
	if int(at.File) == len(s.files) {
		return []byte{byte(Delivered)}
	}
	cursor, _ := binary.Append([]byte{byte(Bytes)}, binary.BigEndian, at) // which has a fixed size
	return cursor
}

func (s *Source) placeOf(cursor []byte) (at place, ok bool) {
	_, err := binary.Decode(cursor[1:], binary.BigEndian, &at)
	return at, err == nil && Kind(cursor[0]) == Bytes && int64(at.File) < int64(len(s.files)) && int64(at.Offset) <= s.files[at.File].Bytes
}

func (s *Source) readFile(cursor []byte, count int64) (chunk, next []byte, err error) {
	const entryRoom = 4 << 10
	s.mu.Lock()
	defer s.mu.Unlock()
	at, ok := s.placeOf(cursor)
	if !ok || s.closed {
		return nil, nil, errBadCursor
	}
	f, offset := s.files[at.File], int64(at.Offset)
	if s.open == nil || s.open.Number != f.Number {
		s.done()
		s.open, s.done = f.Uncached()
	}
	chunk = Bytes.Begin(pieceBytes + int(min(count+entryRoom, f.Bytes-offset)))
	chunk, _ = binary.Append(chunk, binary.BigEndian, piece{idOf(f.Extent), offset, f.Bytes}) // which has a fixed size
	if chunk, offset, err = s.sweep.AppendStored(chunk, s.open, offset, count); err != nil {
		return nil, nil, err
	} else if at.Offset = uint32(offset); offset == f.Bytes {
		at = place{File: at.File + 1}
	}
	return chunk, s.cursorAt(at), nil
}

// Share implements snapshot.Source.
func (s *Source) Share(cursor []byte) float64 {
	at, inFiles := s.placeOf(cursor)
	var before, all int64
	for i, f := range s.files {
		if all += f.Bytes; !inFiles || i < int(at.File) {
			before = all
		}
	}
	if inFiles {
		before += int64(at.Offset)
	} else if len(cursor) > 1 {
		before += int64(s.keys.Share(cursor[1:]) * float64(s.keyBytes))
	}
	return float64(before) / float64(all+s.keyBytes)
}

// Close implements snapshot.Source.
func (s *Source) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.done()
	s.closed, s.done = true, func() {}
	s.keys.Close()
}
