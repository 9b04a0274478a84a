package call

import "time"

// A call waits up to usualPatience in a queue, which rides out a stall and paces a
// bulk load. Once one has waited in vain the queue is overloaded, and until it has
// refused nothing for overloadTime, calls wait only overloadPatience.
const (
	usualPatience    = time.Second
	overloadPatience = 20 * time.Millisecond
	overloadTime     = 500 * time.Millisecond
)

// Patience decides when a queue refuses the calls in it.
type Patience struct{ refusedAt time.Duration }

// RunsOut reports whether a call that has waited for so long is to be refused.
func (p *Patience) RunsOut(waited, now time.Duration) bool {
	if waited < overloadPatience || waited < usualPatience && now-p.refusedAt > overloadTime {
		return false
	}
	p.refusedAt = now
	return true
}
