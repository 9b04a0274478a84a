package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// redis-py's blocking cluster client sends a pipeline that meets a closed connection again one request at a time, which
// takes minutes for a long one. Loaders that outlast a round may also never all be held at once. So a stop runs a long
// pipeline, but puts off its last request. Both cluster clients send that again by itself, and their caller then
// waits with just one request, which is put off round after round until the connections are closed.

const (
	// loadBytes make a pipeline long.
	loadBytes = 4 << 10
	// puttingOffTime is less than the 16 rounds for which those clients repeat a request.
	puttingOffTime = 12 * roundTime
)

// errPutOff lacks the colon of tryAgain, so that the library repeats the request.
const errPutOff refusal = "TRYAGAIN the node is closing its connections"

func (c *conn) mayPutOff(now time.Duration) bool {
	return c.routing != nil && c.settles() && now-c.server.settlingSince < puttingOffTime && c.server.closing.Err() == nil
}

// loads reports whether the connection's latest input was a long pipeline, which a stop has yet to put off.
func (c *conn) loads(now time.Duration) bool {
	return c.mayPutOff(now) && c.input.BusyBytes >= loadBytes && c.wrote.Load() && !c.parting.repeats
}

// pollLoader is pollHolding for a held connection that loads. It lets that run its next pipeline, if one comes soon.
func (c *conn) pollLoader(now time.Duration) (idle bool) {
	if c.work == nil {
		return now-c.parting.heldAt >= library.HaltTime
	}
	c.release()
	c.task.Wake()
	return false
}

// wasPutOff reports whether a request has come by itself, and equals one that was put off.
func (c *conn) wasPutOff(args [][]byte) (found bool) {
	if c.mayPutOff(c.now) && c.waitingBytes() == 1 {
		_, found = c.server.putOff.Load(redirect.Digest(args))
	}
	return found
}

// putsOff reports whether a request is to get errPutOff. Should its pipeline go on after all, so is the rest of that.
func (c *conn) putsOff(args [][]byte) bool {
	p, spec := &c.parting, command.Lookup(args[0])
	if c.tx != nil || spec == nil || spec.Flags&(command.ReadOnly|command.Write) == 0 && spec != doSpec {
		return false
	}
	// Its reply must be withheld, or the request that is sent again would pass for more of the pipeline.
	if !p.puttingOff && p.stage == library.Withholding && (c.wasPutOff(args) || c.loads(c.now) && c.endsPipeline()) {
		p.puttingOff = true
		c.server.putOff.Store(redirect.Digest(args), struct{}{})
	}
	return p.puttingOff
}

// endsPipeline waits a moment, and reports whether nothing has followed the request in hand.
func (c *conn) endsPipeline() bool {
	followed := func() bool { return c.waitingBytes() > 1 }
	if !followed() {
		c.awaitAtMost(c.input.NewestAt+c.server.limits.passingTime-c.now, func() bool {
			c.readAhead()
			return followed()
		})
	}
	return !followed()
}
