package store

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// From eagerMembers in its memtable on, a warm slot sorts each as it arrives. That bounds
	// the backlog that a scan on the loop has to work off.
	eagerMembers = 1024
	// patchAheadBytes of a value that is about to be replaced are loaded ahead. The processor sees to the rest.
	patchAheadBytes = 2 << 10
	// effectsAheadBytes fit in the processor's first cache.
	effectsAheadBytes = 16 << 10
)

// Apply carries out effects from Pending.Commit or Snapshot.Chunk, which may be
// concatenated, and each only once. Readers see each transaction whole. If the effects are
// malformed, or meant for another shard, nothing changes.
func (sh *Bank) Apply(effects []byte) error {
	sh.keys.Lose()
	return sh.apply(effects, false)
}

func (sh *Bank) apply(effects []byte, foreign bool) error {
	if err := sh.admit(effects); err != nil {
		return err
	}
	sh.DrainBacklog()
	sh.applier.foreign = foreign
	sh.applier.run(effects)
	return nil
}

// admit checks effects, and counts them as unsaved.
func (sh *Bank) admit(effects []byte) error {
	if sh.applier == nil {
		sh.applier = &applier{Bank: sh}
	}
	sh.applier.batch.Bytes(effects[:min(len(effects), effectsAheadBytes)]) // which came some milliseconds ago
	sh.applier.batch.Load()
	for rest := effects; len(rest) > 0; {
		number, body, after, ok := cutTransaction(rest)
		if !ok || number < sh.bounds.First || number >= sh.bounds.End || !wellFormed(body) {
			return errMalformed
		}
		rest = after
	}
	if sh.blank = false; !sh.unsaved.Load() {
		sh.unsaved.Store(true)
	}
	sh.loggedBytes += int64(len(effects))
	// What an erasure has left is used again before new memory is, even if no checkpoint ever comes.
	for steps := 2 + len(effects)/1024; steps > 0 && sh.store.budget.freeDiscarded(false); {
		steps--
	}
	return nil
}

// An applier is one goroutine's memory for applying a bank's effects.
type applier struct {
	*Bank
	account  account
	batch    prefetch.Batch
	upcoming []upcomingWrite
	patches  []delta.Delta // of those
	values   [2][]byte     // scratch, for patches in a row
	held     *slot         // whose transaction is under way
	written  []*slot       // whose active memtables it has begun
	foreign  bool          // see ApplyForeign
}

type upcomingWrite struct {
	record record
	name   table.Name
	value  int // its offset in the record
	slot   *slot
	old    table.Ref // a guess
	// filed is set instead of the record and the name's key, for one of a filed space that is in the heap already.
	filed      table.Ref
	filedBytes int32
	patches    int32 // of the applier's, that follow the record
	last       bool  // of its transaction
}

// set gives the write its record, but for the hash of its name.
func (w *upcomingWrite) set(r record) {
	name, value, _ := r.layout()
	w.record, w.value, w.name.Key = r, value, r[name+1:value]
}

// join adds a record of the same space to the last upcoming write, if that is of the same key.
func (a *applier) join(w *upcomingWrite, r record) bool {
	name, value, _ := r.layout()
	switch {
	case r.operation() == opDrop || w.record.operation() == opDrop || !bytes.Equal(r[name+1:value], w.name.Key):
		return false
	case r.operation() == opPatch:
		a.patches = append(a.patches, delta.Delta(r[value:]))
		w.patches++
	default:
		a.patches = a.patches[:len(a.patches)-int(w.patches)]
		w.record, w.value, w.patches = r, value, 0
	}
	return true
}

// appliedBytes returns about the size of what a record leaves in memory, if the old value is there. It takes the value's offset.
func (r record) appliedBytes(value int) int {
	if r.operation() == opPatch {
		return value + 1 + delta.Delta(r[value:]).Size()
	}
	return len(r)
}

func (a *applier) run(effects []byte) {
	for len(effects) > 0 {
		number, body, rest, _ := cutTransaction(effects)
		s := a.slot(number) // no other is held here, as this may take the bank's lock
		for len(body) > 0 {
			r := firstRecord(body)
			body = body[len(r):]
			w := a.add(s)
			w.set(r)
			space := Space(r[w.value-len(w.name.Key)-1])
			if w.name.Hash, w.last = a.store.budget.name(space, w.name.Key).Hash, len(body) == 0; space == Members {
				a.notePurge(r)
			}
			if len(a.upcoming) == aheadRecords {
				a.flush()
			}
		}
		if effects = rest; a.held != nil || len(a.upcoming) >= aheadRecords/2 {
			a.flush()
		}
	}
	a.finish()
}

// add returns the next write, for the caller to fill in.
func (a *applier) add(s *slot) *upcomingWrite {
	if n := len(a.upcoming); n == 0 || a.upcoming[n-1].slot != s {
		prefetch.Value(&a.batch, s.front())
	}
	a.upcoming = append(a.upcoming, upcomingWrite{slot: s})
	return &a.upcoming[len(a.upcoming)-1]
}

// finish applies what is left, and counts the memory that all has taken.
func (a *applier) finish() {
	a.flush()
	a.heldBytes.Add(a.account.bytes[dirtyClass])
	a.settle(&a.account)
}

// takeWritten returns the slots that it has written first, and forgets them. The applier may be nil.
func (a *applier) takeWritten() (written []*slot) {
	if a != nil {
		written, a.written = a.written, make([]*slot, 0, len(a.written))
	}
	return written
}

// reset is for a bank that has been erased. The applier may be nil.
func (a *applier) reset() {
	if a != nil {
		a.written = nil
		a.store.budget.heap.Flush(&a.account.blocks)
	}
}

// flush applies the upcoming writes. Each step toward their old records is taken for all before the next, as in a
// Lookahead. Whole records are loaded only a few writes ahead, as the processor drops what it has no room to wait for.
func (a *applier) flush() {
	const recordsAhead = 6
	var reader table.Reader
	batch, upcoming := &a.batch, a.upcoming
	batch.Load()
	for i := range upcoming {
		w := &upcoming[i]
		if w.filed == 0 {
			w.slot.Read(&reader)
			reader.ExpectPlace(batch, w.name.Hash)
		}
		if tail := w.slot.tail.Load(); w.last && tail != nil {
			prefetch.Value(batch, tail)
		}
	}
	batch.Load()
	for i := range upcoming {
		w := &upcoming[i]
		if w.filed != 0 {
			continue
		}
		w.slot.Read(&reader)
		if w.old = reader.Guess(w.name.Hash); w.old != 0 {
			w.old.Expect(batch, 1)
		} else {
			a.account.blocks.Expect(a.store.budget.heap, batch, len(w.record), patchAheadBytes)
		}
	}
	patches := a.patches
	for i, loaded := 0, 0; i < len(upcoming); i++ {
		for ; loaded < min(i+recordsAhead, len(upcoming)); loaded++ {
			if old := upcoming[loaded].old; old != 0 {
				old.Expect(batch, patchAheadBytes)
			}
		}
		batch.Load()
		w := &upcoming[i]
		if a.held == nil {
			a.begin(w.slot)
		}
		if w.filed != 0 {
			w.slot.file(Space(w.name.Space()), w.filed, int(w.filedBytes))
		} else if w.patches > 0 {
			a.writePatched(w, patches[:w.patches])
		} else {
			a.write(w)
		}
		if patches = patches[w.patches:]; w.last {
			a.end()
		}
	}
	clear(a.upcoming)
	clear(a.patches)
	a.upcoming, a.patches = a.upcoming[:0], a.patches[:0]
}

func (a *applier) begin(s *slot) {
	s.Lock()
	a.held, s.account = s, &a.account
	if s.freeze(a.freezes); s.active.empty() {
		a.written, s.freezes = append(a.written, s), a.freezes
	}
	s.applies++
}

func (a *applier) write(w *upcomingWrite) {
	s, r, space := w.slot, w.record, Space(w.name.Space())
	if r.operation() == opDrop {
		s.drops++
		s.list(len(s.active.entries), Members, s.active.heap.Store(&a.account.blocks, r))
		return
	}
	at, old := s.seekName(w.name)
	if r.operation() == opPatch {
		a.account.record = s.appendPatched(a.account.record[:0], at.Ref, old, w.name, delta.Delta(r[w.value:]))
		r = a.account.record
	} else if s.gaps.tree != nil {
		s.gaps.split(r)
	}
	if ref := s.write(at, space, r); a.foreign {
		ref.SetTag(ref.Tag() | foreignTag)
	}
}

// writePatched writes only what comes of a record and some patches after it, provided that they fit.
func (a *applier) writePatched(w *upcomingWrite, patches []delta.Delta) {
	s, space, last := w.slot, Space(w.name.Space()), patches[len(patches)-1]
	at, old := s.seekName(w.name)
	value, ok := w.record.stored()
	if w.record.operation() == opPatch {
		if value, ok = old.stored(); ok {
			a.values[1], ok = delta.Delta(w.record[w.value:]).Splice(a.values[1][:0], value)
			value = a.values[1]
		}
	}
	for i := 0; i < len(patches)-1 && ok; i++ {
		a.values[i%2], ok = patches[i].Splice(a.values[i%2][:0], value)
		value = a.values[i%2]
	}
	if ok {
		if whole, err := last.Apply(appendHead(a.account.record[:0], opPut, space, w.name.Key, last.Size()), value); err == nil {
			if a.account.record = whole; s.gaps.tree != nil {
				s.gaps.split(whole)
			}
			s.write(at, space, whole)
			return
		}
	}
	a.write(w)
	for _, d := range patches {
		at, old = s.seekName(w.name)
		a.account.record = s.appendPatched(a.account.record[:0], at.Ref, old, w.name, d)
		s.write(at, space, a.account.record)
	}
}

func (a *applier) end() {
	s := a.held
	if s.active.members >= eagerMembers && a.warm.Load() {
		s.active.sort(Members)
	}
	const lineEntries = prefetch.LineBytes / 8 // so that the hint seldom needs a store, which waits for all before it
	room := s.active.entries[:cap(s.active.entries)]
	if tail := &room[min(len(s.active.entries)&^(lineEntries-1), len(room)-1)]; tail != s.tail.Load() {
		s.tail.Store(tail)
	}
	a.held, s.account = nil, nil
	s.Unlock()
}
