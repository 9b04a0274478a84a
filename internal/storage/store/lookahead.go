package store

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A Lookahead brings records into the processor's cache before they are used. It takes no lock. The zero value is ready for use.
//
// Finding a record follows three pointers, each to memory that is likely to be cold: the slot, its place in the
// index, and the record. So each step is taken for all records before the next, and their waits overlap.
type Lookahead struct {
	// Batch is loaded with the first step.
	Batch    prefetch.Batch
	expected []expectedRecord
}

type expectedRecord struct {
	slot  *slot
	hash  uint64
	bytes int
	// fallback says that it is needed only if the one before it is missing.
	fallback bool
	guess    table.Ref
}

// Expect notes a key that a transaction on p is about to read or write.
func (p *Pending) Expect(l *Lookahead, number topology.Slot, space Space, key []byte) {
	s, b := p.shard.slot(number), &p.shard.store.budget
	if n := len(l.expected); n == 0 || l.expected[n-1].slot != s {
		prefetch.Value(&l.Batch, s)
		prefetch.Value(&l.Batch, &p.latest[number%slotClasses])
	}
	name := l.note(s, b, space, key)
	if space != Headers { // which are seldom written
		prefetch.Value(&l.Batch, p.bucket(pendingHash(number, name)))
	}
	if space == Outcomes {
		p.key = appendEntryKey(p.key[:0], number, key)
		p.shard.outcomes.Load().Expect(&l.Batch, p.key)
	}
}

// Expect notes a key that the transaction is about to read, for LoadExpected.
func (tx *Tx) Expect(space Space, key []byte) { tx.ahead.note(tx.slot, tx.slot.budget, space, key) }

// LoadExpected starts bringing those into the processor's cache.
func (tx *Tx) LoadExpected() { tx.ahead.Load() }

// note takes a key of Records for a user's, which may be in History instead. It does not read the slot, which may be on its way.
func (l *Lookahead) note(s *slot, b *budget, space Space, key []byte) table.Name {
	name := b.name(space, key)
	if l.add(s, name.Hash, patchAheadBytes); space == Records {
		l.expected = append(l.expected, expectedRecord{s, name.Beside(byte(History)).Hash, patchAheadBytes, true, 0},
			expectedRecord{s, b.name(lists, groupOf(key)).Hash, 2 * prefetch.LineBytes, true, 0})
	}
	return name
}

// add notes up to so many bytes of a record. The caller has added its slot to the batch.
func (l *Lookahead) add(s *slot, hash uint64, bytes int) {
	l.expected = append(l.expected, expectedRecord{slot: s, hash: hash, bytes: bytes})
}

// Load starts loading all that has been noted, and forgets it.
func (l *Lookahead) Load() {
	var reader table.Reader
	l.Batch.Load()
	for _, e := range l.expected {
		e.slot.Read(&reader)
		reader.ExpectPlace(&l.Batch, e.hash)
	}
	l.Batch.Load()
	found := false
	for i := range l.expected {
		if e := &l.expected[i]; !e.fallback || !found {
			e.slot.Read(&reader)
			e.guess = reader.ExpectRecord(&l.Batch, e.hash)
			found = e.guess != 0
		}
	}
	l.Batch.Load()
	for i := range l.expected {
		if e := &l.expected[i]; e.guess != 0 {
			e.guess.ExpectRest(&l.Batch, e.bytes)
		}
	}
	l.Batch.Load()
	l.expected = l.expected[:0]
}
