package call

import (
	"bytes"
	"maps"
	"strings"
	"time"
)

// BulkyBytes is the size from which a write is paced apart from smaller ones.
const BulkyBytes = 4 << 10

// Overload begins the cause of a refusal that a shorter queue would have spared.
const Overload = "overloaded: "

// The causes for refusing a write that has waited in vain for room in its lane.
const (
	LaneFull      = Overload + "more bytes are being written than the home and its partner are confirming"
	RegionsBehind = Overload + "disks or other regions are behind with storing the shard's writes"
)

// The causes for which a call's time runs out once it has been sent to its home.
const (
	Unconfirmed = "the partition's home did not confirm in time"
	TooLate     = "the write reached the partition's home too late"
)

// Overloaded reports whether a call was refused for overload.
func (r *Result) Overloaded() bool {
	return r.Outcome == Refused && bytes.HasPrefix(r.Reply, []byte(Overload))
}

// A Round counts, from 1, the times that a connection has learnt of such refusals. It may send
// those calls again, but only the last of its calls on a partition, lest they run out of order. So
// where one has waited in vain, the rest of its round on that partition is refused too. Nothing's
// safety rests on that: the connection itself checks that no call has overtaken one.
// Zero is for a call that will not be sent again.
type Round uint32

// BehindRefusal is the cause for refusing the rest of a round.
const BehindRefusal = Overload + "an earlier request of this connection to the partition has waited in vain"

// Setbacks remembers the rounds in which calls have waited in vain. The zero value is empty.
type Setbacks struct {
	rounds   map[setback]time.Duration // when each was last noted
	forgetAt time.Duration
}

type setback struct {
	stream Stream
	round  Round
	hash   uint64
}

// Note takes a call that is being refused, its partition's hash, and the cause.
func (s *Setbacks) Note(r *Request, hash uint64, cause string, now time.Duration) {
	if r.Round == 0 || !strings.HasPrefix(cause, Overload) {
		return
	}
	if s.rounds == nil {
		s.rounds = map[setback]time.Duration{}
	}
	s.rounds[setback{r.Stream, r.Round, hash}] = now
}

// Has reports whether a call is behind one of those.
func (s *Setbacks) Has(r *Request, hash uint64) bool {
	if len(s.rounds) == 0 {
		return false
	}
	_, found := s.rounds[setback{r.Stream, r.Round, hash}]
	return found
}

// Tick forgets those that no call can still be behind.
func (s *Setbacks) Tick(now time.Duration) {
	if len(s.rounds) > 0 && now >= s.forgetAt {
		maps.DeleteFunc(s.rounds, func(_ setback, at time.Duration) bool { return now-at >= Timeout })
		s.forgetAt = now + Timeout
	}
}
