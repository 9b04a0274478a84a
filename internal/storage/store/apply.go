package store

import (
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
	held     *slot   // whose transaction is under way
	written  []*slot // whose active memtables it has begun
	foreign  bool    // see ApplyForeign
}

type upcomingWrite struct {
	record record
	name   table.Name
	value  int // its offset in the record
	slot   *slot
	old    table.Ref // a guess
	last   bool      // of its transaction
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
			if a.notePurge(r); a.add(s, r, len(body) == 0) == aheadRecords {
				a.flush()
			}
		}
		if effects = rest; a.held != nil || len(a.upcoming) >= aheadRecords/2 {
			a.flush()
		}
	}
	a.finish()
}

// add takes the next write, and returns how many await a flush.
func (a *applier) add(s *slot, r record, last bool) int {
	if n := len(a.upcoming); n == 0 || a.upcoming[n-1].slot != s {
		prefetch.Value(&a.batch, s.front())
	}
	name, value, _ := r.layout()
	a.upcoming = append(a.upcoming, upcomingWrite{})
	w := &a.upcoming[len(a.upcoming)-1]
	w.name = a.store.budget.name(Space(r[name]), r[name+1:value])
	w.record, w.value, w.slot, w.last = r, value, s, last
	return len(a.upcoming)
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
		w.slot.Read(&reader)
		reader.ExpectPlace(batch, w.name.Hash)
		if tail := w.slot.tail.Load(); w.last && tail != nil {
			prefetch.Value(batch, tail)
		}
	}
	batch.Load()
	for i := range upcoming {
		w := &upcoming[i]
		w.slot.Read(&reader)
		if w.old = reader.Guess(w.name.Hash); w.old != 0 {
			w.old.Expect(batch, 1)
		} else {
			a.account.blocks.Expect(a.store.budget.heap, batch, len(w.record), prefetch.LineBytes)
		}
	}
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
		if a.write(w); w.last {
			a.end()
		}
	}
	clear(a.upcoming)
	a.upcoming = a.upcoming[:0]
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
	at, old := s.Seek(w.name)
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

func (a *applier) end() {
	s := a.held
	if s.active.members >= eagerMembers && a.warm.Load() {
		s.active.sort(Members)
	}
	room := s.active.entries[:cap(s.active.entries)]
	if tail := &room[min(len(s.active.entries), len(room)-1)]; tail != s.tail.Load() {
		s.tail.Store(tail)
	}
	a.held, s.account = nil, nil
	s.Unlock()
}
