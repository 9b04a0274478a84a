package jsonl

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// ErrNotAFile is OpenFile's error for something else.
var ErrNotAFile = errors.New("it is not JSON lines, which begin with a brace")

// A File has an object for each key, with any white space in and between them. It is in UTF-8, or in UTF-16 after a byte order mark.
type File struct {
	content io.ReaderAt
	size    int64
}

// OpenFile checks every line, and that no key is on two. It tells of each key's home, which may be empty.
func OpenFile(content io.ReaderAt, size int64, visit func(key []byte, home string) error) (*File, error) {
	f := &File{content, size}
	switch first, _ := f.next(0); first {
	case '{':
	case '[':
		return nil, errors.New("it has one JSON array, and not an object on each line: jq -c '.[]' makes those")
	default:
		return nil, ErrNotAFile
	}
	seen := map[uint64]struct{}{}
	return f, f.each(func(item *rdb.Item, home string) error {
		hash := xxhash.Sum64(item.Key)
		if _, twice := seen[hash]; twice {
			return fmt.Errorf("the key %.100q is on an earlier line too", item.Key)
		}
		seen[hash] = struct{}{}
		return visit(item.Key, home)
	})
}

// Size returns the offset of the file's end.
func (f *File) Size() int64 { return f.size }

// Each visits the file's keys, until visit returns an error. An item may be kept.
func (f *File) Each(visit func(*rdb.Item) error) (stopped error) {
	err := f.each(func(item *rdb.Item, _ string) error {
		stopped = visit(item)
		return stopped
	})
	if stopped != nil {
		return stopped
	}
	return err
}

func (f *File) text() (stored *io.SectionReader, text *bufio.Reader) {
	const readBytes = 64 << 10
	stored = io.NewSectionReader(f.content, 0, f.size)
	return stored, bufio.NewReaderSize(transform.NewReader(stored, unicode.BOMOverride(transform.Nop)), readBytes)
}

// each gives any error the number of its line.
func (f *File) each(visit func(item *rdb.Item, home string) error) error {
	stored, text := f.text()
	for objects := json.NewDecoder(text); ; {
		var object json.RawMessage
		start, item := objects.InputOffset(), new(rdb.Item)
		var home string
		err := objects.Decode(&object)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = errors.New("the file is cut short")
		case err == nil:
			item.Entry, home, err = parse(object)
		}
		if err == nil {
			item.Offset, _ = stored.Seek(0, io.SeekCurrent) // which cannot fail
			err = visit(item, home)
		}
		if err != nil {
			_, line := f.next(start)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// next returns the first byte from an offset in the text that is no white space, or else zero, and the number of its line.
func (f *File) next(offset int64) (first byte, line int) {
	_, text := f.text()
	for line = 1; ; offset-- {
		switch b, err := text.ReadByte(); {
		case b == '\n':
			line++
		case err != nil || offset <= 0 && b != ' ' && b != '\t' && b != '\r':
			return b, line
		}
	}
}
