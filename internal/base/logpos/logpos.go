// Package logpos names places in a group's Raft log: indexes, terms, and the generations that terms are part of.
package logpos

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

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

// Late reports whether the term's generation is running out of elections.
func (t Term) Late() bool { return t%(1<<electionBits) >= 1<<electionBits/2 }

// Successor returns the first term of a new generation above g.
func (g Generation) Successor(random uint64) Term {
	return Term((g/counterUnit+1)*counterUnit+Generation(random%counterUnit)) << electionBits
}

// Members that have lost their folders cannot know which generations those had reached, and the folders may return.
// So generations keep up with the date. One is unique and above its predecessor whatever that is.
const (
	secondUnit = 1 << 18
	year       = 365 * 24 * time.Hour
	// A date outside these is wrong. Above the last there is room for 190,000 more generations.
	firstDate, lastDate = 50 * year, 110 * year
)

// SuccessorAt is Successor, given the time since 1970. It takes a step of at most a second's worth,
// unless the date is wrong, or was when g was formed.
func (g Generation) SuccessorAt(date time.Duration, random uint64) Term {
	dated := Generation(date.Seconds() * secondUnit)
	if date < firstDate || date > lastDate || g > dated+counterUnit {
		return g.Successor(random)
	}
	return Term(max(g, dated)+1+Generation(random%secondUnit)) << electionBits
}

// Seconds returns the generation's worth of those.
func (g Generation) Seconds() uint32 { return uint32(g / secondUnit) }

func (t Term) String() string {
	return fmt.Sprintf("%x.%d", uint64(t.Generation()), t%(1<<electionBits))
}

// LogValue shows a term in logs as its generation and its election.
func (t Term) LogValue() slog.Value { return slog.StringValue(t.String()) }

// Point identifies an entry of the Raft log.
type Point struct {
	Term  Term
	Index Index
}

// Before orders logs by their last points, as Raft's elections do.
func (p Point) Before(q Point) bool { return p.Compare(q) < 0 }

// Compare is Before, as for cmp.Compare.
func (p Point) Compare(q Point) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Code implements wire.Value.
func (p *Point) Code(c *wire.Codec) {
	wire.Int(c, &p.Term)
	wire.Int(c, &p.Index)
}

// Latest returns the later of two points.
func Latest(p, q Point) Point {
	if p.Before(q) {
		return q
	}
	return p
}

// LogRank ranks logs by their history, leaving out a provisional tail.
type LogRank struct {
	// RecoveryGeneration is the last generation that the machine established. One that the group
	// established by itself only continues that, and nobody else need know its number. So
	// members that lose their disks may later choose a lower one, but never recover in one.
	RecoveryGeneration Generation
	Point
}

// Compare orders ranks, from the lowest.
func (s LogRank) Compare(t LogRank) int {
	return cmp.Or(cmp.Compare(s.RecoveryGeneration, t.RecoveryGeneration), s.Point.Compare(t.Point))
}

// Code implements wire.Value.
func (s *LogRank) Code(c *wire.Codec) {
	wire.Int(c, &s.RecoveryGeneration)
	s.Point.Code(c)
}
