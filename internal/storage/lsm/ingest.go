package lsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// This file writes a batch to Pebble, without a read of anything that is there.
//
// No table has keys of both banks: a batch is a table for each, and merges end their tables where a
// bank ends. So an erasure drops whole tables, damaged or not. It must cut none that has data to
// keep, because Pebble takes a read that fails as it cuts a table for the end of that table.
//
// A batch's table also has its bank's first and last keys. Pebble then sees from their bounds alone
// that it overlaps the others.

// StagedTable ends the name of a table that is yet to be ingested.
const StagedTable = "staged" + TableSuffix

// stagedTables are a batch's.
var stagedTables = [...]string{StagedTable, "also-" + StagedTable}

// ErrUncut is for a table of format 4 that is too damaged for a bank to be cut out of it.
var ErrUncut = errors.New("a bank cannot be erased")

func endTablesWithBanks(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	if bankOf(first) == 0 {
		end = SpanOfBanks(1, 1).Start
	}
	return pebble.SpanPolicy{}, end, nil
}

// bankBetween returns that of a table, given its first and last keys.
func bankBetween(first, last []byte) int {
	if bankOf(first) != bankOf(last) {
		return EitherBank
	}
	return bankOf(first)
}

// Write implements Base.
func (p *Pebble) Write(erase *Erasure, fill func(Batch) error) error {
	b := &tableBatch{base: p}
	cuts, err := p.Cuts(erase)
	if err == nil && cuts && !erase.Alone { // it is left to merges, which check their reads
		err = b.DeleteRange(erase.Start, erase.End)
		b.tables[bankOf(erase.Start)].emptied, erase, cuts = true, nil, false
	}
	if err == nil {
		err = fill(b)
	}
	if err = errors.Join(err, b.finish()); err == nil && erase == nil {
		err = p.db.Ingest(context.Background(), b.paths)
	} else if err == nil {
		_, err = p.db.IngestAndExcise(context.Background(), b.paths, nil, nil, pebble.KeyRange{Start: erase.Start, End: erase.End})
	}
	if err = MarkDamage(err); cuts && errors.Is(err, history.ErrDamaged) {
		err = fmt.Errorf("%w: %w", ErrUncut, err)
	}
	if err != nil {
		return fmt.Errorf("store: checkpoint: %w", err)
	}
	p.Backlog()
	return nil
}

// Cuts reports whether an erasure would leave part of a table. Only format 4 wrote such tables.
func (p *Pebble) Cuts(erase *Erasure) (bool, error) {
	if erase == nil {
		return false, nil
	}
	levels, err := p.db.SSTables()
	return bankBetween(erase.Start, erase.End) != EitherBank && slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
		return bankBetween(t.Smallest.UserKey, t.Largest.UserKey) == EitherBank
	}), err
}

// A tableBatch begins a bank's table when it is first given a key of that.
type tableBatch struct {
	base   *Pebble
	tables [2]bankTable
	paths  []string
}

type bankTable struct {
	*sstable.Writer
	emptied bool // by a range that no other may overlap
	ended   bool // it has the bank's last key
}

func (b *tableBatch) add(key []byte, add func(*bankTable) error) error {
	t := &b.tables[bankOf(key)]
	if t.Writer == nil {
		if err := b.begin(bankOf(key)); err != nil {
			return err
		}
	}
	return add(t)
}

func (b *tableBatch) begin(bank int) error {
	e := b.base.engine
	path := e.FS.PathJoin(b.base.dir, stagedTables[len(b.paths)])
	// What a crash has left may be another name of a table that was ingested, and may have erased data.
	for _, name := range stagedTables[len(b.paths):] {
		if err := e.FS.Remove(e.FS.PathJoin(b.base.dir, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	file, err := e.tableFS(nil).Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := b.base.table
	if b.base.plainTables > 0 {
		options.Compression = sstable.NoCompression
	}
	b.tables[bank].Writer, b.paths = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), append(b.paths, path)
	return b.tables[bank].Set(SpanOfBanks(bank, bank).Start, nil)
}

func (b *tableBatch) Set(key, value []byte) error {
	return b.add(key, func(t *bankTable) error {
		t.ended = slices.Equal(key, StampKey(bankOf(key)))
		return t.Set(key, value)
	})
}

func (b *tableBatch) Merge(key, delta []byte) error {
	return b.add(key, func(t *bankTable) error { return t.Merge(key, delta) })
}

func (b *tableBatch) Delete(key []byte) error {
	return b.add(key, func(t *bankTable) error { return t.Delete(key) })
}

func (b *tableBatch) DeleteRange(start, end []byte) error {
	return b.add(start, func(t *bankTable) error {
		if t.emptied {
			return nil
		}
		return t.DeleteRange(start, end)
	})
}

// finish ends the tables, and syncs them.
func (b *tableBatch) finish() (err error) {
	for bank, t := range b.tables {
		if t.Writer != nil && !t.ended {
			err = cmp.Or(err, t.Set(StampKey(bank), nil))
		}
		if t.Writer != nil {
			err = cmp.Or(err, t.Close())
		}
		if t.Writer != nil && err == nil {
			err = b.base.judgeCompression(t.Writer)
		}
	}
	return err
}

// judgeCompression has the next few tables written plain, if a large one has hardly shrunk. Merges always compress.
func (p *Pebble) judgeCompression(closed *sstable.Writer) error {
	const leastBytes, untried = 1 << 20, 7
	table, err := closed.Metadata()
	if err != nil {
		return err
	}
	if of := &table.Properties; p.plainTables > 0 {
		p.plainTables--
	} else if of.DataSize >= leastBytes && of.DataSize > (of.RawKeySize+of.RawValueSize)*7/8 {
		p.plainTables = untried
	}
	return nil
}
