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
	sh.applier.ahead.Batch.Bytes(effects[:min(len(effects), patchAheadBytes)]) // which came some milliseconds ago
	sh.applier.ahead.Batch.Load()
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
type applier struct {
	*Bank
	account  account
	ahead    Lookahead
	upcoming []upcomingWrite
	held     *slot // whose transaction is under way
}

type upcomingWrite struct {
	record record
	name   table.Name
	value  int // its offset in the record
	slot   *slot
	last   bool // of its transaction
}

// appliedBytes returns about the size of the record that it leaves in memory, if the old value is there.
func (w *upcomingWrite) appliedBytes() int {
	if w.record.operation() == opPatch {
		return w.value + 1 + delta.Delta(w.record[w.value:]).Size()
	}
	return len(w.record)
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
		prefetch.Value(&a.ahead.Batch, s.front())
		for len(body) > 0 {
			name, value, end := table.Layout(body)
			a.upcoming = append(a.upcoming, upcomingWrite{})
			w := &a.upcoming[len(a.upcoming)-1]
			w.name = b.name(Space(body[name]), body[name+1:value])
			w.record, w.value, w.slot, w.last = body[:end:end], value, s, end == len(body)
			a.ahead.add(s, w.name.Hash, patchAheadBytes)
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

// flush applies the upcoming writes.
func (a *applier) flush() {
	a.ahead.Batch.Load()
	for i := range a.upcoming {
		w := &a.upcoming[i]
		a.account.blocks.Expect(a.store.budget.heap, &a.ahead.Batch, w.appliedBytes(), patchAheadBytes)
	}
	for i := range a.upcoming {
		if w := &a.upcoming[i]; w.last && w.slot.tail != nil {
			prefetch.Value(&a.ahead.Batch, w.slot.tail)
		}
	}
	a.ahead.Load()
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
	if space == Members {
		a.notePurge(r)
	}
	s.write(at, space, r)
}

func (a *applier) end() {
	s := a.held
	if s.active.members >= eagerMembers && a.warm.Load() {
		s.active.sort(Members)
	}
	room := s.active.entries[:cap(s.active.entries)]
	a.held, s.account, s.tail = nil, nil, &room[min(len(s.active.entries), len(room)-1)]
	s.Unlock()
}
