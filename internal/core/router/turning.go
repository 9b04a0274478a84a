package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A former leader takes a round trip between regions to say how its writes ended. A route turns to its successor
// without waiting for that: only a stream's calls on the same partition wait, behind a fence. That lifts once the
// former leader has ended or returned all of theirs, or is given up on. One that is still heard from may yet confirm
// a write that cannot be sent again, which is then left with it until its deadline.

// remains are the calls of a former leg, by stream and partition.
type remains struct {
	streams map[orderKey]*remainder
	// ready are the streams that have none outstanding, in the order in which that came about.
	ready []orderKey
	// givenUp says that all the streams which are left have such a write.
	givenUp bool
}

type remainder struct {
	numbers     []uint64 // from its first call that had not ended
	outstanding int
}

func (rs *remains) landed(key orderKey) {
	if r := rs.streams[key]; r != nil {
		if r.outstanding--; r.outstanding == 0 {
			rs.ready = append(rs.ready, key)
		}
	}
}

// turn starts a new leg.
func (rt *route) turn(to target, now time.Duration) {
	l := rt.leg
	rt.putBack(rt.fences.release()) // as what has held them may not bar the new way
	rt.leg = &leg{rt: rt, target: to, heardAt: now, sent: ring.From[slot](l.sent.End())}
	rt.former, l.streams = append(rt.former, l), make(map[orderKey]*remainder)
	for number, s := range l.sent.All() {
		r := l.streams[s.key]
		if r == nil && s.request == nil {
			continue
		} else if r == nil {
			r = new(remainder)
			l.streams[s.key], l.ready = r, append(l.ready, s.key)
			rt.fences.await(s.key, true)
		}
		if r.numbers = append(r.numbers, number); s.request != nil && !s.returned {
			r.outstanding++
		}
	}
	l.ready = slices.DeleteFunc(l.ready, func(key orderKey) bool { return l.streams[key].outstanding > 0 })
}

// drainFormer takes back what the former legs are done with.
func (rt *route) drainFormer(now time.Duration) {
	rt.former = slices.DeleteFunc(rt.former, func(l *leg) bool {
		if l.listen(now); !l.givenUp && !l.worthWaiting(now) {
			l.giveUp(!l.silent(now) && !l.bypassing())
		}
		if len(l.ready) > 0 {
			rt.putBack(rt.fences.release())
		}
		for _, key := range slices.Backward(l.ready) {
			l.takeBack(key)
		}
		l.ready = l.ready[:0]
		return len(l.streams) == 0
	})
}

// giveUp makes the streams ready. With patience, it leaves those with a write outstanding that cannot be sent again.
func (l *leg) giveUp(patient bool) {
	l.givenUp = true
	left := make(map[orderKey]bool)
	for _, s := range l.sent.All() {
		if r := s.request; patient && r != nil && !s.returned && r.Kind.Changes() && len(r.Program.Once) == 0 {
			left[s.key] = true
		}
	}
	for _, s := range l.sent.All() {
		if s.request != nil && !s.returned && !left[s.key] {
			l.ready, left[s.key] = append(l.ready, s.key), true
		}
	}
}

// takeBack puts a stream's calls in front of the waiting ones, if they can safely be sent again, and ends the others.
func (l *leg) takeBack(key orderKey) {
	rt, numbers := l.rt, l.streams[key].numbers
	delete(l.streams, key)
	rt.fences.await(key, false)
	var overtaken bool      // a later call may have taken effect, and nothing will tell
	var successors [][]byte // the ids of later writes that may have
	for _, number := range slices.Backward(numbers) {
		switch s := l.sent.At(number); {
		case s == nil || s.request == nil:
			overtaken = true
		case s.returned && (overtaken || successors != nil):
			rt.fail(l.withdraw(s), "the shard's leader changed, and a later call of this connection has overtaken this one")
		case s.returned:
			rt.waiting.PushFront(l.withdraw(s))
		default:
			r, later := l.withdraw(s), successors
			if id := r.Program.Once; len(id) > 0 {
				successors = append(later, bytes.Clone(id))
			} else if r.Kind.Changes() {
				overtaken = true
			}
			if overtaken || !precede(&r.Program, later) {
				rt.fail(r, "the node that had the call has stopped answering")
			} else {
				rt.waiting.PushFront(r)
			}
		}
	}
}

// precede keeps a program that is sent again from running behind any of some later writes, if it can.
func precede(p *command.Program, ids [][]byte) (ok bool) {
	if len(ids) > 0 && len(p.Once) == 0 || len(p.Successors)+len(ids) > command.MaxSuccessors {
		return false
	}
	p.Successors = slices.Concat(p.Successors, ids)
	return true
}
