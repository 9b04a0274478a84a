package store

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/filecopy"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// This file is the store's part in a copy by files, at both ends. See package filecopy.

// A FileCopy is a snapshot that is sent in that way.
type FileCopy struct {
	*filecopy.Source
	shard *Bank
}

// AsFiles returns a copy for a receiver that has some of the files, which takes over the snapshot, or else nil.
func (sn *Snapshot) AsFiles(held []filecopy.ID) *FileCopy {
	sh := sn.shard
	keyBytes := sh.footprint() - sh.files.Load().Bytes()
	if sh.store.budget.repeatable {
		keyBytes = 0 // as that depends on how far Pebble's goroutines have got
	}
	if source := filecopy.NewSource(sn.files, held, copiedKeys{sn}, keyBytes); source != nil {
		return &FileCopy{source, sh}
	}
	return nil
}

// Chunk notes any damage that it meets.
func (c *FileCopy) Chunk(cursor []byte, maxBytes int) (chunk, next []byte, err error) {
	chunk, next, err = c.Source.Chunk(cursor, maxBytes)
	return chunk, next, c.shard.note(err)
}

// copiedKeys go through a snapshot's first two stages, and then give the pointers that the third would mark.
type copiedKeys struct{ *Snapshot }

func (k copiedKeys) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	const pointerBytes = 64 // about, with its key
	k.mu.Lock()
	defer k.mu.Unlock()
	switch limit := max(maxBytes, transactionHeaderBytes+1); {
	case k.err != nil:
		return nil, nil, k.err
	case len(cursor) == 0 || cursor[0] < outcomesStage:
		effects, next, err = k.readKeys(cursor, limit)
	case cursor[0] == outcomesStage:
		effects, next, err = k.readOutcomes(nil, cursor, limit)
	case k.base == nil:
		return nil, nil, errBadCursor
	default:
		out, rewritten := entryWriter{effects: filecopy.Pointers.Begin(limit)}, k.rewritten(History)
		var entryKey, stored []byte
		next, err = k.base.somePointers(cursor[1:], 1+limit/pointerBytes, func(key []byte, at pointer, of summary) error {
			if slot, name := slotOfKey(key), key[slotKeyBytes+1:]; len(out.effects) > 2*limit {
				return restOfChunk(bytes.Clone(key))
			} else if f := k.base.files.Find(at.File()); f == nil || at.Offset() >= f.Bytes {
				return errBadPointer
			} else if !rewritten(slot, name) {
				entryKey, stored = appendEntryKey(entryKey[:0], slot, name), appendPointer(stored[:0], at, of)
				out.put(History, entryKey, stored)
			}
			return nil
		})
		if rest, full := errors.AsType[restOfChunk](err); full {
			next, err = rest, nil
		}
		if next != nil {
			next = append([]byte{markingStage}, next...)
		}
		return out.effects, next, err
	}
	return append(filecopy.Values.Begin(len(effects)), effects...), next, err
}

// restOfChunk is the first key that there was no room for, as those before it were long.
type restOfChunk []byte

func (restOfChunk) Error() string { return "the chunk is full" }

func (k copiedKeys) Share(cursor []byte) float64 {
	hot := 0.5 // and the pointers are the rest
	if len(k.files) == 0 {
		hot = 1
	}
	before := func(key []byte) float64 {
		return float64(slotOfKey(key)-k.bounds.First) / float64(k.bounds.End-k.bounds.First)
	}
	switch cursor[0] {
	case markingStage:
		return hot + (1-hot)*before(cursor[1:])
	case outcomesStage:
		return hot
	}
	return hot * before(cursor)
}

// An intake is such a copy on its way into a bank. Its keys come in the base's order, so checkpoints
// write them straight there, and the slots learn of them only at the end.
type intake struct {
	queued  [][]byte // since the last Freeze
	cramped atomic.Bool

	// The checkpoints' own, until the last has been written.
	numbers map[history.Number]history.Number // of the files, by the source's
	slots   map[topology.Slot]bool
	unfiled []byte // effects that put the values of History which the source had yet to save
}

// Inbox has the files of copies that have begun.
func (sh *Bank) Inbox() *filecopy.Inbox { return sh.inbox }

// Stage adds the next chunk of any snapshot to a bank that was erased before the first. Nothing
// else may be done with the bank until it is Staged, but to erase it.
func (sh *Bank) Stage(chunk []byte) error {
	if !filecopy.Is(chunk) {
		return sh.Apply(chunk)
	} else if sh.intake == nil {
		sh.intake = &intake{numbers: map[history.Number]history.Number{}, slots: map[topology.Slot]bool{}}
	}
	sh.intake.queued, sh.loggedBytes, sh.blank = append(sh.intake.queued, bytes.Clone(chunk)), sh.loggedBytes+int64(len(chunk)), false
	sh.queuedBytes.Add(int64(len(chunk)))
	sh.unsaved.Store(true)
	return nil
}

// Cramped reports that a copy has been cut short for lack of room. It will never be Staged.
func (sh *Bank) Cramped() bool { return sh.intake != nil && sh.intake.cramped.Load() }

// Staged is called after the last chunk. It reports false until checkpoints have written all that they must.
func (sh *Bank) Staged() bool {
	in := sh.intake
	if in == nil || len(in.queued) > 0 || sh.freezing.Load() || sh.Cramped() {
		return in == nil
	}
	for number := range in.slots {
		s := sh.slot(number)
		s.Lock()
		s.setUnknown()
		s.Unlock()
	}
	sh.absences.Clear()
	sh.intake, _ = nil, sh.Apply(in.unfiled) // which were well formed
	return true
}

// setUnknown notes that the base may have anything.
func (s *slot) setUnknown() {
	s.setComplete(0)
	s.vacant, s.loading, s.rewrites = false, 0, s.rewrites+1
}

// copyUrgency gives background work half of the disk's time, as the cell is short of a replica meanwhile.
const copyUrgency = 0.8

// takeIn writes the chunks that were queued.
func (f *frozenBank) takeIn(w *slotWriter, next *bankStamp) (err error) {
	sh := f.shard
	sh.takingIn.Store(len(f.chunks) > 0)
	defer sh.takingIn.Store(false)
	for i := 0; i < len(f.chunks) && err == nil; i++ {
		// A copy can fill a disk between two of the node's looks at it, and the checkpoint would then wait for good.
		if disk, unknown := sh.store.fs.GetDiskUsage(sh.dir); unknown == nil && disk.AvailBytes < uint64(headroom.CriticalBytes+len(f.chunks[i])) {
			f.intake.cramped.Store(true)
		}
		if f.intake.cramped.Load() {
			break
		}
		switch kind, body := filecopy.Cut(f.chunks[i]); kind {
		case filecopy.Announced:
			err = sh.inbox.Announce(body)
		case filecopy.Bytes:
			err = sh.inbox.Write(body, sh.store.pace)
		case filecopy.Delivered:
			err = f.takeFiles(body, next)
		default:
			err = f.takeKeys(w, kind, body)
		}
	}
	return err
}

func (f *frozenBank) takeFiles(listing []byte, next *bankStamp) error {
	sh := f.shard
	files, from, err := sh.inbox.Deliver(listing, sh.history)
	sh.addFiles(files)
	next.record(files)
	next.deletes++ // so that their garbage is looked for
	for i, file := range files {
		f.intake.numbers[from[i]] = file.Number
		file.Release()
	}
	if errors.Is(sh.note(err), ErrDamaged) {
		return nil
	}
	return err
}

func (f *frozenBank) takeKeys(w *slotWriter, kind filecopy.Kind, effects []byte) (err error) {
	const keysPerBreath = 512
	in, sh, keys := f.intake, f.shard, 0
	spell := sh.store.pace.Begin()
	defer spell.End()
	for len(effects) > 0 {
		number, body, rest, ok := cutTransaction(effects)
		if effects = rest; !ok || number < sh.bounds.First || number >= sh.bounds.End || !wellFormed(body) {
			return errMalformed
		}
		to := frozenSlot{slot: sh.slot(number)}
		in.slots[number] = true
		for _, r := range records(body, 0) {
			switch {
			case kind == filecopy.Pointers:
				at, of, malformed := parsePointer(r.value())
				if at = at.In(in.numbers[at.File()]); malformed != nil || at.File() == 0 {
					_ = sh.note(errBadPointer)
				}
				err = w.writePointers(number, []placement{{key: r.key(), at: at, of: of}})
			case r.space() == History:
				in.unfiled = AppendPut(in.unfiled, Write{Slot: number, Space: History, Key: r.key(), Value: r.value()})
			default:
				err = w.writeRecord(&to, r)
			}
			if err != nil {
				return err
			} else if keys++; keys%keysPerBreath == 0 {
				spell.Breathe()
			}
		}
	}
	return nil
}
