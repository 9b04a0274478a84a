package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// A leg is a route's calls to one serving term. It owns them while they are there.
type leg struct {
	rt         *route
	target     target
	heardAt    time.Duration // from the target
	inquiredAt time.Duration
	drainingAt time.Duration // since when the target has been the wrong one

	sent        ring.Queue[slot]
	outstanding int // of those, neither ended nor returned
	returned    int // of those, to be sent again

	remains
}

// slot is a call that has been sent. It outlives the call while an earlier one
// is outstanding, as it decides whether that one may be sent again.
type slot struct {
	request  *forward.Request // nil once it has ended
	returned bool
	key      orderKey
	download *download
}

func (l *leg) isLocal() bool   { return l.target.node == l.rt.self.ID }
func (l *leg) bypassing() bool { return l.target.region != l.rt.self.Region }

// contact returns the last word from the target, or nil if another has been heard from since.
func (l *leg) contact() *contact {
	if c := &l.rt.contacts[l.target.region]; c.target == l.target {
		return c
	}
	return nil
}

// listen notes when the target was last heard from, and asks it about its calls if that is long ago.
func (l *leg) listen(now time.Duration) {
	if c := l.contact(); c != nil {
		l.heardAt = max(l.heardAt, c.heardAt)
	}
	if l.outstanding > 0 && !l.isLocal() && now-l.heardAt > quietTime && now-l.inquiredAt >= locateInterval {
		l.inquiredAt = now
		l.rt.env.Send(l.target.node, &Inquiry{ForCell: l.rt.forCell})
	}
}

func (l *leg) silent(now time.Duration) bool {
	return !l.isLocal() && now-l.heardAt > l.rt.rtt(l.target.region)+trustTime
}

// worthWaiting reports whether the wrong target may yet say how its calls ended.
func (l *leg) worthWaiting(now time.Duration) bool {
	return !l.silent(now) && now-l.drainingAt < drainTime
}

func (l *leg) send(r *forward.Request, now time.Duration) {
	rt, to := l.rt, l.target
	r.Owner, r.Number = l, l.sent.Push(slot{request: r, key: keyOf(r)})
	if l.outstanding++; l.outstanding == 1 && l.bypassing() {
		l.heardAt = now // as it had been asked nothing, and a farther region is believed in for longer
	}
	rt.fences.sent(r, to.region)
	rt.raiseToFloor(r.Call)
	if l.isLocal() {
		rt.env.Replica().Submit(to.servingTerm, r, now)
		return
	}
	m := &rt.dispatch
	m.Number, m.ServingTerm, m.Call.Request = r.Number, to.servingTerm, r.Request
	m.Deadline = max(0, rt.contacts[to.region].clock.translate(r.Deadline))
	// Another region's copy may lack what this one has shown, so reads go on to the
	// home. For those that no home can answer, that cell catches up first.
	if m.Incidental = l.bypassing(); m.Incidental && (r.Kind == call.Read || r.Kind == call.BoundedRead) {
		m.Call.Promote()
	}
	rt.env.Send(to.node, m)
}

func (l *leg) onOutcome(s *slot, m *Outcome) {
	l.heardAt = max(l.heardAt, l.rt.recently())
	if c := l.contact(); c != nil && c.heardAt != 0 && !m.Returned {
		c.heardAt = l.heardAt
		if m.Clock != 0 {
			c.clock.note(m.Clock, l.rt.env.Now())
		}
	}
	if r := s.request; m.Returned {
		l.Returned(r)
	} else if m.Rest > 0 {
		l.startDownload(s, m.Number, m.Result, m.Rest)
	} else {
		m.Result.Reply = append(r.Reply[:0], m.Result.Reply...)
		r.End(m.Result)
	}
}

// Returned implements forward.Owner.
func (l *leg) Returned(r *forward.Request) {
	s := l.sent.At(r.Number)
	l.land(s)
	s.returned, l.returned = true, l.returned+1
	if c := l.contact(); c != nil {
		c.heardAt = 0
	}
	if l.drainingAt == 0 {
		l.drainingAt = l.rt.env.Now()
	}
}

// Finished implements forward.Owner.
func (l *leg) Finished(r *forward.Request) {
	l.vacate(r)
	weighStrays(r, l.target.region)
	if !l.bypassing() || r.Outcome != call.Answered || !l.rt.delayBypass(r, l.target.region) {
		l.rt.finish(r)
	}
}

// land notes that a call is no longer outstanding.
func (l *leg) land(s *slot) {
	if l.outstanding--; l.streams != nil {
		l.landed(s.key)
	}
}

func (l *leg) vacate(r *forward.Request) {
	s := l.sent.At(r.Number)
	if l.endDownload(s); s.returned {
		l.returned--
	} else {
		l.land(s)
	}
	l.rt.fences.landed(r, l.target.region)
	s.request, s.returned = nil, false
	for l.sent.Len() > 0 && l.sent.Front().request == nil {
		l.sent.Pop()
	}
}

// withdraw stops waiting for a call, and returns the record to go on with.
// This node's own cell may still be working on the old one.
func (l *leg) withdraw(s *slot) *forward.Request {
	r, returned := s.request, s.returned
	if l.vacate(r); returned {
		return r
	}
	if l.isLocal() {
		r = r.Detach()
	}
	if r.Kind.Changes() {
		r.Strays = r.Strays.With(l.target.region)
	}
	return r
}

func (l *leg) expire(overdue func(*forward.Request) bool, cause string) {
	for number := l.sent.First(); number != l.sent.End(); number++ {
		if s := l.sent.At(number); s != nil && s.request != nil && overdue(s.request) {
			l.rt.fail(l.withdraw(s), cause)
		}
	}
}
