package offload

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A stub names a file's object, and has an excerpt of the file: its dictionary, and the entries that the
// replica's role keeps. It is
//
//	blocks | index | dictionary | zeros | key | footer
//
// A block is entries, each after its offset in the file and its length. The index has each block's first
// offset, and its own place in the stub. Those all take four bytes. None needs a checksum: an entry that is
// not found is read from the bucket, and one that is has its own, which covers its offset.
const (
	blockBytes = 16 << 10
	pairBytes  = 8
	// A stub's version is the format that its layout belongs to.
	keylessVersion, keyedVersion = 6, 7
)

var order = binary.LittleEndian

type footer struct {
	Object                            objectID
	FileBytes                         int64
	Salt, IndexAt, Indexed            uint32
	DictionaryOffset, DictionaryBytes uint32
	Role                              Role
	Version                           uint8
	Checksum                          uint32 // of the rest
}

var footerBytes = binary.Size(footer{})

func (f footer) encode() []byte {
	b, _ := binary.Append(nil, order, f) // which has a fixed size
	b = b[:len(b)-4]
	return order.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func appendPair(buf []byte, a, b int64) []byte {
	return order.AppendUint32(order.AppendUint32(buf, uint32(a)), uint32(b))
}

func pairAt(buf []byte) (a, b int64) { return int64(order.Uint32(buf)), int64(order.Uint32(buf[4:])) }

// A stubWriter takes entries in the order of their offsets.
type stubWriter struct {
	out                     *history.Appender
	index, head, dictionary []byte
	blockAt                 int64
}

func (w *stubWriter) add(offset int64, stored []byte) error {
	if len(w.index) == 0 || w.out.End()+int64(pairBytes+len(stored))-w.blockAt > blockBytes {
		w.blockAt = w.out.End()
		w.index = appendPair(w.index, offset, w.blockAt)
	}
	w.head = appendPair(w.head[:0], offset, int64(len(stored)))
	return cmp.Or(w.out.Write(w.head), w.out.Write(stored))
}

// finish makes the stub durable.
func (w *stubWriter) finish(f footer, key objectKey) error {
	f.IndexAt, f.Indexed, f.Version = uint32(w.out.End()), uint32(len(w.index)/pairBytes), keyedVersion
	if key == nil {
		f.Version = keylessVersion
	}
	f.DictionaryBytes = uint32(len(w.dictionary))
	end := int(w.out.End()) + len(w.index) + len(w.dictionary) + len(key) + footerBytes
	return cmp.Or(w.out.Write(slices.Concat(w.index, w.dictionary, make([]byte, directio.RoundUp(end)-end), key, f.encode())), w.out.Sync())
}

// A stub is open. Any goroutine may read it.
type stub struct {
	footer
	key  objectKey
	file vfs.File
	// index is read at the first lookup, and a follower makes none.
	index func() []byte
}

var errBadStub = fmt.Errorf("the stub is damaged: %w", os.ErrNotExist)

func openStub(fs vfs.FS, path string) (_ *stub, err error) {
	s := new(stub)
	if s.file, err = fs.Open(path, vfs.RandomReadsOption); err != nil {
		return nil, err
	}
	info, err := s.file.Stat()
	if err == nil {
		stored := s.read(max(0, info.Size()-int64(footerBytes)), int64(footerBytes))
		if _, short := binary.Decode(stored, order, &s.footer); short != nil || string(s.encode()) != string(stored) {
			err = errBadStub
		} else if s.Version != keylessVersion {
			if s.key = s.read(max(0, info.Size()-int64(footerBytes)-keyBytes), keyBytes); s.Version != keyedVersion || len(s.key) < keyBytes {
				err = errBadStub
			}
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.index = sync.OnceValue(func() []byte { return s.read(int64(s.IndexAt), int64(s.Indexed)*pairBytes) })
	return s, nil
}

// read returns as much as it can.
func (s *stub) read(offset, bytes int64) []byte {
	buf := make([]byte, bytes)
	n, _ := s.file.ReadAt(buf, offset)
	return buf[:n]
}

// Excerpt implements history.Remote.
func (s *stub) Excerpt(offset int64) []byte {
	if s.DictionaryBytes > 0 && offset == int64(s.DictionaryOffset) {
		return s.read(int64(s.IndexAt)+int64(s.Indexed)*pairBytes, int64(s.DictionaryBytes))
	}
	index := s.index()
	blocks := len(index) / pairBytes
	next := sort.Search(blocks, func(i int) bool {
		first, _ := pairAt(index[i*pairBytes:])
		return first > offset
	})
	if next == 0 {
		return nil
	}
	_, start := pairAt(index[(next-1)*pairBytes:])
	end := int64(s.IndexAt)
	if next < blocks {
		_, end = pairAt(index[next*pairBytes:])
	}
	for block := s.read(start, max(0, min(end, int64(s.IndexAt))-start)); len(block) >= pairBytes; {
		at, length := pairAt(block)
		if block = block[pairBytes:]; length > int64(len(block)) {
			break
		} else if at == offset {
			return block[:length]
		}
		block = block[length:]
	}
	return nil
}
