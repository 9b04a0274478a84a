package rebuilding

import (
	"fmt"
	"strings"
)

type kind uint8

const (
	opening kind = iota // a leader's first
	write
	firstChunk // of a load, along with the freeze before it
	lastChunk
)

type record struct {
	term uint8
	kind kind
}

// A log has all its records, even those that its member has let go of.
type log struct {
	records [12]record
	length  uint8
}

func (l log) with(r record) log {
	l.records[l.length] = r
	l.length++
	return l
}

func (l log) upTo(length uint8) log {
	clear(l.records[length:])
	l.length = length
	return l
}

// shared returns how many records two logs begin with.
func (l *log) shared(other *log) (n uint8) {
	for n < min(l.length, other.length) && l.records[n] == other.records[n] {
		n++
	}
	return n
}

func (l *log) has(other *log) bool { return l.shared(other) == other.length }

// A point names a record. The zero value names none.
type point struct{ term, index uint8 }

func (l *log) point(index uint8) point {
	if index == 0 {
		return point{}
	}
	return point{l.records[index-1].term, index}
}

func (l *log) last() point { return l.point(l.length) }

func (p point) before(q point) bool { return p.term < q.term || p.term == q.term && p.index < q.index }

// latest returns the last of a log's first records that is of some kinds.
func (l *log) latest(index uint8, a, b kind) point {
	for index > 0 && l.records[index-1].kind != a && l.records[index-1].kind != b {
		index--
	}
	return l.point(index)
}

// data names the data that a log's first records make, by the last that changes it.
func (l *log) data(index uint8) point { return l.latest(index, write, lastChunk) }

// garbage is data that no log makes.
var garbage = point{term: 255}

// banks are a member's store, as of some record.
type banks struct {
	applied uint8
	live    point
	damaged bool
	loading bool
	// part is the first chunk of a load, if the spare bank has one. A gapped member knows that it has not.
	part   point
	gapped bool
}

func (b *banks) apply(l *log) {
	b.applied++
	switch at := l.point(b.applied); l.records[b.applied-1].kind {
	case opening:
	case write:
		if b.live == l.data(b.applied-1) {
			b.live = at
		}
	case firstChunk:
		b.loading, b.part, b.gapped = true, at, false
	case lastChunk:
		if b.part != l.latest(b.applied, firstChunk, firstChunk) {
			at = garbage
		}
		*b = banks{applied: b.applied, live: at, damaged: b.gapped}
	}
}

// A rebuild is a leader's banks, of which a member has staged some.
type rebuild struct {
	staging bool
	// stale says that the member knew that it was, as it asked.
	stale    bool
	partOnly bool
	log      log
	banks
}

type member struct {
	leads bool
	began uint8 // what a leader had applied as it was elected
	log   log
	base  uint8 // the records that it has let go of
	banks
	saved   banks
	rebuild rebuild
	silent  bool // for good: only in a prospect
}

// restorable returns how much committed data a member could get from its own disk.
func (m *member) restorable(committed *log) (index uint8) {
	shared := m.log.shared(committed)
	for b := m.saved; ; b.apply(&m.log) {
		if !b.damaged && b.live == m.log.data(b.applied) {
			index = m.log.data(min(b.applied, shared)).index
		}
		if b.applied >= shared {
			return index
		}
	}
}

// logged returns how much committed data a member's log has, whatever has become of its store.
func (m *member) logged(committed *log) uint8 { return m.log.data(m.log.shared(committed)).index }

type state struct {
	members [3]member
	term    uint8
	calm    bool // in a prospect
	left    Budget

	// The rest is known only to the model.
	committed           log
	discarded, unlogged bool
}

func (s *state) count(holds func(*member) bool) (n int) {
	for i := range s.members {
		if holds(&s.members[i]) {
			n++
		}
	}
	return n
}

func (s *state) leader() *member {
	for i := range s.members {
		if s.members[i].leads {
			return &s.members[i]
		}
	}
	return nil
}

type id uint8

func (i id) String() string { return string('A' + rune(i)) }

func (s state) String() string {
	var parts []string
	for i, m := range s.members {
		var records []string
		for _, r := range m.log.records[:m.log.length] {
			records = append(records, fmt.Sprint([...]string{"open", "write", "first", "last"}[r.kind], r.term))
		}
		part := fmt.Sprintf("%v %v applied %d", id(i), records, m.applied)
		for j, holds := range []bool{m.leads, m.damaged, m.gapped, m.rebuild.staging} {
			if holds {
				part += ", " + [...]string{"leads", "damaged", "gapped", "staging"}[j]
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " | ")
}
