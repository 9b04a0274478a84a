package rdb

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
)

// Between a file's keys are records that begin with these.
const (
	opValkeySlotImport = 243
	opSlotInfo         = 244
	opFunction         = 245
	opModuleData       = 247
	opIdle             = 248
	opFrequency        = 249
	opAuxiliary        = 250
	opSizes            = 251
	opExpiresMillis    = 252
	opExpiresSeconds   = 253
	opDatabase         = 254
	opEnd              = 255
)

const (
	headerBytes = 9
	// Files have had a checksum since this version. It is zero if the server was told not to make one.
	checksumVersion = 5
)

var header = regexp.MustCompile(`^(?:REDIS(\d{4})|VALKEY(\d{3}))$`)

// A File is an RDB file whose checksum is right.
type File struct {
	content *io.SectionReader // from after the header to before the checksum
	version int
}

// ErrNotAFile is OpenFile's error for something else.
var ErrNotAFile = errors.New("it is not an RDB file, which begins with REDIS or VALKEY and a version")

// OpenFile checks a file's header, and reads it through for its checksum.
func OpenFile(r io.ReaderAt, size int64) (*File, error) {
	var first [headerBytes]byte
	if _, err := r.ReadAt(first[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	match := header.FindSubmatch(first[:])
	if match == nil {
		return nil, ErrNotAFile
	}
	version, _ := strconv.Atoi(string(match[1]) + string(match[2])) // which are digits
	if version > lastVersion {
		return nil, fmt.Errorf("it is of RDB version %d, which this release does not know", version)
	}
	if version >= checksumVersion {
		size = max(size-checksumBytes, headerBytes)
		if err := verify(r, size); err != nil {
			return nil, err
		}
	}
	return &File{io.NewSectionReader(r, headerBytes, size-headerBytes), version}, nil
}

type summer struct{ sum uint64 }

func (s *summer) Write(b []byte) (int, error) {
	s.sum = checksum(s.sum, b)
	return len(b), nil
}

func verify(r io.ReaderAt, size int64) error {
	var actual summer
	if _, err := io.CopyBuffer(&actual, io.NewSectionReader(r, 0, size), make([]byte, 1<<20)); err != nil {
		return err
	}
	footer := input{more: io.NewSectionReader(r, size, checksumBytes), unread: checksumBytes, outcome: new(outcome)}
	if stated := footer.littleEndian(checksumBytes); footer.err != nil || stated != 0 && stated != actual.sum {
		return errors.New("its checksum is wrong: it is cut short or damaged, or is an append-only file with commands at its end")
	}
	return nil
}

// Size returns what the Offset of the last item comes to, more or less.
func (f *File) Size() int64 { return f.content.Size() }

// An Item is a key in a file.
type Item struct {
	Entry
	Database int
	// Lacks, unless empty, says why there is no value.
	Lacks UnsupportedError
	// Offset is how much of the file has been read.
	Offset int64
}

// Each visits the file's keys, until visit returns an error. An item may be kept.
func (f *File) Each(visit func(*Item) error) error {
	d := decoder{version: f.version, input: input{
		more: io.NewSectionReader(f.content, 0, f.Size()), unread: f.Size(), outcome: &outcome{room: AnySize},
	}}
	item := new(Item)
	for op := d.byte(); op != opEnd && d.err == nil; op = d.byte() {
		if d.annotation(op, item) {
			continue
		}
		item.Key, d.room, d.lacks = d.text(), AnySize, ""
		item.Value = d.value(op)
		if item.Lacks, item.Offset = d.lacks, f.Size()-int64(d.left()); d.err != nil {
			var advice string
			if errors.As(d.err, new(UnsupportedError)) {
				advice = "; its end cannot be found, so load the file into a server, and import from that"
			}
			return fmt.Errorf("the key %.100q, before byte %d, cannot be read: %w%s", item.Key, headerBytes+item.Offset, d.err, advice)
		}
		next := &Item{Database: item.Database}
		if item.Lacks != "" || !item.Empty() { // old releases could save an empty collection, and later ones skip it
			if err := visit(item); err != nil {
				return err
			}
		}
		item = next
	}
	if d.require(d.left() == 0); d.err != nil {
		return fmt.Errorf("at byte %d: %w", headerBytes+f.Size()-int64(d.left()), d.err)
	}
	return nil
}

// annotation reads a record that is not a key, if op begins one.
func (d *decoder) annotation(op byte, next *Item) bool {
	switch op {
	case opDatabase:
		next.Database = int(d.length())
	case opExpiresSeconds:
		next.ExpiresAt = max(1000*d.signed(4), 1)
	case opExpiresMillis:
		next.ExpiresAt = max(d.signed(8), 1)
	case opSizes:
		d.skipLengths(2)
	case opSlotInfo:
		d.skipLengths(3)
	case opAuxiliary:
		d.text()
		d.text()
	case opFunction:
		d.text()
	case opFrequency:
		d.byte()
	case opIdle:
		d.length()
	case opModuleData:
		d.length()
		d.skipModuleData()
	case opValkeySlotImport:
		if d.version < firstValkeyVersion {
			return false
		}
		d.text()
		for range d.each {
			d.skipLengths(2)
		}
	default:
		return false
	}
	return true
}
