package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// maxWitnesses, with the node's own clock, outvote any one that is wrong.
	maxWitnesses = 2
	// maxSpread is the widest that bounds on the date may be for it to count as known.
	// It is also the most that erring late adds to a key's life, at each end.
	maxSpread = time.Second
	// An estimate is taken as it stands for freshTime. It then widens by one part in
	// drift of its age, so a witness that falls silent gives way to one further off.
	freshTime = time.Second
	drift     = 32
	// jitter is how far the latest bound may be left too late, rather than step back
	// and make a key's time to live grow.
	jitter = 5 * time.Millisecond
)

// A Query asks another node what its wall clock says.
type Query struct {
	Era    Era
	SentAt time.Duration
}

// Code implements wire.Value.
func (m *Query) Code(c *wire.Codec) {
	wire.Int(c, &m.Era)
	wire.Int(c, &m.SentAt)
}

// An Answer gives the sender's own wall clock, and never the agreed date: an error
// that went round would be counted more than once.
type Answer struct {
	Query
	Wall time.Duration
}

// Code implements wire.Value.
func (m *Answer) Code(c *wire.Codec) {
	m.Query.Code(c)
	wire.Int(c, &m.Wall)
}

// An estimate bounds how far a wall clock was ahead of this machine's monotonic
// clock, at some time on the latter.
type estimate struct{ least, most, at time.Duration }

// between returns what follows from a wall clock having been read between two times.
func between(before, wall, after time.Duration) estimate {
	return estimate{least: wall - after, most: wall - before, at: after}
}

func (e estimate) asOf(now time.Duration) estimate {
	slack := max(0, now-e.at-freshTime) / drift
	return estimate{e.least - slack, e.most + slack, now}
}

func (e estimate) spread() time.Duration { return e.most - e.least }

func (e estimate) overlaps(other estimate) bool {
	return e.least <= other.most && other.least <= e.most
}

// supersedes reports whether a new estimate of a clock says more than an old one.
func (e estimate) supersedes(old estimate) bool {
	return e.spread() <= old.spread() || !e.overlaps(old)
}

// A witness is another node's wall clock.
type witness struct {
	node topology.NodeID
	estimate
}

// Ask returns a query for any other node.
func (c *Clock) Ask() *Query { return &Query{Era: c.Era(), SentAt: c.env.Now()} }

// Answer answers another process's query.
func (c *Clock) Answer(m *Query) *Answer { return &Answer{Query: *m, Wall: c.env.Clocks().Wall} }

// Hear takes another node's answer. One that was long on its way is only vague, not
// wrong. The nearest nodes give the narrowest estimates, and so become the witnesses.
func (c *Clock) Hear(from topology.NodeID, region topology.Region, m *Answer) {
	now := c.env.Now()
	if m.Era != c.Era() || m.SentAt > now {
		return
	}
	heard := witness{from, between(m.SentAt, m.Wall, now)}
	c.jury.hear(juror{heard, region})
	if i := slices.IndexFunc(c.witnesses, func(w witness) bool { return w.node == from }); i < 0 {
		c.witnesses = append(c.witnesses, heard)
	} else if heard.supersedes(c.witnesses[i].asOf(now)) {
		c.witnesses[i] = heard
	}
	slices.SortStableFunc(c.witnesses, func(a, b witness) int { return cmp.Compare(a.asOf(now).spread(), b.asOf(now).spread()) })
	c.witnesses = c.witnesses[:min(len(c.witnesses), maxWitnesses)]
	if _, known := c.Date(now); !known {
		c.Tick() // calls may be waiting
	}
}

// agree returns the node's own clock, if the witnesses bear it out. Otherwise it
// returns the date that two clocks have certainly reached, and the one that two have
// certainly not passed. Of three clocks that is the median. Of two it is the span
// between them. Either way, a wrong one cannot move a bound past a right one.
func (c *Clock) agree(last *estimate) *estimate {
	if len(c.witnesses) == 0 {
		return nil
	}
	own := c.own
	least := append(make([]time.Duration, 0, 1+maxWitnesses), own.least)
	most := append(make([]time.Duration, 0, 1+maxWitnesses), own.most)
	for _, w := range c.witnesses {
		e := w.asOf(own.at)
		least, most = append(least, e.least), append(most, e.most)
	}
	slices.Sort(least)
	slices.Sort(most)
	agreed := &estimate{least: least[len(least)-2], most: most[1], at: own.at}
	if agreed.spread() <= maxSpread && c.borneOut(own) {
		*agreed = own
	} else if last != nil && last.most > agreed.most && last.most-agreed.most <= jitter {
		agreed.most = last.most
	}
	return agreed
}

// borneOut reports whether a clock lies within all that the witnesses agree on, or, if
// they agree on nothing, with one of them. It is then wrong by less than a right one
// is vague, whereas bounds would always be late by that much.
func (c *Clock) borneOut(own estimate) bool {
	a, b := c.witnesses[0].asOf(own.at), c.witnesses[len(c.witnesses)-1].asOf(own.at)
	if a.overlaps(b) {
		return own.overlaps(a) && own.overlaps(b)
	}
	return own.overlaps(a) || own.overlaps(b)
}

// A Date bounds the time since the Unix epoch. What has a deadline is overdue only
// by Earliest, and a new deadline counts from Latest, so both err late. The two are
// the same while the node goes by its own clock.
type Date struct{ Earliest, Latest time.Duration }

// Date returns the agreed date at a recent reading of the monotonic clock. It is
// unknown, and zero, until enough other clocks bear it out: see jury.go.
// Any goroutine may call it.
func (c *Clock) Date(now time.Duration) (date Date, known bool) {
	agreed := c.state.Load().agreed
	if agreed == nil {
		return Date{}, false
	}
	e := agreed.asOf(now)
	if e.spread() > maxSpread {
		return Date{}, false
	}
	return Date{now + e.least, now + e.most}, true
}

// EntryDate returns the date for a write, or zero. For some seconds after a small step of the wall clock, that is the
// last agreed date carried forward. Nothing expires by it. A suspension shows as a large step.
func (c *Clock) EntryDate(now time.Duration) time.Duration {
	date, known := c.Date(now)
	if recent := c.state.Load().recent; !known && recent != nil {
		r, e := c.env.Clocks(), recent.asOf(now)
		if middle := e.least + e.spread()/2; e.spread() <= maxSpread && (r.Wall-r.Monotonic-middle).Abs() <= maxSpread/2 {
			return now + e.least
		}
	}
	return date.Earliest
}

// SessionDate returns the date for a new session, which may be too early but never too late. While the date is unknown, that is
// the least that the last agreed one has since become. It is zero if none has been agreed yet. Any goroutine may call it.
func (c *Clock) SessionDate(now time.Duration) time.Duration {
	date, known := c.Date(now)
	if recent := c.state.Load().recent; !known && recent != nil {
		return now + recent.asOf(now).least
	}
	return date.Latest
}

// RoughDate is the agreed date, or else the machine's own, which may be wrong by any amount. Any goroutine may call it.
func (c *Clock) RoughDate() time.Duration {
	r := c.env.Clocks()
	if date, known := c.Date(r.Monotonic); known {
		return date.Latest
	}
	return r.Wall
}
