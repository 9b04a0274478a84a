package closing

import (
	"time"

	"github.com/homestead-db/homestead/internal/redis/library"
)

// The times by which a stopping node closes a connection.
const (
	// NoticeTime lets a cluster client follow the leads that have been handed over, before any reply is withheld.
	NoticeTime = 300 * time.Millisecond
	// HaltTime is how long a sender may halt between two requests of a pipeline. No reply can be withheld for longer.
	HaltTime = 1500 * time.Millisecond
	// StuckTime is how long a client may go without sending anything or taking a reply.
	StuckTime = 10 * time.Second
	// UnbatchedTime without a sign of a batch lets a connection be taken for the ioredis that it seems to be.
	UnbatchedTime = 300 * time.Millisecond
	// PartingTime is the longest that a stop needs.
	PartingTime = 2 * time.Minute
	// ServingTime is how much of that a client is served. The rest is for Refusing what is left of its pipeline.
	ServingTime = PartingTime - 2*StuckTime
)

// A Stage is how far a connection is on its way to being closed.
type Stage uint8

// The stages.
const (
	Serving     Stage = iota
	Withholding       // the last bytes of its replies
	Refusing          // as well: no more calls start
	Closing           // as soon as it is outside a transaction
	CutOff            // with whatever it is owed
)

// A Situation is all that decides a connection's stage.
type Situation struct {
	Traits library.Traits
	Wrote  bool
	// Leaves says that a redirect takes its client away. If it were closed, its unanswered requests would be passed.
	Leaves bool
	// Running says that it is amid its input. If it is at rest, nothing is on its way in either direction, and it is
	// outside any request or transaction.
	Running, AtRest bool
	// These are the times since the parting began, since its last input, and since it last sent or took anything.
	LastedFor, SilentFor, StuckFor time.Duration
	// UnbatchedFor is the time since it was last seen amid a request or a bulk load.
	UnbatchedFor time.Duration
}

// Stage returns the one that it calls for.
func (s Situation) Stage() Stage {
	switch {
	case s.StuckFor >= StuckTime:
		return CutOff
	case s.Leaves && s.Traits.Has(library.ResendsOnlyUnanswered) && s.LastedFor < StuckTime && (!s.AtRest || s.SilentFor < HaltTime):
		return Serving
	case s.Traits.Has(library.ResendsOnlyUnanswered),
		s.Traits.Has(library.OpensLikeIoredis) && s.LastedFor >= StuckTime && s.UnbatchedFor >= UnbatchedTime, // which never falls silent, if it is
		!s.Wrote && !s.Running,
		s.AtRest && s.SilentFor >= HaltTime:
		return Closing
	case s.LastedFor >= ServingTime:
		return Refusing
	case s.LastedFor >= NoticeTime:
		return Withholding
	}
	return Serving
}
