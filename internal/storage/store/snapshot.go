package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

var (
	errSnapshotClosed = errors.New("store: the snapshot is closed")
	errBadCursor      = errors.New("store: not a cursor of this shard")
)

// A snapshot is read in four stages, so that no entry of a history file takes a read of its own.
// A cursor's first byte says which it is in.
const (
	// First come the hot tier and the memtables, by their keys. A cursor is just the next key.
	// Then come the outcomes in files. The cursor has the next one's address.
	outcomesStage = 0xfc
	// Then the pointers are marked, which yields nothing. The cursor has the next one's key.
	markingStage = 0xfd
	// Last come the marked entries, as they lie in the files. The cursor has the next one's address.
	filesStage = 0xfe

	// chunkMarks bounds the time that a chunk spends on marking.
	chunkMarks = 128 << 10
)

// A Snapshot is a shard's content at one moment. It holds on to memory and
// files until it is closed. Any goroutine may use it.
type Snapshot struct {
	shard  *Bank
	bounds topology.SlotRange
	files  []*history.File

	mu       sync.Mutex
	dirty    []view      // by slot
	base     *pinnedBank // nil if the shard was erased
	outcomes *once.Set   // likewise
	date     int64
	// markers have been read. In files the latest counts wherever it lies, but in effects the last.
	markers once.Markers
	sweep   history.Sweep
	err     error
	memory  slab
	misfits *misfits   // the bank's
	unfit   []NameHash // that have been read
}

// Snapshot captures the shard, without copying its data.
func (sh *Bank) Snapshot() *Snapshot { return sh.SnapshotWithin(sh.bounds) }

// SnapshotWithin may leave out all but some slots, and takes that much less time to capture and to read.
func (sh *Bank) SnapshotWithin(slots topology.SlotRange) *Snapshot {
	slots = topology.SlotRange{First: max(sh.bounds.First, slots.First), End: min(sh.bounds.End, slots.End)}
	sn := &Snapshot{shard: sh, bounds: slots, date: sh.date.Load(), misfits: &sh.misfits, sweep: history.Sweep{Marks: history.Marks{}, Pacer: pace.None{}}}
	sh.DrainBacklog()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.eachSlot(func(s *slot) {
		if slots.Has(s.number) && (s.frozen != nil || !s.active.empty()) {
			sn.dirty = append(sn.dirty, s.capture())
		}
	})
	slices.SortFunc(sn.dirty, func(a, b view) int { return cmp.Compare(a.slot, b.slot) })
	if !sh.erased() || sh.forfeit.Load() {
		sn.base, sn.err = sh.pinForPass()
	}
	if sn.base != nil {
		sn.files, sn.outcomes = sn.base.files.Files(), sh.holdOutcomes()
	}
	return sn
}

// Chunk returns effects that put the next maxBytes or so of the content, and the cursor to
// continue from. A nil cursor starts, and an empty next ends. A chunk may be empty. Applying all
// chunks to an empty shard rebuilds this one. Only History and Outcomes come out of the order of its keys.
func (sn *Snapshot) Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error) {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	limit := max(maxBytes, transactionHeaderBytes+1) // so that each chunk makes progress
	if next, err = cursor, sn.err; err == nil && (len(next) == 0 || next[0] < outcomesStage) {
		effects, next, err = sn.readKeys(next, limit)
	}
	if err == nil && len(next) > 0 && next[0] == outcomesStage {
		effects, next, err = sn.readOutcomes(effects, next, limit)
	}
	if err == nil && len(next) > 0 && next[0] == markingStage {
		next, err = sn.mark(next[1:])
	}
	if err == nil && len(next) > 0 && next[0] >= filesStage {
		effects, next, err = sn.readFiles(effects, next, limit)
	}
	if err != nil {
		return nil, nil, err
	}
	return effects, next, nil
}

func (sn *Snapshot) readKeys(cursor []byte, limit int) (effects, next []byte, err error) {
	slot, from := sn.bounds.First, sn.memory.bound(Headers, nil)
	if len(cursor) > 0 {
		if len(cursor) <= slotKeyBytes || slotOfKey(cursor) < slot || slotOfKey(cursor) >= sn.bounds.End ||
			Space(cursor[slotKeyBytes]) < Headers {
			return nil, nil, errBadCursor
		}
		slot, from = slotOfKey(cursor), sn.memory.bound(Space(cursor[slotKeyBytes]), cursor[slotKeyBytes+1:])
	}
	for slot < sn.bounds.End && err == nil {
		effects = appendTransaction(effects, slot, func(buf []byte) []byte {
			err = sn.scan(slot, from, func(r record) bool {
				if len(buf) >= limit {
					next = appendKey(nil, slot, r.name())
					return false
				}
				if Unfit(r.value()) {
					name, _ := sn.misfits.note(slot, r)
					sn.unfit = append(sn.unfit, name)
				}
				buf = append(buf, r...)
				return true
			})
			return buf
		})
		if err != nil || next != nil {
			return effects, next, err
		}
		slot, err = sn.occupiedFrom(slot+1, hotTier(sn.shard.bank))
		from = sn.memory.bound(Headers, nil)
	}
	if sn.outcomes != nil && len(sn.outcomes.Files()) > 0 {
		return effects, outcomesCursor(0), err
	}
	return effects, sn.firstMarking(), err
}

func (sn *Snapshot) firstMarking() (cursor []byte) {
	if len(sn.files) == 0 {
		return nil
	}
	return appendKey([]byte{markingStage}, sn.bounds.First, nil)
}

// rewritten returns a test for the keys on disk that a memtable has a later word on.
func (sn *Snapshot) rewritten(space Space) func(topology.Slot, []byte) bool {
	var v *view
	var probe []byte
	return func(slot topology.Slot, key []byte) bool {
		if v == nil || v.slot != slot {
			v = sn.viewOf(slot)
		}
		probe = appendRecord(probe[:0], opDelete, space, key, nil)
		for _, m := range [...]*memtable{&v.active, &v.frozen} {
			if tree := m.sort(space); tree != nil {
				if _, written := tree.Get(probe); written {
					return true
				}
			}
		}
		return false
	}
}

func (sn *Snapshot) mark(from []byte) (next []byte, err error) {
	if sn.base == nil {
		return nil, errBadCursor
	}
	rewritten := sn.rewritten(History)
	var entryKey []byte
	next, err = sn.base.pointersBefore(sn.bounds.End, from, chunkMarks, func(key []byte, at pointer, of summary) error {
		if rewritten(slotOfKey(key), key[slotKeyBytes+1:]) {
			return nil
		}
		entryKey = appendEntryKey(entryKey[:0], slotOfKey(key), key[slotKeyBytes+1:])
		return sn.sweep.Marks.Mark(sn.base.files, entryKey, at, of)
	})
	if next == nil {
		return cursorAt(pointer{}), err
	}
	return append([]byte{markingStage}, next...), err
}

func cursorAt(at pointer) []byte {
	return binary.BigEndian.AppendUint64([]byte{filesStage}, at.Address)
}

func (sn *Snapshot) readFiles(effects, cursor []byte, limit int) (_, next []byte, err error) {
	if len(cursor) != len(cursorAt(pointer{})) || cursor[0] != filesStage || sn.base == nil {
		return nil, nil, errBadCursor
	}
	from := pointer{Address: binary.BigEndian.Uint64(cursor[1:])}
	out := entryWriter{effects: effects}
	for _, f := range sn.files {
		var offset int64
		if f.Number < from.File() {
			continue
		} else if f.Number == from.File() {
			offset = from.Offset()
		}
		err := sn.sweep.Visit(f, offset, func(at pointer, key, value []byte) bool {
			if len(out.effects) >= limit {
				next = cursorAt(at)
				return false
			}
			out.put(History, key, value)
			return true
		})
		if err != nil || next != nil {
			return out.effects, next, sn.base.shard.note(err)
		}
	}
	return out.effects, nil, nil
}

// An entryWriter makes effects of files' entries, whose slots come in any order.
type entryWriter struct {
	effects []byte
	open    bool // a transaction ends the effects
	start   int
	slot    topology.Slot
}

func (w *entryWriter) put(space Space, entryKey, value []byte) {
	if slot := slotOfKey(entryKey); !w.open || slot != w.slot {
		w.open, w.start, w.slot, w.effects = true, len(w.effects), slot, beginTransaction(w.effects, slot)
	}
	w.effects = appendRecord(w.effects, opPut, space, entryKey[slotKeyBytes:], value)
	endTransaction(w.effects[w.start:])
}

// Share estimates how much of the content comes before a cursor that Chunk returned. It takes
// the first stage to be of the size of one more file.
func (sn *Snapshot) Share(cursor []byte) float64 {
	var before, all float64
	var at pointer
	if cursor[0] == filesStage {
		at.Address = binary.BigEndian.Uint64(cursor[1:])
	}
	for _, f := range sn.files {
		if all += float64(f.Bytes); f.Number < at.File() {
			before = all
		}
	}
	keyed := 1 / float64(len(sn.files)+1)
	if cursor[0] == outcomesStage {
		return keyed
	} else if cursor[0] < outcomesStage {
		return keyed * (float64(slotOfKey(cursor)-sn.bounds.First) + 0.5) / float64(sn.bounds.End-sn.bounds.First)
	}
	return keyed + (1-keyed)*(before+float64(at.Offset()))/all
}

func (sn *Snapshot) findDirty(slot topology.Slot) (int, bool) {
	return slices.BinarySearchFunc(sn.dirty, slot, func(v view, slot topology.Slot) int { return cmp.Compare(v.slot, slot) })
}

func (sn *Snapshot) viewOf(slot topology.Slot) *view {
	if i, ok := sn.findDirty(slot); ok {
		return &sn.dirty[i]
	}
	return &view{slot: slot}
}

// scan visits a slot's puts from a name on, leaving out dropped members, and what is in history files.
func (sn *Snapshot) scan(slot topology.Slot, from record, visit func(record) bool) error {
	v := sn.viewOf(slot)
	v.dropped = newDropSet(slices.Concat(v.active.drops(), v.frozen.drops()))
	more := true
	for space, key := from.space(), from.name()[1:]; more && space <= lastSpace; space, key = space+1, nil {
		if v.base = sn.base; space == History || space == Outcomes {
			v.base = nil
		}
		err := v.scan(newBounds(&sn.memory, space, key, nil), nil, &sn.memory, func(r record) bool {
			more = r.operation() != opPut || v.dropped.covers(r.name()) || space == Outcomes && once.Overdue(r.value(), sn.date) || visit(r)
			return more
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// occupiedFrom returns the first slot from the given one on that has a memtable, or data in a tier,
// or else the end of the shard.
func (sn *Snapshot) occupiedFrom(slot topology.Slot, t tier) (topology.Slot, error) {
	found := sn.bounds.End
	if i, _ := sn.findDirty(slot); i < len(sn.dirty) {
		found = sn.dirty[i].slot
	}
	if sn.base == nil {
		return found, nil
	}
	return sn.base.firstOccupied(topology.SlotRange{First: slot, End: found}, t)
}

// Digest hashes the content. It is a sum over the keys, so shards that hold the same keys and
// values agree, wherever each has put them. It leaves out Outcomes, which each forgets in its own time.
func (sn *Snapshot) Digest() (uint64, error) { return sn.DigestUntil(context.Background()) }

// DigestUntil is Digest for a caller that may give up.
func (sn *Snapshot) DigestUntil(ctx context.Context) (sum uint64, err error) {
	var hash xxhash.Digest
	for cursor, more := []byte(nil), true; more && err == nil; more, err = len(cursor) > 0, cmp.Or(err, ctx.Err()) {
		var effects []byte
		effects, cursor, err = sn.Chunk(cursor, 1<<20)
		if len(cursor) > 0 && cursor[0] == outcomesStage {
			cursor = sn.firstMarking()
		}
		for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
			for _, r := range records(body, 0) {
				if r.space() != Outcomes {
					hash.ResetWithSeed(uint64(slot))
					_, _ = hash.Write(r) // never fails
					sum += hash.Sum64()
				}
			}
		}
	}
	return sum, err
}

// Close releases the snapshot. Later calls of Chunk and Digest fail.
func (sn *Snapshot) Close() {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	if sn.base != nil {
		_ = sn.base.close() // only repeats errors that reads have reported
		sn.outcomes.Release()
	}
	for i := range sn.dirty {
		s := sn.shard.slot(sn.dirty[i].slot)
		s.Lock()
		s.releaseView(&sn.dirty[i])
		s.Unlock()
	}
	sn.dirty, sn.base, sn.outcomes, sn.sweep, sn.err = nil, nil, nil, history.Sweep{}, errSnapshotClosed
}
