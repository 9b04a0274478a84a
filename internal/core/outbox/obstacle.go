package outbox

import (
	"errors"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// A step is given up once it has been refused for tooLargeTime as more than a link can carry. One that only
// finds no time or room may have met an overload, and gets tooSlowTime.
const (
	tooLargeTime = 10 * time.Second
	tooSlowTime  = time.Minute
)

// A step of heavyBytes or more may be too large for a link that never refuses it, and just arrive too late. But so does
// any step if its home has stopped. So each timeout is followed by probes, which are empty steps, until one succeeds.
// The step is given up after maxTimeouts of that, and tooSlowTime.
const (
	heavyBytes  = 16 << 10
	maxTimeouts = 5
)

var errTooHeavy = errors.New("the request is too large for the link to its home, which carries only smaller ones in time")

// An obstacle is what a step keeps failing on. Most pass, as a takeover or a full disk does. But a step may be refused
// for what it is, and would then hold up all behind it for ever. So it gives way to a lesser one: a send is recorded as
// failed, and a change goes without its value.
type obstacle struct {
	cause error
	// givesWay says that the next attempt is to be the lesser one, and gaveWay that the last to succeed was.
	givesWay, gaveWay bool
	// spent is the part of its patience that the step has used up.
	spent float64
	// probes says that the next attempt is to be a probe. The first of the timeouts was some time ago.
	probes   bool
	timeouts int
	ago      time.Duration
}

// noteHeavy is note for a step that may have heavyBytes or more, and for its probes.
func (o *obstacle) noteHeavy(err error, took time.Duration) {
	if o.timeouts > 0 {
		o.ago += min(took, call.Timeout) + retryPause
	}
	switch {
	case o.probes && err == nil:
		o.cause, o.probes, o.givesWay = errTooHeavy, false, o.timeouts >= maxTimeouts && o.ago >= tooSlowTime
	case o.probes:
		o.cause = err
	case err != nil && (err.Error() == call.Unconfirmed || err.Error() == call.TooLate) && !o.givesWay:
		o.cause, o.probes = err, true
		o.timeouts++
	case err != nil && err.Error() == call.LaneFull && o.givesWay: // the timeouts are followed by a pause
	default:
		o.note(err, took)
	}
}

// note takes the outcome of an attempt, and how long that took.
func (o *obstacle) note(err error, took time.Duration) {
	if err == nil || o.givesWay { // if the lesser one has failed too, the step was not to blame
		*o = obstacle{cause: err, gaveWay: o.givesWay && err == nil}
		return
	}
	o.cause = err
	if patience := patienceFor(err); patience > 0 {
		o.spent += float64(min(took, call.Timeout)+retryPause) / float64(patience)
		o.givesWay = o.spent >= 1 || o.gaveWay && patience == tooLargeTime
	}
}

// patienceFor returns zero for a failure that has nothing to do with the step itself.
func patienceFor(err error) time.Duration {
	switch cause := err.Error(); {
	case hasCode(err, engine.EarlyCode), hasCode(err, engine.FullCode):
		return 0
	case errors.As(err, new(Refusal)), strings.Contains(cause, "too large for the link"):
		return tooLargeTime
	case cause == call.TooExpensive, strings.HasPrefix(cause, call.Overload+"the link"):
		return tooSlowTime
	}
	return 0
}
