package group

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// Index counts the entries of a group's Raft log, from 1.
type Index uint64

// Term is a Raft term. Its high bits are a Generation, and the rest count the
// elections within it.
type Term uint64

// Generation numbers a span of terms that began with one Bootstrap. It is a counter and
// random bits, which keep terms unique even if the members forgot the last counter.
type Generation uint64

const (
	electionBits = 14
	counterUnit  = 1 << 30
)

// Generation returns the generation that the term is part of.
func (t Term) Generation() Generation { return Generation(t >> electionBits) }

// late reports whether the term's generation is running out of elections.
func (t Term) late() bool { return t%(1<<electionBits) >= 1<<electionBits/2 }

// successor returns the first term of a new generation above g.
func (g Generation) successor(random uint64) Term {
	return Term((g/counterUnit+1)*counterUnit+Generation(random%counterUnit)) << electionBits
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
func (p Point) Before(q Point) bool { return p.compare(q) < 0 }

func latest(p, q Point) Point {
	if p.Before(q) {
		return q
	}
	return p
}

func (p Point) compare(q Point) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Code implements wire.Value.
func (p *Point) Code(c *wire.Codec) {
	wire.Int(c, &p.Term)
	wire.Int(c, &p.Index)
}
