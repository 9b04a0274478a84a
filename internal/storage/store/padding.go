package store

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// maxPaddingBytes leaves two tables of the same shape one chance in so many to have the same size.
const maxPaddingBytes = 1 << 10

// padding is a property of random length. A table's size is all that the manifest has by which to
// know its file, and without this many would be alike.
type padding struct{}

func newPadding() pebble.BlockPropertyCollector { return padding{} }

func (padding) FinishTable(buf []byte) ([]byte, error) {
	random := make([]byte, maxPaddingBytes)
	_, _ = rand.Read(random) // never fails
	return append(buf, random[:binary.LittleEndian.Uint16(random)%maxPaddingBytes]...), nil
}

func (padding) Name() string                                           { return "padding" }
func (padding) AddPointKey(sstable.InternalKey, []byte) error          { return nil }
func (padding) AddRangeKeys(sstable.Span) error                        { return nil }
func (padding) AddCollectedWithSuffixReplacement(_, _, _ []byte) error { return nil }
func (padding) SupportsSuffixReplacement() bool                        { return false }
func (padding) FinishDataBlock(buf []byte) ([]byte, error)             { return buf, nil }
func (padding) AddPrevDataBlockToIndexBlock()                          {}
func (padding) FinishIndexBlock(buf []byte) ([]byte, error)            { return buf, nil }
