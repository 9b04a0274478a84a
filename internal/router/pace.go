package router

import "time"

// A frame costs as much as dozens of the calls in it. So a router that has passed on
// busyCalls within busyWindow sends them only every gatherTime. Fewer calls than that
// would gain little by waiting, and leave at once.
const (
	gatherTime = 500 * time.Microsecond
	busyWindow = 10 * time.Millisecond
	busyCalls  = 250
)

// pace decides when calls leave for other processes.
type pace struct {
	windowEnd time.Duration
	calls     int // in this window
	busy      bool
	sendAt    time.Duration
	holding   bool // some call waits for sendAt
}

func (p *pace) sent(now time.Duration) {
	if now >= p.windowEnd {
		p.busy = p.calls >= busyCalls && now < p.windowEnd+busyWindow
		p.windowEnd, p.calls = now+busyWindow, 0
	}
	if p.calls++; p.busy {
		p.sendAt = now + gatherTime
	}
}

// SendAt returns when Advance next has gathered calls to send, or zero.
func (r *Router) SendAt() time.Duration {
	if !r.pace.holding {
		return 0
	}
	return r.pace.sendAt
}
