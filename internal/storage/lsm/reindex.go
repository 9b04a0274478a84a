package lsm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// No lookup passes a table whose index is damaged. But an index follows from the data blocks, which can be found by their
// checksums. So the table is written again, in memory. If that gives the very same data blocks, its index is the one that was lost.

var errOtherBlocks = errors.New("the table's data blocks cannot be written again as they are")

// mendIndexes does what it can. A table that stays damaged is left to a gleaner.
func (p *Pebble) mendIndexes() {
	tables, _ := p.tables()
	for number := range tables {
		name := p.engine.FS.PathJoin(p.dir, tableName(number))
		if err := p.mendIndex(name); err != nil {
			p.engine.Logger.Warn("cannot restore the index of a damaged table", "table", name, "error", err)
		}
	}
}

func (p *Pebble) mendIndex(name string) error {
	table, err := p.readIfDamaged(name)
	if table == nil || err != nil {
		return err
	}
	start, index, err := p.indexOf(table)
	if err != nil {
		return err
	}
	file, err := p.engine.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(index, int64(start))
	return cmp.Or(err, file.Close())
}

// readIfDamaged returns nil for a table whose index can be read.
func (p *Pebble) readIfDamaged(name string) (table []byte, err error) {
	file, err := p.engine.FS.Open(name)
	if err == nil {
		file, err = p.engine.tableFS(p.known).check(file, name)
	}
	if err != nil {
		return nil, err
	}
	if pebble.IsCorruptionError(probe(file, p.reading)) {
		table, err = io.ReadAll(file)
	}
	return table, cmp.Or(err, file.Close())
}

// indexOf returns all that a table had between its data blocks and its properties, and where that began.
func (p *Pebble) indexOf(table []byte) (start uint64, index []byte, err error) {
	if len(table) < FooterEndBytes || !endsAsWritten(table) {
		return 0, nil, errOtherBlocks
	}
	old, err := sstable.NewMemReader(table, p.reading)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = old.Close() }() // it is in memory
	properties, err := old.ReadPropertiesBlock(context.Background(), nil)
	if err != nil || properties.NumValueBlocks+properties.NumValuesInBlobFiles > 0 {
		return 0, nil, cmp.Or(err, errOtherBlocks)
	}
	image, end, err := p.writeAgain(old, table[:properties.DataSize])
	if err != nil {
		return 0, nil, err
	}
	if start = properties.DataSize; end >= uint64(len(table)) || !bytes.HasPrefix(image[:end], table[:start]) || blockLength(table[end:]) == 0 {
		return 0, nil, errOtherBlocks
	}
	copy(table[start:], image[start:end])
	return start, table[start:end], old.ValidateBlockChecksums()
}

// writeAgain returns a table with some data blocks' entries and another table's dropped ranges, and where its properties begin.
func (p *Pebble) writeAgain(old *sstable.Reader, blocks []byte) (table []byte, properties uint64, err error) {
	var image objstorage.MemObj
	options := p.table
	options.TableFormat, _ = old.TableFormat() // which fails only if the reader did
	w := sstable.NewRawWriter(&image, options)
	if err := errors.Join(copyBlocks(w, options, blocks), copyDrops(w, old), w.Close()); err != nil {
		return nil, 0, err
	}
	again, err := sstable.NewMemReader(image.Data(), p.reading)
	if err != nil {
		return nil, 0, err
	}
	layout, err := again.Layout()
	if err = cmp.Or(err, again.Close()); err != nil {
		return nil, 0, err
	}
	return image.Data(), layout.Properties.Offset, nil
}

func copyDrops(w sstable.RawWriter, from *sstable.Reader) error {
	drops, err := from.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if drops == nil {
		return err
	}
	defer drops.Close()
	span, err := drops.First()
	for ; span != nil && err == nil; span, err = drops.Next() {
		if err := w.EncodeSpan(*span); err != nil {
			return err
		}
	}
	return err
}

func copyBlocks(w sstable.RawWriter, options sstable.WriterOptions, blocks []byte) (err error) {
	for len(blocks) > 0 && err == nil {
		n := blockLength(blocks)
		if n == 0 {
			return errOtherBlocks
		}
		err, blocks = copyBlock(w, options, blocks[:n], block.CompressionIndicator(blocks[n])), blocks[n+block.TrailerLen:]
	}
	return err
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockLength returns that of the first block in some data, without its trailer, or zero if none has its checksum.
func blockLength(data []byte) int {
	const rotation, offset = 17, 0xa282ead8 // by which Pebble masks a checksum
	for n, sum := 0, uint32(0); n+block.TrailerLen <= len(data); n++ {
		sum = crc32.Update(sum, castagnoli, data[n:n+1])
		if bits.RotateLeft32(sum, rotation)+offset == binary.LittleEndian.Uint32(data[n+1:]) {
			return n
		}
	}
	return 0
}

func copyBlock(w sstable.RawWriter, options sstable.WriterOptions, stored []byte, compression block.CompressionIndicator) error {
	length, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return err
	}
	data := make([]byte, length)
	if err := block.DecompressInto(compression, stored, data); err != nil {
		return err
	}
	c := options.Comparer
	if options.TableFormat.BlockColumnar() {
		var decoder colblk.DataBlockDecoder
		var it colblk.DataBlockIter
		decoder.Init(options.KeySchema, data)
		it.InitOnce(options.KeySchema, c, nil)
		err = it.Init(&decoder, sstable.NoTransforms)
		for kv := it.First(); kv != nil && err == nil; kv = it.Next() {
			err = w.Add(kv.K, kv.InPlaceValue(), false)
		}
		return err
	}
	it, err := rowblk.NewIter(c.Compare, c.ComparePointSuffixes, c.Split, data, sstable.NoTransforms)
	if err != nil {
		return err
	}
	it.SetHasValuePrefix(true)
	for kv := it.First(); kv != nil && err == nil; kv = it.Next() {
		err = w.Add(kv.K, kv.InPlaceValue(), false)
	}
	return err
}
