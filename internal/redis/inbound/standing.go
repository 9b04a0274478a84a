package inbound

import "time"

// A connection that only reads may be sent more than the processors can serve. Its queue then stands at the most that a request
// may wait, and every read takes a second. To refuse one without a lookup costs a fraction of serving it, so that queue
// can be kept short. As in CoDel, only a queue that has stood for a while is cut, and one that a stall has left is served.
const (
	// standingLag is what such a queue is cut down to.
	standingLag = 30 * time.Millisecond
	// It is first cut once it has stood for StallTime, and the connection sheds load. For relapseTime after that, graceTime will do.
	relapseTime = time.Second
)

// standing is the state of that.
type standing struct {
	since, cutAt time.Duration // zero for never
}

// Yield notes that the connection's turn has ended before its input has.
func (b *Backlog) Yield(now time.Duration) {
	if s := &b.standing; b.Lag() <= standingLag {
		s.since = 0
	} else if s.since == 0 {
		s.since = now
	}
}

// CutsReads reports whether the running requests are to be refused, even if they only read memory.
func (b *Backlog) CutsReads(now time.Duration) bool {
	s := &b.standing
	if s.since == 0 {
		return false
	} else if b.Lag() <= standingLag {
		s.since = 0
		return false
	}
	relapsed := s.cutAt != 0 && now-s.cutAt < relapseTime && (s.cutAt >= s.since || now-s.since >= graceTime)
	if !relapsed && (now-s.since < StallTime || !b.Shedding(now) || b.Lag() < FloodTime) {
		return false
	}
	s.cutAt = now
	b.Shed(now)
	return true
}
