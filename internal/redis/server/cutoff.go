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
	// caughtUp lasts until the next input. That of the last such time, and all since, had so many bytes.
	caughtUp bool
	bytes    int
	// cleanEnds counts the times in a row that the input ran out where a request ended.
	cleanEnds int
}

// go-redis writes a pipeline in whole pages, which its link cuts into packets, so that runs out where a request
// ends only by chance. New requests show by doing that cleanEndsOfSends times in a row, or once before input that
// is smaller than any packet. Packets go by packetStep, so requests of one size may keep in step with them.
const pageBytes, packetBytes, packetStep, cleanEndsOfSends = 4096, 512, 4, 8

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
	o.caughtUp = true
}

// noteInput starts the time afresh for input that is no part of the same pipeline. Its client may have read all the
// replies to that, or share the connection between callers, and never be idle.
func (c *conn) noteInput(input []byte) {
	o := &c.cutoff
	if !o.applies || len(input) == 0 {
		return
	}
	if o.caughtUp {
		clean := !c.midRequest.Load()
		if !clean || o.bytes%packetStep != 0 {
			o.cleanEnds = countWhile(o.cleanEnds, clean)
		}
		small := len(input) < packetBytes && !c.ragged(input[len(input)-1])
		if o.cleanEnds >= cleanEndsOfSends || clean && small && o.bytes%pageBytes != 0 {
			o.began, o.reached, o.cleanEnds = c.now, false, 0
		}
		o.caughtUp, o.bytes = false, 0
	}
	o.bytes += len(input)
}

// cutAt returns the time from which the batch's requests are refused.
func (c *conn) cutAt() (at time.Duration, applies bool) {
	return c.cutoff.began + c.server.limits.batchTime - c.cutoff.earlier, c.cutoff.applies
}

// expired returns the cause, if the client may give up on the running requests before their replies, or has.
func (c *conn) expired() []byte {
	if c.now-c.lateness.askedAt >= beatInterval { // as one read may bring many slow requests
		c.noticeCut()
	}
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
