// Package inheriting models a leader that orders writes before its opening is final, after a handover: what
// they may read, and how their senders learn their ends. That is forward's early.go, and lane's Succession.
//
// There is one lane in three cells, with two partitions that each hold a counter. A takeover is one step, and the last.
package inheriting

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// A successor begins early only if its log ends at its predecessor's last entry (Head), and that had applied its own opening (Opened).
	Head, Opened bool
	// An early write waits for the unapplied entries of its partition (Footprint), and needs the predecessor's lease (Lease).
	Footprint, Lease bool
	// SameOpening takes early writes back unless the very entry that they follow is applied, and not only one at its position.
	SameOpening bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true}

// A Budget bounds how often each thing happens in a run.
type Budget struct{ Writes, Leaders uint8 }

// The claims.
const (
	Serial    = "each write builds on the last of its partition"
	Confirmed = "a confirmed write is final"
	Recalled  = "a write that is taken back never takes effect"
	Fenced    = "a home whose lease has run out takes no write"
)

// Spec returns the model, which starts from a tenure that has its lease.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	first := log{}.with(entry{opens: true})
	return model.Spec[state]{
		Initial: state{
			left: budget, cells: [...]log{first, first, first}, final: first,
			leader: leader{log: first, opening: 1, applied: 1, leased: true},
		},
		Next: func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: Serial, Holds: func(s *state) bool { return s.final.serial() }},
			{Name: Confirmed, Holds: func(s *state) bool {
				return !s.anyWrite(func(w write) bool { return s.end(w, rules) == confirmed && !s.final.holds(w) })
			}},
			{Name: Recalled, Holds: func(s *state) bool {
				return !s.anyWrite(func(w write) bool { return s.end(w, rules) == recalled && s.final.holds(w) })
			}},
			{Name: Fenced, Holds: func(s *state) bool { return !s.unfenced }},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "an early write is confirmed", Holds: func(s *state) bool {
				return s.anyWrite(func(w write) bool { return w.early && s.end(w, rules) == confirmed })
			}},
			{Name: "an early write is taken back", Holds: func(s *state) bool {
				return s.anyWrite(func(w write) bool { return w.early && s.end(w, rules) == recalled })
			}},
		},
	}
}

const (
	partitions = 2
	maxWrites  = 4
	maxEntries = 10
	// A takeover's entries outrank those of all the home's leaders.
	takeoverTerm = 9
)

// An entry that neither opens nor counts is some other user's write.
type entry struct {
	term             uint8
	opens            bool
	partition, count uint8
}

// A log's positions count from one.
type log struct {
	entries [maxEntries]entry
	last    uint8
}

func (l log) at(position uint8) entry { return l.entries[position-1] }

func (l log) with(e entry) log {
	l.entries[l.last] = e
	l.last++
	return l
}

func (l log) upTo(position uint8) log {
	clear(l.entries[position:])
	l.last = position
	return l
}

func (l log) before(other log) bool {
	own, others := l.at(l.last).term, other.at(other.last).term
	return own < others || own == others && l.last < other.last
}

func (l log) holds(w write) bool { return w.position <= l.last && l.at(w.position) == w.entry }

func (l log) serial() bool {
	var counts [partitions]uint8
	for _, e := range l.entries[:l.last] {
		if e.count != 0 {
			if counts[e.partition]++; counts[e.partition] != e.count {
				return false
			}
		}
	}
	return true
}

func (l log) String() string {
	var parts []string
	for _, e := range l.entries[:l.last] {
		switch {
		case e.opens:
			parts = append(parts, fmt.Sprint("open", e.term))
		case e.count == 0:
			parts = append(parts, "-")
		default:
			parts = append(parts, fmt.Sprintf("%c=%d", 'a'+e.partition, e.count))
		}
	}
	return "[" + strings.Join(parts, " ") + "]"
}

// leader is the home's. Its log has what it has proposed, too.
type leader struct {
	log                    log
	term, opening, applied uint8
	early, leased          bool
	footprint              [partitions]uint8
}

// A write is what its sender remembers: where it was put, and what had been applied by then.
type write struct {
	entry
	position, opening, applied uint8
	early                      bool
}

type state struct {
	// cells have what each has committed, the home first.
	cells  [3]log
	leader leader
	writes [maxWrites]write
	left   Budget

	// The rest is known only to the model.
	final                   log
	lapsed, taken, unfenced bool
}

func (s state) String() string {
	return fmt.Sprintf("leader %v, applied to %d; cells %v; final %v", s.leader.log, s.leader.applied, s.cells, s.final)
}

func (s *state) anyWrite(match func(write) bool) bool {
	for _, w := range s.writes {
		if w.position != 0 && match(w) {
			return true
		}
	}
	return false
}

type ending uint8

const (
	unknown ending = iota
	confirmed
	recalled
)

// end is what a sender concludes as it applies all that is final, whether or not it still leads.
func (s *state) end(w write, rules Rules) ending {
	for position := w.applied + 1; position <= s.final.last; position++ {
		e := s.final.at(position)
		own := position == w.opening && (e.term == w.term || !rules.SameOpening)
		if e.opens && !own {
			return recalled
		} else if position == w.position {
			return confirmed
		}
	}
	return unknown
}
