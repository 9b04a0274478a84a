package stream

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Holds are kept in memory only, and a reader renews its own every few seconds. A replica that restarts may
// thus let go of entries too soon, and the other replicas then have them. The scheduled backup's is presumed at a start.

// ScheduledReader is that of [backup].
const ScheduledReader = "backup"

const (
	// MaxHoldTime keeps an erased user's writes from staying in logs for a reader that has gone.
	MaxHoldTime = 12 * time.Hour

	// silentTime without a renewal lets another reader have a hold's place.
	silentTime = 10 * time.Second

	maxHolds       = 32
	maxReaderBytes = 128
)

type hold struct {
	Hold
	via topology.NodeID
	at  time.Duration
}

// keep passes a hold on to the other regions too, as its reader may have to turn to them.
func (s *Server) keep(h *Hold) *Response {
	if !s.note(s.self, h) {
		return failure(Unavailable, "the shard has too many readers")
	}
	for region := range topology.Region(len(s.replica.Lanes().Logs)) {
		for _, node := range s.env.Placement(region) {
			if node != s.self {
				s.env.Send(node, h)
			}
		}
	}
	return &Response{Holds: s.Holds()}
}

func (s *Server) note(via topology.NodeID, h *Hold) (noted bool) {
	if h.Reader == lacking {
		s.lackingUntil[via] = s.env.Now() + silentTime
	}
	s.holds = slices.DeleteFunc(s.holds, func(old hold) bool { return old.Reader == h.Reader })
	for i := 0; i < len(s.holds) && len(s.holds) == maxHolds && h.For > 0; i++ { // from the oldest
		if old := &s.holds[i]; old.Reader != ScheduledReader && s.env.Now()-old.at >= silentTime {
			s.holds = slices.Delete(s.holds, i, i+1)
		}
	}
	if h.For = min(h.For, MaxHoldTime); len(s.holds) == maxHolds {
		return h.For <= 0
	} else if h.For > 0 {
		s.holds = append(s.holds, hold{*h, via, s.env.Now()})
	}
	return true
}

// lacking is the Reader of a Hold for no time, by which a replica says that its log lacks what the feeds need next.
// To v0.7.0 that only ends a hold which it does not have.
const lacking = "feeds: gap"

// SayLacking tells the other replicas so.
func (s *Server) SayLacking() { s.keep(&Hold{Reader: lacking}) }

// NotLacking returns a replica that has not lately said so, or zero.
func (s *Server) NotLacking() topology.NodeID {
	lanes := s.replica.Lanes()
	for region := range topology.Region(len(lanes.Logs)) {
		for _, node := range s.env.Placement(region) {
			if s.env.Now() >= s.lackingUntil[node] && lanes.Membership.Stage(region) != membership.Removed {
				return node
			}
		}
	}
	return 0
}

// PresumeBackup keeps all the log until the scheduled backup says what it needs. One that has stalled says nothing.
func (s *Server) PresumeBackup() { s.note(s.self, &Hold{Reader: ScheduledReader, For: MaxHoldTime}) }

// Holds lists the readers that the replica knows of.
func (s *Server) Holds() (all []Held) {
	for _, h := range s.holds {
		all = append(all, Held{h.Hold, h.via, s.env.Now() - h.at})
	}
	return all
}

// Wanted returns the first source that a reader has yet to store, if any.
func (s *Server) Wanted() (first lane.Source, found bool) {
	for _, h := range s.holds {
		if source, lacks := s.replica.Lanes().SourceAfter(h.After); lacks && (!found || source < first) {
			first, found = source, true
		}
	}
	return first, found
}
