package closing

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/redis/library"
)

// This file models the side of package server: connections that run requests, and a stop that polls them.

const (
	tick        = 5 * time.Millisecond
	passingTime = 250 * time.Millisecond
	lastBytes   = 2 // of a reply, which may be withheld
)

type request struct {
	text           string
	takes          time.Duration // beyond the usual
	ran, wasPutOff bool
}

func (r *request) args() [][]byte { return bytes.Fields([]byte(r.text)) }

type node struct {
	random *rand.Rand
	now    time.Duration
	stop   Stop
	conns  []*conn
	began  time.Duration
	// parting says that the held connections have been closed, and the ports too.
	parting bool
}

type conn struct {
	*node
	Client
	parting Parting
	input   []*request
	inputAt time.Duration
	// calls has when each reply that is owed will be ready.
	calls []time.Duration
	// Of so many replies, the client has all but the withheld bytes. It last got any at heardAt.
	replies, withheld int
	heardAt           time.Duration
	delivered         int64
	// The request in hand waits until waitEnd, if that is set, and is then known to have been detained.
	waitEnd       time.Duration
	detained      bool
	ended, wasCut bool
}

func (n *node) dial(name string, routed bool) *conn {
	c := &conn{node: n, Client: Client{Traits: library.Greeting{Library: name}.Traits(), Routed: routed}}
	n.conns = append(n.conns, c)
	return c
}

// answered returns how many replies the client has whole.
func (c *conn) answered() int { return c.replies - min(c.withheld, 1) }

func (c *conn) send(r *request) {
	if len(c.input)+len(c.calls) == 0 && c.inputAt < c.now {
		c.BusyBytes = 0
	}
	c.input, c.inputAt, c.BusyBytes = append(c.input, r), c.now, c.BusyBytes+len(r.text)+20
}

func (c *conn) serve() {
	c.ended = c.ended || len(c.input) > 0 && c.parting.EndsBeforeInput(c.Client)
	for len(c.input) > 0 && !c.ended && c.mayRun(c.input[0]) {
		c.input, c.detained = c.input[1:], false
	}
	for len(c.calls) > 0 && (c.calls[0] <= c.now || c.ended) {
		c.release(0)
		if c.calls, c.replies, c.heardAt, c.delivered = c.calls[1:], c.replies+1, c.now, c.delivered+1; c.parting.Withholds(c.InTransaction) {
			c.withheld = lastBytes
		}
	}
	if c.ended {
		c.release(0)
	}
}

// mayRun runs a request, unless that has to wait.
func (c *conn) mayRun(r *request) bool {
	p, together, alone := &c.parting, c.stop.Begun() && c.stop.Together(c.Client), len(c.input) == 1
	if !c.detained && together && p.Held && p.Detains(&c.stop, c.Client, r.args(), alone, c.now) {
		c.detained, c.waitEnd = true, c.now+c.stop.RoundLeft(c.now)
	}
	if c.waitEnd != 0 {
		if c.now < c.waitEnd && p.Held {
			return false
		}
		c.waitEnd = 0
		p.EndWait(false)
	}
	if together && r.text == "watch k" { // which waits to be closed, and is refused if that takes long
		c.take(p.Hold(c.now))
		r.wasPutOff, c.calls = true, append(c.calls, c.now+RoundTime)
		return true
	}
	unsure := false
	endsPipeline := func() bool {
		unsure = alone && c.now < c.inputAt+passingTime
		return alone && !unsure
	}
	if r.wasPutOff = together && p.PutsOff(&c.stop, c.Client, r.args(), alone, endsPipeline, c.now); unsure {
		return false
	}
	if r.ran = !r.wasPutOff && p.Stage != Refusing; r.ran {
		c.Wrote = c.Wrote || r.text != "get k" && r.text != "watch k"
		c.InTransaction = c.InTransaction && r.text != "exec" || r.text == "watch k"
	}
	c.calls = append(c.calls, c.now+r.takes+time.Duration(c.random.Int64N(int64(100*time.Millisecond))))
	return true
}

func (c *conn) release(keep int) {
	if c.withheld > keep {
		c.withheld, c.heardAt, c.delivered = keep, c.now, c.delivered+1
	}
}

func (c *conn) take(steps Steps) {
	switch {
	case steps&(Abort|End) != 0:
		c.ended, c.wasCut = true, steps&Abort != 0
	case steps&SendWithheld != 0:
		c.release(0)
	case steps&DripWithheld != 0:
		c.release(1)
	}
}

func (c *conn) sight() Sight {
	return Sight{
		Client: c.Client, Running: len(c.input) > 0, HasCalls: len(c.calls) > 0, Delivered: c.delivered, InputAt: c.inputAt,
		AtRest: len(c.input)+len(c.calls) == 0 && !c.InTransaction,
	}
}

// poll takes the stop one step further, and reports whether it is over.
func (n *node) poll() (over bool) {
	if !n.stop.Begun() {
		n.began = n.now
		n.stop.Begin(n.now)
	}
	if n.stop.Review(n.now); !n.parting {
		n.parting = true
		for _, c := range n.conns {
			steps, ready := Steps(0), true
			if n.stop.Together(c.Client) {
				steps, ready = c.parting.PollHolding(&n.stop, c.sight(), n.began, n.now)
			} else {
				steps = c.parting.PollApart(c.Client, n.now)
			}
			c.take(steps)
			n.parting = n.parting && ready
		}
		if !n.parting {
			return false
		}
		n.stop.Close()
		n.began = min(n.now, n.began+StuckTime)
	}
	over = true
	for _, c := range n.conns {
		if !c.ended {
			c.take(c.parting.Poll(&n.stop, c.sight(), n.began, n.now))
			over = false
		}
	}
	return over
}
