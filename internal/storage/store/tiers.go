package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// This file reads a bank's two tiers as one map from a slot's keys to their values.
//
// A file joins the bank's set before any pointer into it is in the base, and leaves after the
// last is gone. So a set that was current all the while that the base was read has its files.

type (
	pointer = history.Pointer
	summary = history.Summary
)

var (
	// errGone says that an entry has moved, or been erased, since its pointer was read.
	errGone       = errors.New("store: nothing is at that pointer")
	errBadPointer = fmt.Errorf("%w: a pointer leads to no entry of its key", ErrDamaged)
)

// A stored pointer is
//
//	address (6 bytes) | head | hash (4 bytes) | length (varint)
const headAt, hashAt, lengthAt = 6, 7, 11

func appendPointer(buf []byte, at pointer, of summary) []byte {
	buf = append(binary.LittleEndian.AppendUint64(buf, at.Address)[:len(buf)+headAt], of.Head)
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(buf, of.Hash), uint64(at.Length))
}

func parsePointer(stored []byte) (at pointer, of summary, err error) {
	if len(stored) <= lengthAt {
		return at, of, errBadPointer
	}
	length, _ := binary.Uvarint(stored[lengthAt:])
	at = pointer{Address: binary.LittleEndian.Uint64(stored) & (1<<(8*headAt) - 1), Length: uint32(length)}
	return at, summary{Head: stored[headAt], Hash: binary.LittleEndian.Uint32(stored[hashAt:])}, nil
}

func isHistory(key []byte) bool {
	return len(key) > slotKeyBytes && Space(key[slotKeyBytes]) == History
}

func (sh *Bank) tierOf(key []byte) tier {
	if isHistory(key) {
		return historyTier(sh.bank)
	}
	return hotTier(sh.bank)
}

// holdFiles returns the bank's files, which the caller releases.
func (sh *Bank) holdFiles() *history.Set {
	for {
		if files := sh.files.Load(); files.Hold() {
			return files
		}
	}
}

// addFiles puts files that are new, or have grown, in the bank's set.
func (sh *Bank) addFiles(files []*history.File) {
	if len(files) > 0 {
		sh.files.Swap(sh.files.Load().With(files)).Release()
	}
}

// get calls found with the value that a slot's key has on disk, if any.
func (sh *Bank) get(key []byte, found func(value []byte)) error {
	defer sh.store.noteGet(sh.store.now())
	if sh.store.reads.Lookups.Add(1); sh.forfeit.Load() {
		return errForfeit
	} else if Space(key[slotKeyBytes]) == Outcomes {
		return sh.getOutcome(key, found)
	} else if !isHistory(key) {
		return sh.note(sh.index().Get(hotTier(sh.bank).key(key), found))
	}
	for {
		files := sh.holdFiles()
		at, of, err := sh.pointerOf(key)
		current := sh.files.Load() == files
		if current && at.Length > 0 {
			var value []byte
			sh.store.reads.Disk.Add(1)
			if value, err = readValue(files, key, at, of); err == nil {
				found(value)
			}
		}
		if files.Release(); current {
			return sh.note(err)
		}
	}
}

// pointerOf returns zero for a key of History that the base lacks.
func (sh *Bank) pointerOf(key []byte) (at pointer, of summary, malformed error) {
	err := sh.index().Get(historyTier(sh.bank).key(key), func(stored []byte) { at, of, malformed = parsePointer(stored) })
	return at, of, cmp.Or(err, malformed)
}

// An entry's key is the slot's, without the space.
func appendEntryKey(buf []byte, slot topology.Slot, key []byte) []byte {
	return appendKey(buf, slot, key)
}

func isEntryOf(entryKey, key []byte) bool {
	return len(entryKey) >= slotKeyBytes && bytes.Equal(entryKey[slotKeyBytes:], key)
}

func readValue(files *history.Set, key []byte, at pointer, of summary) ([]byte, error) {
	f := files.Find(at.File())
	if f == nil {
		return nil, errBadPointer
	}
	there, value, err := f.Read(at)
	if err == nil && (!bytes.HasPrefix(there, key[:slotKeyBytes]) || !bytes.Equal(there[slotKeyBytes:], key[slotKeyBytes+1:]) ||
		history.Summarize(value) != of) {
		return nil, at.Foreign()
	}
	return value, err
}

// fileOf returns the file that a pointer leads to, which the caller releases, or else nil. It does no I/O.
// It withholds a file without salt, as only the hash in the base shows that one to be the right one.
func (sh *Bank) fileOf(at pointer) *history.File {
	files := sh.holdFiles()
	defer files.Release()
	if f := files.Find(at.File()); f == nil || f.Salt == 0 {
		return nil
	}
	return files.Borrow(at.File())
}

// readEntry returns the key, within its space, and the value that a pointer leads to.
func (sh *Bank) readEntry(at pointer) (key, value []byte, err error) {
	defer sh.store.noteGet(sh.store.now())
	f := sh.fileOf(at)
	if f == nil {
		return nil, nil, errGone
	}
	defer f.Release()
	sh.store.reads.Disk.Add(1)
	return sh.entry(f.Read(at))
}

// entry is for what a file's Read or Decode returns.
func (sh *Bank) entry(key, value []byte, err error) ([]byte, []byte, error) {
	return key[min(len(key), slotKeyBytes):], value, sh.note(err)
}

// A pinnedBank is what a bank had on disk at one moment.
type pinnedBank struct {
	shard *Bank
	base  lsm.Pinned
	files *history.Set
}

func (sh *Bank) pin() (*pinnedBank, error) {
	for !sh.forfeit.Load() {
		files := sh.holdFiles()
		base, err := sh.index().Pin()
		if err != nil {
			files.Release()
			return nil, sh.note(err)
		}
		p := &pinnedBank{sh, base, files}
		if sh.files.Load() == files {
			return p, nil
		}
		_ = p.close() // it has read nothing
	}
	return nil, errForfeit
}

func (p *pinnedBank) close() error {
	p.files.Release()
	return p.base.Close()
}

// iterate covers the tier that the span starts in.
func (p *pinnedBank) iterate(within lsm.Span) (*bankIterator, error) {
	return p.iterateTier(p.shard.tierOf(within.Start), within)
}

func (p *pinnedBank) iterateTier(t tier, within lsm.Span) (*bankIterator, error) {
	it, err := p.base.Iterate(t.span(within))
	if err != nil {
		return nil, p.shard.note(err)
	}
	return &bankIterator{Iterator: it, bank: p}, nil
}

// firstOccupied returns the first of some slots that has data in a tier, or else their end.
func (p *pinnedBank) firstOccupied(slots topology.SlotRange, tiers ...tier) (topology.Slot, error) {
	for _, t := range tiers {
		if slots.First == slots.End {
			break
		}
		it, err := p.iterateTier(t, spanOf(slots))
		if err != nil {
			return slots.End, err
		}
		if it.First() {
			slots.End = slotOfKey(it.Key())
		}
		if err := it.Close(); err != nil {
			return slots.End, err
		}
	}
	return slots.End, nil
}

// A bankIterator has a slot's keys. It reads a file only when it is asked for a value.
type bankIterator struct {
	lsm.Iterator
	bank *pinnedBank
	err  error
}

func (it *bankIterator) Key() []byte { return it.Iterator.Key()[1:] }

func (it *bankIterator) ValueAndErr() (value []byte, err error) {
	if !isHistory(it.Key()) {
		return it.Iterator.ValueAndErr()
	}
	if at, of, ok := it.pointer(); ok {
		value, it.err = readValue(it.bank.files, it.Key(), at, of)
	}
	return value, it.err
}

// pointer is for a key of History. If it fails, Close says why.
func (it *bankIterator) pointer() (at pointer, of summary, ok bool) {
	stored, err := it.Iterator.ValueAndErr()
	if err == nil {
		at, of, err = parsePointer(stored)
	}
	it.err = cmp.Or(it.err, err)
	return at, of, it.err == nil
}

func (it *bankIterator) Close() error { return it.bank.shard.note(cmp.Or(it.Iterator.Close(), it.err)) }
