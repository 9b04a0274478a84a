package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// readTimeout is how long a read waits for the local copy before it asks the home.
	readTimeout = 250 * time.Millisecond
	// maxDetours bounds the reads that wait for one other region because the
	// local copy is behind.
	maxDetours = 2048
)

// dispatch moves a stream's held requests on, in order, as far as they can go.
func (f *Forwarder) dispatch(r *Request, now time.Duration) {
	for r != nil && r.inTurn() && !r.sent() {
		next := r.next
		if f.waiting.Remove(&r.waiter); r.term != f.term {
			f.remove(r)
			r.Owner.Returned(r)
		} else if held := f.advance(r, now); held {
			return
		}
		r = next
	}
}

// advance answers, refuses, sends or holds the first held request of a stream.
func (f *Forwarder) advance(r *Request, now time.Duration) (held bool) {
	if f.setbacks.Has(&r.Request, r.Hash) {
		f.fail(r, call.BehindRefusal)
		return false
	}
	loading, detour := r.load != nil && !r.load.done, false
	if r.Kind.Local() && r.prev == nil && !loading {
		switch f.read(r) {
		case Answered:
			return f.finishRead(r, now)
		case Cold:
			return f.readCold(r, now)
		case Expensive:
			return f.readInBackground(r, now)
		case Behind:
			if f.refuseIfAhead(r) {
				return false
			} else if f.waiveToken(r, now) {
				return f.advance(r, now)
			}
			detour = true
		case Unreadable:
			if r.Kind == call.Home || r.Kind == call.Survey { // the rest may find a sound copy at the home
				f.fail(r, call.DataDamaged)
				return false
			}
		case Overdue:
		}
	}
	switch {
	case now >= r.Deadline || f.isolated && f.leader.Isolated():
		f.giveUp(r, f.whyHeld(r, loading), now)
		return false
	case loading:
		f.hold(r, nil, r.Deadline)
	case detour && r.Kind == call.BoundedRead && r.After != lane.Vector{}:
		f.holdForAnyLane(r, r.Arrived+tokenTimeout)
	case r.Kind == call.Home || r.Kind == call.Survey:
		f.holdForAnyLane(r, r.Deadline)
	case r.Kind.Changes() && r.prev != nil && !r.prev.logged():
		// A read that goes to the home alone is not logged, as it can be asked again.
		// That would break the order if a write had followed it.
		f.hold(r, nil, r.Deadline)
	default:
		return f.sendHome(r, detour, now)
	}
	return true
}

// sendHome is advance for a request that only its home can answer. A detour is a read
// that the local copy could answer, were it not behind.
func (f *Forwarder) sendHome(r *Request, detour bool, now time.Duration) (held bool) {
	header, ok := f.leader.Header(r, r.reads)
	if f.header = header; !ok {
		return f.loadMissed(r, f.leader.Missed())
	}
	logged := r.Kind.Changes() || r.prev != nil && r.prev.logged()
	if !logged {
		r.reroute(&header)
	}
	if !f.enrol(r, &f.watches[header.Lane].requests) {
		return false
	}
	ch, state := f.channels[header.Lane], f.laneAt(header.Lane, now)
	local, open := state.Owner == f.region, state.Open || state.Succeeded && !logged || state.Early && f.admitsEarly(ch, r)
	switch patientUntil := min(r.Arrived, max(state.FreshUntil, f.servingFrom)) + readTimeout; {
	case detour && now < patientUntil:
		f.holdForLane(r, ch.lane, patientUntil)
		return true
	case detour && ch.unlogged >= maxDetours:
		f.holdForLane(r, ch.lane, now+state.Trip)
		return true
	case !open || local && !state.Leased || r.prev != nil && r.prev.channel != ch:
		f.holdForLane(r, ch.lane, r.Deadline)
		return true
	}
	paced := !local && r.Kind.Changes()
	if paced && ch.defers(r, now) {
		return f.awaitRoom(r, ch, &ch.vacated, state.Trip, now)
	} else if paced && !ch.window.Admits(r.bytes, r.lined) {
		return f.awaitRoom(r, ch, ch.window.Line(r.bytes), state.Trip, now)
	}
	if !local {
		if verdict, cause := f.clear(r, state, now); verdict == flow.NotYet {
			f.hold(r, &f.measured, now) // a link also clears with time
			return true
		} else if verdict == flow.TooSlow {
			f.fail(r, cause)
			return false
		}
	}
	if r.Trip = state.Trip; local && !logged {
		r.Trip = 0
	}
	ch.enter(r, header.Moves, logged, paced, now)
	f.send(r, state.Owner, now)
	return false
}

// clear judges a call's way to another region. What it writes has to come back in the lane.
func (f *Forwarder) clear(r *Request, state Lane, now time.Duration) (verdict flow.Verdict, cause string) {
	if !r.large() {
		return flow.InTime, ""
	}
	return f.leader.Clear(state.Owner, r.bytes, (r.Deadline-now-2*state.Trip)/2)
}

func (f *Forwarder) whyHeld(r *Request, loading bool) string {
	switch {
	case loading && r.load != nil && r.load.expensive:
		return call.TooExpensive
	case loading:
		return call.TooCold
	case f.leader.Isolated():
		return "this region is cut off from the others"
	case !f.leader.Dated():
		return "the node cannot tell the time, as it hears no other whose clock agrees with its own"
	case r.Kind.Local():
		return "this region's copy is not fresh enough, and the home cannot be asked"
	}
	return "the partition's home is unreachable or changing"
}
