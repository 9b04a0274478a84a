package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/inflight"
)

// A call's request says little of what it adds to the lane: a write's effects, or the reply to a
// logged read, which is kept until the lane reaches it. So a call goes by its request's size only
// until it has been run. If it then turns out not to fit, it is rolled back, and waits in line.
// Partitions take turns there.

// room is the lane's window, which holds the entries that are ordered and not yet applied.
type room struct {
	inflight.Window[*queue]
	entries ring.Queue[share]
}

func newRoom() room { return room{Window: inflight.Window[*queue]{AtHome: true}} }

// A share is one entry's part of the window.
type share struct {
	load       inflight.Load
	appendedAt time.Duration
}

// confirmTrip returns the time that the window allows for the link. A new shard's copy is a stream of large entries, nearly all
// of which wait for some lost packet on a link that loses any. No user's write waits behind them, so it allows for that too.
func (s *Sequencer) confirmTrip() time.Duration {
	trip := s.Regions.PartnerTrip()
	if !s.serves(s.Cluster.SlotsOf(s.Shard).First) {
		trip += trip * 3 / 2
	}
	return trip
}

func (r *room) admits(t *task) bool { return !t.Logged() || r.Admits(t.bytes, t.margin > 0) }

// hasSpare reports whether the cell may write something that nobody waits for.
func (r *room) hasSpare() bool { return r.Admits(0, false) }

// add counts bytes in the next entry's share.
func (r *room) add(next *share, bytes int) {
	load := inflight.LoadOf(bytes)
	r.Enter(load)
	next.load.Add(load)
}

func (r *room) appended(s share, now time.Duration) {
	s.appendedAt = now
	r.entries.Push(s)
}

func (r *room) applied(now time.Duration) {
	if r.entries.Len() > 0 {
		s := r.entries.Pop()
		r.Confirm(s.load, now-s.appendedAt)
	}
}

func (r *room) tick(now, trip, lag time.Duration) {
	var oldestAge time.Duration
	if oldest := r.entries.Front(); oldest != nil {
		oldestAge = now - oldest.appendedAt
	}
	r.Tick(now, trip, oldestAge, lag)
}
