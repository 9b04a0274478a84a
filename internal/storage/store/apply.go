package store

import (
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// From eagerMembers in its memtable on, a warm slot sorts each as it arrives. That bounds
	// the backlog that a scan on the loop has to work off.
	eagerMembers = 1024
	// patchAheadBytes of a value that is about to be replaced are loaded ahead. The processor sees to the rest.
	patchAheadBytes = 2 << 10
)

// Apply carries out effects from Pending.Commit or Snapshot.Chunk, which may be
// concatenated, and each only once. Readers see each transaction whole. If the effects are
// malformed, or meant for another shard, nothing changes.
func (sh *Bank) Apply(effects []byte) error {
	sh.keys.Lose()
	return sh.apply(effects)
}

func (sh *Bank) apply(effects []byte) error {
	if sh.applier == nil {
		sh.applier = &applier{Bank: sh}
	}
	sh.applier.batch.Bytes(effects[:min(len(effects), patchAheadBytes)]) // which came some milliseconds ago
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
	sh.applier.run(effects)
	return nil
}

// An applier is the loop's memory for applying a bank's effects.
//
// A write follows three pointers, each to memory that is likely to be cold: the slot, its place in the
// index, and the old record. So each step is taken for a batch of writes before the next, and their waits overlap.
type applier struct {
	*Bank
	account  account
	batch    prefetch.Batch
	upcoming []upcomingWrite
	held     *slot // whose transaction is under way
}

type upcomingWrite struct {
	record record
	name   table.Name
	slot   *slot
	reader table.Reader
	last   bool // of its transaction
}

func (a *applier) run(effects []byte) {
	b := &a.store.budget
	a.loggedBytes += int64(len(effects))
	// What an erasure has left is used again before new memory is, even if no checkpoint ever comes.
	for steps := 2 + len(effects)/1024; steps > 0 && b.freeDiscarded(false); {
		steps--
	}
	for len(effects) > 0 {
		number, body, rest, _ := cutTransaction(effects)
		s := a.slot(number) // no other is held here, as this may take the bank's lock
		prefetch.Value(&a.batch, s.front())
		for len(body) > 0 {
			name, value, end := table.Layout(body)
			a.upcoming = append(a.upcoming, upcomingWrite{})
			w := &a.upcoming[len(a.upcoming)-1]
			w.record, w.name, w.slot, w.last = body[:end:end], b.name(Space(body[name]), body[name+1:value]), s, end == len(body)
			if body = body[end:]; len(a.upcoming) == aheadRecords {
				a.flush()
			}
		}
		if effects = rest; a.held != nil || len(a.upcoming) >= aheadRecords/2 || len(effects) == 0 {
			a.flush()
		}
	}
	a.heldBytes += a.account.bytes[dirtyClass]
	a.settle(&a.account)
}

func (a *applier) lookAhead() {
	batch := &a.batch
	batch.Load()
	for i := range a.upcoming {
		w := &a.upcoming[i]
		a.account.blocks.Expect(a.store.budget.heap, batch, w.record.appliedBytes(), patchAheadBytes)
		w.reader, _ = w.slot.Read()
		if w.reader.ExpectPlace(batch, w.name.Hash); w.last && w.slot.tail != nil {
			prefetch.Value(batch, w.slot.tail)
		}
	}
	batch.Load()
	for i := range a.upcoming {
		w := &a.upcoming[i]
		w.reader.ExpectRecord(batch, w.name.Hash, patchAheadBytes)
	}
	batch.Load()
}

// flush applies the upcoming writes.
func (a *applier) flush() {
	a.lookAhead()
	for i := range a.upcoming {
		w := &a.upcoming[i]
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
	s, r := w.slot, w.record
	if r.operation() == opDrop {
		s.drops++
		s.list(len(s.active.entries), Members, s.active.heap.Store(&a.account.blocks, r))
		return
	}
	at, old := s.Seek(w.name)
	if r.operation() == opPatch {
		a.account.record = s.appendPatched(a.account.record[:0], at.Ref, old, r)
		r = a.account.record
	} else if s.gaps.tree != nil {
		s.gaps.split(r)
	}
	a.tombstone = a.tombstone || Space(w.name.Space) == Members && isTombstone(w.record)
	s.write(at, r)
}

func (a *applier) end() {
	s := a.held
	if s.active.members >= eagerMembers && a.warm.Load() {
		s.active.sort(Members)
	}
	a.held, s.account, s.tail = nil, nil, &s.active.entries[len(s.active.entries)-1]
	s.Unlock()
}
