package server

import (
	"fmt"
	"time"
)

// On its defaults, go-redis gives a whole pipeline resendTime, and then sends all of it again. So its
// batches cannot be slowed for ever: what has not started in time to be answered by then is refused.

const (
	resendTime = 5 * time.Second
	// earlierBy is how much less time it gave before its release 9.22.
	earlierBy = 2 * time.Second
	// batchGap is the longest that a client takes between two pieces of a pipeline.
	batchGap = 250 * time.Millisecond
	// patientGoRedis starts the name of one whose IdentitySuffix says that it waits. Nothing else shows its timeouts.
	patientGoRedis = "go-redis(patient"
)

// These causes are short, as there may be millions, and their client reads none until it has sent everything.
var (
	causeCutOff   = []byte("batch too long")
	causeStalled  = []byte("the batch was held up")
	causeStopping = []byte("the node is stopping")
)

// A cutoff times the batch that a connection is working through.
type cutoff struct {
	applies bool
	earlier time.Duration
	began   time.Duration
	reached bool
}

// hasteOf returns how much sooner than resendTime a release of go-redis gives up.
func hasteOf(version string) time.Duration {
	var major, minor int
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err == nil && (major < 9 || major == 9 && minor < 22) {
		return earlierBy
	}
	return 0
}

// resumeBatch follows a time at which the connection had caught up with its input.
func (c *conn) resumeBatch() {
	o, b := &c.cutoff, &c.backlog
	if !o.applies {
		return
	}
	stillComing := o.reached && c.now < min(b.newestAt+batchGap, o.began+resendTime)
	if !stillComing && (c.queue.calls == 0 || !b.bulk(c.now)) {
		o.began, o.reached = c.now, false
	}
}

// cutAt returns the time from which the batch's requests are refused.
func (c *conn) cutAt() (at time.Duration, applies bool) {
	return c.cutoff.began + c.server.limits.batchTime - c.cutoff.earlier, c.cutoff.applies
}

// expired returns the cause, if the client may give up on the running requests before their replies, or has.
func (c *conn) expired() []byte {
	switch at, applies := c.cutAt(); {
	case c.late():
		return c.lateCause()
	case c.dismissal.refusing:
		return causeStopping
	case applies && c.now >= at:
		c.cutoff.reached = true
		return causeCutOff
	}
	return nil
}
