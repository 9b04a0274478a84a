package closing

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// When a pipeline of redis-py's asyncio cluster client meets a closed connection or port, the client closes all its
// other connections. Their tasks then send again what was under way, and go on with their transactions without a WATCH.
// Its blocking client cannot be told from it. So both are given one node for all slots, and that node keeps its ports and
// all their connections open until none of those has anything under way. It then closes them together.
//
// Meanwhile a connection that is between two pipelines is held: its next write waits. If the rest have not got that far
// by the end of a round, the write runs after all, and its connection is held again after it. Once ServingTime is over,
// it is refused instead and the connection stays held, so that all of them are before the stop's time is up.
//
// Standalone loaders may never all get that far at once. So if maps name only cluster ports, the client port's
// connections are left to part one by one after a while.

// RoundTime lets a connection that has just been sent a request prove to be silent.
const RoundTime = HaltTime + 4*PollInterval

// A Stop is what a node's connections share. The zero value has not begun. Any goroutine may ask it, but only one may
// call Begin, Review and Close.
type Stop struct {
	begun, closed atomic.Bool
	began         time.Duration
	// greetedUnrouted says that a cluster client of redis-py may be on the client port, as it came while maps named that.
	// Otherwise a stop that takes long sets anyKeyPortParts.
	greetedUnrouted, anyKeyPortParts atomic.Bool
	// putOff has the digests of some requests: see loads.go.
	putOff sync.Map
}

// NoteUnrouted follows the greeting of a client that closes together, if maps name the client port.
func (s *Stop) NoteUnrouted() { s.greetedUnrouted.Store(true) }

// Begin starts the holding of connections.
func (s *Stop) Begin(now time.Duration) {
	s.began = now
	s.begun.Store(true)
}

// Begun reports whether Begin was called.
func (s *Stop) Begun() bool { return s.begun.Load() }

// Review precedes each poll of all connections with PollHolding.
func (s *Stop) Review(now time.Duration) {
	if now-s.began >= StuckTime && !s.greetedUnrouted.Load() {
		s.anyKeyPortParts.Store(true)
	}
}

// Close precedes the closing of the held connections.
func (s *Stop) Close() { s.closed.Store(true) }

// Together reports whether a client's connections are to be closed all at once.
func (s *Stop) Together(c Client) bool {
	return c.Traits.Has(library.ClosesTogether) && (c.Routed || !s.anyKeyPortParts.Load())
}

// RoundLeft returns how long a held write is to wait, before its connection is released.
func (s *Stop) RoundLeft(now time.Duration) time.Duration { return RoundTime - (now-s.began)%RoundTime }

// PollApart is PollHolding for a connection that does not close together, and is not waited for. It may have yet to
// give its name, or have dropped it with RESET.
func (p *Parting) PollApart(c Client, now time.Duration) Steps {
	steps := p.Hold(now)
	p.Held = !c.Wrote && !c.InTransaction
	return steps
}

// PollHolding is Poll, but holds the connection in place of closing it. It reports whether that need not be waited for.
func (p *Parting) PollHolding(stop *Stop, s Sight, began, now time.Duration) (_ Steps, ready bool) {
	p.staysHeld = now-began >= ServingTime
	switch stage := p.Observe(s, began, now).Stage(); {
	case p.Held && p.loads(stop, s.Client, now):
		return p.pollLoader(s, now)
	case p.Held && p.staysHeld:
		return SendWithheld, true
	case p.Held || stage == CutOff:
		return 0, true
	case stage == Closing && !s.InTransaction:
		return p.Hold(now), false // its client has until the next poll to take the last reply
	case stage != Closing:
		p.Stage = stage
	}
	return drip(s, now) | Wake, false // in case it is blocked
}

// Hold is for a connection that has nothing under way.
func (p *Parting) Hold(now time.Duration) Steps {
	p.Held, p.heldAt, p.puttingOff, p.Stage = true, now, false, Serving
	return SendWithheld
}

func (p *Parting) release() {
	if p.staysHeld {
		p.Stage = Refusing
	} else {
		p.Held, p.Stage = false, Withholding
	}
}

// Detains reports whether a held connection's request must wait, for the close, the end of the round or a release.
// It is told whether that came by itself. EndWait must then follow.
func (p *Parting) Detains(stop *Stop, c Client, args [][]byte, alone bool, now time.Duration) bool {
	spec := command.Lookup(args[0])
	if spec != nil {
		switch spec.Name {
		case "auth", "hello", "client", "cluster", "command", "ping", "unwatch":
			return false
		}
	}
	p.repeats = alone && stop.hasPutOff(c, args, now)
	return p.repeats || spec == nil || spec.Flags&command.ReadOnly == 0
}

// EndWait is told whether the connection has been closed. Otherwise the request goes on.
func (p *Parting) EndWait(closed bool) {
	if p.repeats = false; !closed {
		p.release()
	}
}
