// Package closing decides when a stopping node may close a client's connection. It has no clock, socket or goroutine.
//
// A client whose connection ends amid a pipeline may send all of it again, with the writes that have run. One whose
// connection ends amid a transaction may go on without its WATCH. So a node closes a connection that has written only
// when it stops, and then outside any transaction and between two pipelines.
//
// The only sign of a pipeline's end is a silence, which a busy client never leaves. But it does wait for its replies,
// so the node withholds their last bytes until it has.
package closing

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/library"
)

// PollInterval is how often a stop is to poll each connection.
const PollInterval = 25 * time.Millisecond

// A Client is what a connection has said and done.
type Client struct {
	Traits library.Traits
	// Routed says that it came to the cluster port.
	Routed, Wrote, InTransaction bool
	// BusyBytes have come since it was last idle.
	BusyBytes int
}

// A Sight is what a poll finds.
type Sight struct {
	Client
	// These are a Situation's.
	Leaves, Running, AtRest bool
	// HasCalls says that a reply is still to come, and InBatch that it is amid a request or a bulk load.
	HasCalls, InBatch bool
	// Delivered is how much its client has ever taken.
	Delivered int64
	// InputAt is when its latest input came.
	InputAt time.Duration
}

// Steps are what a connection is to do after a poll.
type Steps uint8

// The steps.
const (
	SendWithheld Steps = 1 << iota // all those bytes
	DripWithheld                   // all but the last
	Wake                           // so that a request which waits looks again
	End                            // take no more requests, and send what is owed
	Abort                          // without that
)

// A Parting is a connection's way to being closed. The zero value is that of one which is being served.
type Parting struct {
	Stage Stage
	// Held says that it is between two pipelines, and that its next write is to wait: see together.go.
	Held   bool
	heldAt time.Duration
	// staysHeld says that the stop has lasted too long to release it.
	staysHeld bool
	// delivered is how much the client had taken at movedAt.
	delivered int64
	movedAt   time.Duration
	batchAt   time.Duration // see UnbatchedFor
	// These say that its pipeline's end has been put off, and that it is held with such a request: see loads.go.
	puttingOff, repeats bool
}

// Observe notes a sight, for a parting that began at some time.
func (p *Parting) Observe(s Sight, began, now time.Duration) Situation {
	if s.Delivered != p.delivered {
		p.delivered, p.movedAt = s.Delivered, now
	}
	if s.InBatch {
		p.batchAt = now
	}
	return Situation{
		Traits: s.Traits, Wrote: s.Wrote, Leaves: s.Leaves, Running: s.Running, AtRest: s.AtRest,
		LastedFor: now - began, SilentFor: now - s.InputAt, StuckFor: now - max(began, p.movedAt, s.InputAt), UnbatchedFor: now - p.batchAt,
	}
}

// Poll takes a parting one step further, once the stop has closed its ports.
func (p *Parting) Poll(stop *Stop, s Sight, began, now time.Duration) Steps {
	switch p.Stage = p.Observe(s, began, now).Stage(); {
	case p.Stage == CutOff:
		return Abort
	case p.Stage == Closing && !s.InTransaction, p.Held && stop.Together(s.Client):
		return End
	}
	return drip(s, now)
}

// drip sends those of the withheld bytes that need not or cannot wait any longer.
func drip(s Sight, now time.Duration) Steps {
	switch {
	case s.HasCalls:
		return SendWithheld
	case now-s.InputAt >= HaltTime/2:
		return DripWithheld
	}
	return 0
}

// EndsBeforeInput precedes new input. A busy client may never be found outside a transaction by a poll.
func (p *Parting) EndsBeforeInput(c Client) bool {
	return p.Stage == Closing && !c.InTransaction && (c.Traits.Has(library.ResendsOnlyUnanswered) || c.Traits.Has(library.OpensLikeIoredis) || !c.Wrote)
}

// Withholds reports whether the last bytes of replies must wait. A transaction is let through, as its connection must outlive it.
func (p *Parting) Withholds(inTransaction bool) bool {
	return (p.Stage == Withholding || p.Stage == Refusing) && !inTransaction
}
