package call

import "time"

// A call waits up to UsualPatience in a queue, which rides out a stall and paces a
// bulk load. Once one has waited in vain the queue is overloaded, and until it has
// refused nothing for OverloadTime, calls wait only OverloadPatience.
const (
	UsualPatience    = time.Second
	OverloadPatience = 20 * time.Millisecond
	OverloadTime     = 500 * time.Millisecond
)

// Patience decides when a queue refuses the calls in it.
type Patience struct{ refusedAt time.Duration }

// RunsOut reports whether a call that has waited for so long is to be refused.
func (p *Patience) RunsOut(waited, now time.Duration) bool {
	if waited < OverloadPatience || waited < UsualPatience && now-p.refusedAt > OverloadTime {
		return false
	}
	p.refusedAt = now
	return true
}
