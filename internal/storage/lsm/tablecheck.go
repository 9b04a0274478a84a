package lsm

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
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
	file, err := fs.FS.Open(name) // and not for the kernel's own readahead: see Options
	if err != nil {
		return nil, markUnreadable(err)
	}
	if t := fs.known[fs.PathBase(name)]; t != nil && t.judge != nil {
		if t.judge.Do(func() { t.damage = fs.examine(file, name, t) }); t.damage != nil {
			return newHusk(file, fs.options.MakeWriterOptions(0, checkpointFormat), t.damage)
		}
		if file, err = fs.check(file, name); err != nil {
			return nil, err
		}
		return outlinedFile{File: file, outline: t.outline}, nil
	}
	if slices.Contains(options, vfs.SequentialReadsOption) && strings.HasSuffix(name, TableSuffix) {
		file = &mergedFile{File: file, open: func() (vfs.File, error) { return fs.FS.Open(name) }, windowBytes: fs.windowBytes}
	}
	return fs.check(file, name)
}

// examine returns any damage that keeps a table from being used at all.
func (fs *tableFS) examine(file vfs.File, name string, t *knownTable) error {
	checked, err := fs.check(borrowed{file}, name)
	if err == nil {
		err = probe(outlinedFile{checked, t.outline, t.outline != nil}, fs.options.MakeReaderOptions())
	}
	if pebble.IsCorruptionError(err) {
		return err
	}
	return nil
}

// check closes the file if it fails.
func (fs *tableFS) check(file vfs.File, name string) (vfs.File, error) {
	checked := checkedFile{File: file, name: fs.PathBase(name)}
	if !strings.HasSuffix(name, TableSuffix) {
		return checked, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(markUnreadable(err), file.Close())
	}
	if err := fs.known.verify(checked.name, file, info.Size()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	checked.tableBytes = info.Size()
	return checked, nil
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
	name       string
	tableBytes int64 // zero unless it is a table
}

// Read hides the options of the last start. Nothing in them is needed, and they have no checksum.
func (f checkedFile) Read(p []byte) (int, error) {
	if strings.HasPrefix(f.name, "OPTIONS-") {
		return 0, io.EOF
	}
	n, err := f.File.Read(p)
	return n, markUnreadable(err)
}

// ReadAt verifies a table's large blocks, each of which Pebble reads by itself. Before it reports a bad
// checksum, Pebble tries flipping each bit of the block's first 40 KiB, and for 8 MiB that takes minutes.
func (f checkedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n >= FooterEndBytes && offset+int64(n) == f.tableBytes && !endsAsWritten(p[:n]) {
		return 0, fmt.Errorf("%w: the footer of %s names another format", pebble.ErrCorruption, f.name)
	}
	if err == nil && n > 2*BlockBytes && f.tableBytes > 0 {
		data, trailer, sums := p[:n-block.TrailerLen], p[n-block.TrailerLen:], block.Checksummer{Type: block.ChecksumTypeCRC32c}
		if sums.Checksum(data, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
			return 0, fmt.Errorf("%w: the block at byte %d of %s fails its checksum", pebble.ErrCorruption, offset, f.name)
		}
	}
	return n, markUnreadable(err)
}

// FooterEndBytes end a table: its version, and then eight bytes of magic.
const FooterEndBytes = 12

// endsAsWritten checks that version. No checksum covers it, and Pebble may panic on another.
func endsAsWritten(end []byte) bool {
	_, older := checkpointFormat.AsTuple()
	_, newer := mergedFormat.AsTuple()
	version := binary.LittleEndian.Uint32(end[len(end)-FooterEndBytes:])
	return version == older || version == newer
}

// Scrub checks whole tables, on the device: an iterator would be served from two caches, and would pass
// over the filters. It goes from the newest to the oldest, or it might never overtake the merges.
func (p *Pebble) Scrub(from []byte, left *int64) (next []byte, err error) {
	tables, err := p.tables()
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(tables))) {
		cursor := binary.BigEndian.AppendUint64(nil, number)
		if len(from) == len(cursor) && number > binary.BigEndian.Uint64(from) {
			continue
		} else if *left <= 0 {
			return cursor, nil
		}
		err := MarkDamage(p.scrubTable(number, left))
		if err == nil {
			continue
		}
		tables, _ := p.tables()
		if bank, kept := tables[number]; kept { // or else it was merged away meanwhile
			if damage, ok := errors.AsType[*Damage](err); ok {
				damage.Bank, damage.Path = bank, tableName(number)
			}
			return binary.BigEndian.AppendUint64(nil, number-1), err
		}
	}
	return nil, err
}

// tables returns the bank of each table's file, by its number.
func (p *Pebble) tables() (map[uint64]int, error) {
	levels, err := p.db.SSTables()
	banks := map[uint64]int{}
	for _, table := range slices.Concat(levels...) {
		banks[uint64(table.BackingSSTNum)] = bankBetween(table.Smallest.UserKey, table.Largest.UserKey)
	}
	return banks, err
}

// Has implements Base.
func (p *Pebble) Has(path string) bool {
	tables, err := p.tables()
	for number := range tables {
		if tableName(number) == p.engine.FS.PathBase(path) {
			return true
		}
	}
	return err != nil
}

// Unused implements Base.
func (p *Pebble) Unused() ([]string, error) {
	tables, err := p.tables()
	used := map[string]bool{}
	for number := range tables {
		used[tableName(number)] = true
	}
	names, unlisted := p.engine.FS.List(p.dir)
	return slices.DeleteFunc(names, func(name string) bool { return used[name] || !strings.HasSuffix(name, TableSuffix) }), cmp.Or(err, unlisted)
}

func (p *Pebble) scrubTable(number uint64, left *int64) error {
	e := p.engine
	name := e.FS.PathJoin(p.dir, tableName(number))
	file, err := e.FS.Open(name)
	if err != nil {
		return markUnreadable(err)
	}
	if file, err = e.tableFS(p.known).check(directio.Uncached(pacedFile{file, e.Pace.Upkeep}), name); err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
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
	pacer *pace.Upkeep
}

func (f pacedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	f.pacer.Step(func() { n, err = f.File.ReadAt(p, offset) })
	return n, err
}
