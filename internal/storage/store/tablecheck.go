package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// This file finds the damage in Pebble's files that Pebble would miss, mistake or be slow to report.

func (fs *tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, markUnreadable(err)
	}
	return checkedFile{file, name}, nil
}

// markUnreadable is for the errors of reads alone. A write that fails in the same way is fatal.
func markUnreadable(err error) error {
	if directio.Unreadable(err) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

// A checkedFile is one that Pebble reads.
type checkedFile struct {
	vfs.File
	name string
}

func (f checkedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, markUnreadable(err)
}

// ReadAt verifies a table's large blocks, each of which Pebble reads by itself. Before it reports a bad
// checksum, Pebble tries flipping each bit of the block's first 40 KiB, and for 8 MiB that takes minutes.
func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == nil && n > 2*blockBytes && strings.HasSuffix(f.name, tableSuffix) {
		data, trailer, sums := p[:n-block.TrailerLen], p[n-block.TrailerLen:], block.Checksummer{Type: block.ChecksumTypeCRC32c}
		if sums.Checksum(data, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
			return 0, fmt.Errorf("%w: the block at byte %d of %s fails its checksum", pebble.ErrCorruption, offset, f.name)
		}
	}
	return n, markUnreadable(err)
}

// scrub checks whole tables, on the device: an iterator would be served from two caches, and would pass
// over the filters. It goes from the newest to the oldest, or it might never overtake the merges.
func (p *pebbleBase) scrub(from []byte, left *int64) (next []byte, err error) {
	tables, err := p.tables()
	for _, number := range slices.Backward(tables) {
		cursor := binary.BigEndian.AppendUint64(nil, number)
		if len(from) == len(cursor) && number > binary.BigEndian.Uint64(from) {
			continue
		} else if *left <= 0 {
			return cursor, nil
		}
		if err := p.scrubTable(number, left); err != nil {
			if tables, _ := p.tables(); slices.Contains(tables, number) { // or else it was merged away meanwhile
				return nil, markDamage(err)
			}
		}
	}
	return nil, err
}

// tables returns, in order, the numbers of the files that have data. An erasure leaves
// others, damaged ones among them, for the sake of an old stamp.
func (p *pebbleBase) tables() (numbers []uint64, err error) {
	levels, err := p.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if !slices.Equal(table.Smallest.UserKey, stampKey) || !table.Virtual {
			numbers = append(numbers, uint64(table.BackingSSTNum))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

func (p *pebbleBase) scrubTable(number uint64, left *int64) error {
	s := p.engine.store
	name := s.fs.PathJoin(p.dir, fmt.Sprintf("%06d%s", number, tableSuffix))
	file, err := s.fs.Open(name)
	if err != nil {
		return markUnreadable(err)
	}
	readable, err := sstable.NewSimpleReadable(checkedFile{directio.Uncached(pacedFile{file, s.pace}), name})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	*left -= readable.Size()
	table, err := sstable.NewReader(context.Background(), readable, p.reading)
	if err != nil {
		return cmp.Or(err, readable.Close())
	}
	return cmp.Or(table.ValidateBlockChecksums(), table.Close())
}

type pacedFile struct {
	vfs.File
	pacer *pace.Pacer
}

func (f pacedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	f.pacer.Step(func() { n, err = f.File.ReadAt(p, offset) })
	return n, err
}
