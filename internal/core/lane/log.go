package lane

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// entryOverheadBytes is charged for each entry on top of its payload.
const entryOverheadBytes = 128

// An Entry is a batch of writes.
type Entry struct {
	Point
	// Opens marks the entry with which a leader of the owning cell starts its
	// tenure. Nothing that earlier leaders ordered can follow it.
	Opens bool
	// After names the handoffs, in other lanes, that must be held and applied first.
	After []Handoff
	// Payload lasts only for as long as the batch or the log that the entry is in has it, unless Ref is nil.
	Payload []byte
	Ref     *pool.Ref
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Codec) {
	e.Point.Code(c)
	c.Bool(&e.Opens)
	codeHandoffs(c, &e.After)
	c.Borrow(&e.Payload)
	c.Hold(&e.Ref)
}

// Release lets go of the payload, for the batch or the log that the entry is in.
func (e *Entry) Release() {
	e.Ref.Release()
	e.Ref = nil
}

func release(entries []Entry) {
	for i := range entries {
		entries[i].Release()
	}
}

func (e *Entry) weight() int { return len(e.Payload) + entryOverheadBytes }

// Source says where in the cell's own log an entry was stored.
type Source uint64

// A Log is one cell's copy of a lane.
type Log struct {
	// Promised is the fence: the cell accepts nothing from a lower epoch.
	Promised Epoch
	// Final is how far the entries are known never to be replaced. A leader
	// learns it ahead of its followers, and acts on it without waiting for a
	// record. They still accept the same records, because Promised is never below
	// the epoch that made Final so, and every epoch from that one on agrees.
	Final Position
	// Applied ≤ Final ≤ Last().Position.
	Applied Position
	// Tenure is the position of the last applied entry that Opens.
	Tenure Position
	// Modern and Orphan are zero, or the positions of applied entries: see orphans.go.
	Modern, Orphan Position

	last   Position
	starts []Point // the first entry of each tenure; never trimmed

	// Both of these end at last. Entries that are only in sources are read back
	// from the cell's log for regions that lag.
	recent         []Entry // includes all that are unapplied
	sources        []Source
	appliedBytes   int // of recent
	unappliedBytes int
}

// Last returns the point of the last entry.
func (l *Log) Last() Point { return l.PointAt(l.last) }

// PointAt returns the point of the entry at a position up to the last.
func (l *Log) PointAt(position Position) Point {
	for i := len(l.starts) - 1; i >= 0; i-- {
		if l.starts[i].Position <= position {
			return l.starts[i].At(position)
		}
	}
	return Point{}
}

// Holds reports whether the log has, or once had, the entry at p.
func (l *Log) Holds(p Point) bool { return p.Position <= l.last && l.PointAt(p.Position) == p }

// first returns the oldest position that the cell can still send.
func (l *Log) first() Position { return l.last + 1 - Position(max(len(l.recent), len(l.sources))) }

// cached returns the entry at a position, if it is in memory.
func (l *Log) cached(position Position) *Entry {
	if back := int(l.last - position); back < len(l.recent) {
		return &l.recent[len(l.recent)-1-back]
	}
	return nil
}

// sourcesFrom returns the sources of the entries from a position that is not cached.
func (l *Log) sourcesFrom(position Position) []Source {
	return l.sources[len(l.sources)-1-int(l.last-position):]
}

// conflict returns the first position at which entries differ from the log.
func (l *Log) conflict(entries []Entry) (Position, bool) {
	for i := range entries {
		if p := entries[i].Point; p.Position <= l.last && !l.Holds(p) {
			return p.Position, true
		}
	}
	return 0, false
}

// extend adds the entries that the log lacks. They replace its own from the
// first conflict on; without one, nothing is dropped.
func (l *Log) extend(entries []Entry, source Source) {
	if position, found := l.conflict(entries); found {
		l.truncate(position - 1)
	}
	for _, e := range entries {
		if e.Position <= l.last {
			continue
		}
		if e.Point != l.Last().At(e.Position) {
			l.starts = append(l.starts, e.Point)
		}
		if l.last++; len(l.recent) == cap(l.recent) {
			l.recent = slices.Grow(l.recent, len(l.recent)) // it is trimmed at the front, so append's quarter is soon used up
		}
		e.Ref.Retain()
		l.recent, l.sources = append(l.recent, e), append(l.sources, source)
		l.unappliedBytes += e.weight()
	}
}

// truncate drops the entries after a position, none of which is applied.
func (l *Log) truncate(last Position) {
	dropped := int(l.last - last)
	for _, e := range l.recent[len(l.recent)-dropped:] {
		l.unappliedBytes -= e.weight()
	}
	l.last = last
	l.recent = l.recent[:len(l.recent)-dropped]
	l.sources = l.sources[:max(0, len(l.sources)-dropped)]
	l.starts = l.startsUpTo(last)
}

func (l *Log) startsUpTo(last Position) []Point {
	n := sort.Search(len(l.starts), func(i int) bool { return l.starts[i].Position > last })
	return l.starts[:n:n]
}

// finalize notes that the entry at p is final, if the log has it.
func (l *Log) finalize(p Point) {
	if p.Position > l.Final && l.Holds(p) {
		l.Final = p.Position
	}
}

// advance marks the next entry as applied, and returns it, for the caller to release.
func (l *Log) advance(keptBytes int) Entry {
	l.Applied++
	e := *l.cached(l.Applied)
	if e.Ref.Retain(); e.Opens {
		l.Tenure = e.Position
	}
	if l.Modern == 0 && e.modern() {
		l.Modern = e.Position
	}
	l.unappliedBytes -= e.weight()
	l.appliedBytes += e.weight()
	for l.appliedBytes > keptBytes {
		l.appliedBytes -= l.recent[0].weight()
		l.recent[0].Release()
		l.recent[0], l.recent = Entry{}, l.recent[1:]
	}
	return e
}

// Code implements wire.Value. Applied entries are saved only as their sources.
func (l *Log) Code(c *wire.Codec) {
	wire.Int(c, &l.Promised)
	wire.Int(c, &l.Applied)
	wire.Int(c, &l.Final)
	wire.Int(c, &l.Tenure)
	if c.Since(5) {
		wire.Int(c, &l.Modern)
		wire.Int(c, &l.Orphan)
	}
	wire.Slice(c, &l.starts, math.MaxInt, (*Point).Code)

	var unapplied []Entry
	if !c.Decoding() {
		unapplied = l.recent[len(l.recent)-int(l.last-l.Applied):]
	}
	wire.Slice(c, &unapplied, math.MaxInt, (*Entry).Code)
	var previous Source
	wire.Slice(c, &l.sources, math.MaxInt, func(s *Source, c *wire.Codec) {
		step := *s - previous
		wire.Int(c, &step)
		previous += step
		*s = previous
	})
	if c.Decoding() {
		l.recent, l.last = unapplied, l.Applied+Position(len(unapplied))
		for i := range unapplied {
			l.unappliedBytes += unapplied[i].weight()
		}
		c.Require(l.Applied <= l.Final && l.Final <= l.last && Position(len(l.sources)) <= l.last)
	}
}

func (l *Log) String() string {
	return fmt.Sprintf("promised %d, applied %d, final %d, last %v", l.Promised, l.Applied, l.Final, l.Last())
}
