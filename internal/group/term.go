package group

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/homestead-db/homestead/internal/wire"
)

// Index counts the entries of a group's Raft log, from 1.
type Index uint64

// Term is a Raft term. Its high bits are a Generation, and the rest count the
// elections within it.
type Term uint64

// Generation numbers a span of terms during which the group forgot nothing.
// Members start a new one when they cannot rule that out. It is a counter, a
// flag (see Whole) and random bits, which keep terms unique even if the
// members forgot the last counter too.
type Generation uint64

const (
	electionBits = 14 // more elections than that only look like a new generation
	randomBits   = 29
	wholeFlag    = 1 << randomBits
	counterUnit  = wholeFlag << 1
)

// Generation returns the generation that the term is part of.
func (t Term) Generation() Generation { return Generation(t >> electionBits) }

// Whole reports whether every member took part in starting the generation, and
// each had its data.
func (g Generation) Whole() bool { return g&wholeFlag != 0 }

// successor returns the first term of a new generation above g.
func (g Generation) successor(whole bool, random uint64) Term {
	next := (g/counterUnit+1)*counterUnit + Generation(random%wholeFlag)
	if whole {
		next |= wholeFlag
	}
	return Term(next << electionBits)
}

func (t Term) String() string {
	return fmt.Sprintf("%d.%d", t.Generation()/counterUnit, t%(1<<electionBits))
}

// LogValue shows a term in logs as its generation and its election.
func (t Term) LogValue() slog.Value { return slog.StringValue(t.String()) }

// Point identifies an entry of the Raft log.
type Point struct {
	Term  Term
	Index Index
}

// Before orders logs by their last points, as Raft's elections do.
func (p Point) Before(q Point) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// Code implements wire.Value.
func (p *Point) Code(c *wire.Codec) {
	wire.Int(c, &p.Term)
	wire.Int(c, &p.Index)
}
