package rejoining

import (
	"fmt"
	"strings"
)

// A generation is a counter in the high half, and random bits in the low.
type generation uint8

const counterUnit = 16

func (g generation) String() string { return fmt.Sprintf("G%d%c", g/counterUnit, 'a'+g%counterUnit) }

type term struct {
	generation generation
	election   uint8
}

func (t term) rank() int { return int(t.generation)<<8 | int(t.election) }

func (t term) String() string { return fmt.Sprintf("%v.%d", t.generation, t.election) }

func later(t, u term) term {
	if t.rank() < u.rank() {
		return u
	}
	return t
}

// facts is a set of things that a cell has been asked to remember: one bit each.
type facts uint8

func (f facts) include(other facts) bool { return other&^f == 0 }

type kind uint8

const (
	opening   kind = iota // a leader's first entry
	write                 // an entry of a lane, or a promise to another region
	order                 // an operator's, to vouch for the disks
	dismissal             // one that declares the absent member lost
	excuse                // the same, if it is no more than that: see Rules.Rootless
	refusal               // the other regions know of a later root
	// The verdicts. All but the first begin a root.
	intact
	vouched
	recovered
	declared
)

func (k kind) String() string {
	return [...]string{"open", "write", "order", "dismissal", "excuse", "refusal", "Intact", "Vouched", "Recovered", "Declared"}[k]
}

// A log is named by its last entry, and zero is empty. All the logs of a state share one
// tree, so a log is also a point, and a copy of a disk costs a byte.
type log uint8

type entry struct {
	parent log
	term   term
	index  uint8
	kind   kind
	// committed says that it once was, in any generation, so that members may have applied it.
	committed bool

	// The rest describes the log that ends here.
	facts     facts
	root      generation
	standing  log        // without its provisional tail
	kept      log        // without the openings that end such a tail
	doubt     bool       // the cell has to recover, even if its members have forgotten nothing
	dismissed generation // of its last dismissal, unless a recovery follows that
}

type tree [20]entry

// logs is a set of them.
type logs uint32

func (s logs) has(l log) bool { return s&(1<<l) != 0 }

// prefixes returns a log and all that it once was.
func (t *tree) prefixes(l log) (s logs) {
	for ; l != 0; l = t[l].parent {
		s |= 1 << l
	}
	return s | 1
}

func (t *tree) holds(l, point log) bool { return t.prefixes(l).has(point) }

// before orders logs by their last points, as Raft's elections do.
func (t *tree) before(l, m log) bool {
	return t[l].term.rank()<<8|int(t[l].index) < t[m].term.rank()<<8|int(t[m].index)
}

func (t *tree) highest(l, m log) log {
	if t.before(l, m) {
		return m
	}
	return l
}

// establishes reports whether a log has the entry that establishes a generation.
func (t *tree) establishes(l log, g generation) bool {
	return t[l].standing != 0 && t[t[l].standing].term.generation == g
}

func (t *tree) inDoubt(l log) bool { return t[l].standing != l || t[l].doubt }

// extend returns a log with one more entry.
func (t *tree) extend(parent log, at term, k kind, learned facts) log {
	l := log(1)
	for t[l].index != 0 {
		l++
	}
	e := t[parent]
	e.parent, e.term, e.index, e.kind, e.facts = parent, at, e.index+1, k, e.facts|learned
	e.committed = false
	if k >= intact || t.establishes(parent, at.generation) {
		e.standing, e.kept = l, l
	} else if k != opening {
		e.kept = l
	}
	if k > intact {
		e.root = at.generation
	}
	switch k {
	case dismissal:
		e.doubt, e.dismissed = true, at.generation
	case excuse:
		e.dismissed = at.generation
	case refusal:
		e.doubt = true
	case recovered:
		e.doubt, e.dismissed = false, 0
	}
	t[l] = e
	return l
}

func (t *tree) commit(l log) {
	for ; l != 0; l = t[l].parent {
		t[l].committed = true
	}
}

// common returns the longest log that two others begin with.
func (t *tree) common(l, m log) log {
	for !t.holds(m, l) {
		l = t[l].parent
	}
	return l
}

// prune keeps only some logs, and returns their new names.
func (t *tree) prune(keep logs) (renamed [len(tree{})]log) {
	n := log(1)
	for l := log(1); int(l) < len(t); l++ {
		e := t[l]
		if t[l] = (entry{}); keep.has(l) {
			renamed[l] = n
			e.parent, e.standing, e.kept = renamed[e.parent], renamed[e.standing], renamed[e.kept]
			t[n] = e
			n++
		}
	}
	return renamed
}

// format shows a log's entries, and the terms where they change.
func (t *tree) format(l log) string {
	var words []string
	for ; l != 0; l = t[l].parent {
		word := t[l].kind.String()
		if t[l].term != t[t[l].parent].term {
			word = t[l].term.String() + ":" + word
		}
		words = append([]string{word}, words...)
	}
	return "[" + strings.Join(words, " ") + "]"
}
