package transport

import "time"

// A backlog is over backlogBytes that the kernel has yet to send, for backlogTime.
const (
	backlogBytes = 16 << 10
	backlogTime  = 250 * time.Millisecond
)

// A backlogWatch says when to restart BBR.
//
// BBR takes the rate of a quiet spell for the link's, and then raises its estimate
// by only a quarter in eight round trips. A load that returns would overflow the
// queue first. Started afresh, BBR doubles its rate in every round trip.
type backlogWatch struct {
	since    time.Duration // or 0, if little is waiting
	reported bool
}

// observe reports each backlog once. One that outlasts a restart is the link's doing.
func (w *backlogWatch) observe(now time.Duration, unsentBytes int) (restart bool) {
	switch {
	case unsentBytes <= backlogBytes:
		*w = backlogWatch{}
	case w.since == 0:
		w.since = now
	case !w.reported && now-w.since >= backlogTime:
		w.reported = true
		return true
	}
	return false
}
