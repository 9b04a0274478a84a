package stream

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// maxSnapshots bounds what a replica's readers keep in its memory and on its disk.
const maxSnapshots = 4

// WholeShare is the Share at a snapshot's end.
const WholeShare = 1_000_000

const snapshotGone = "the replica has let go of the snapshot"

type openSnapshot struct {
	snapshot.Source
	id     uint64
	usedAt time.Duration
}

func (s *Server) open(within topology.SlotRange) *Response {
	_, date := s.replica.Date()
	switch {
	case date == 0:
		return failure(Unavailable, "the node does not know the date")
	case len(s.snapshots) == maxSnapshots:
		return failure(Unavailable, "the replica has too many snapshots open")
	case s.env.Headroom() >= headroom.Overdrawn:
		return failure(Unavailable, "the node's disk is full")
	}
	o := &openSnapshot{Source: s.replica.Snapshot(within), id: s.env.Random() | 1, usedAt: s.env.Now()}
	s.snapshots = append(s.snapshots, o)
	return &Response{Snapshot: o.id, Cursor: s.applied(), Date: date}
}

func (s *Server) chunk(r *Request, respond func(*Response)) {
	i := slices.IndexFunc(s.snapshots, func(o *openSnapshot) bool { return o.id == r.Snapshot })
	if i < 0 {
		respond(failure(Gap, snapshotGone))
		return
	}
	o, response := s.snapshots[i], &Response{Share: WholeShare}
	o.usedAt = s.env.Now()
	s.env.Background(func() {
		var err error
		if response.Effects, response.Place, err = o.Chunk(r.Place, r.MaxBytes); err != nil {
			response = failure(Gap, err.Error())
		} else if len(response.Place) > 0 {
			response.Share = int(o.Share(response.Place) * WholeShare)
		}
	}, func() {
		if !slices.Contains(s.snapshots, o) { // the data may have been replaced, which ends any doubt
			response = failure(Gap, snapshotGone)
		} else if s.replica.Doubted() {
			response = failure(Unavailable, "the replica's data may differ from the others'")
		}
		respond(response)
	})
}

func (s *Server) closeIf(doomed func(*openSnapshot) bool) {
	s.snapshots = slices.DeleteFunc(s.snapshots, func(o *openSnapshot) bool {
		if !doomed(o) {
			return false
		}
		s.env.Background(o.Close, func() {}) // it waits for any read
		return true
	})
}

// Withdraw lets go of all snapshots, as the replica's data is being replaced.
func (s *Server) Withdraw() { s.closeIf(func(*openSnapshot) bool { return true }) }

// Close is Withdraw for a host that has stopped.
func (s *Server) Close() {
	for _, o := range s.snapshots {
		o.Close()
	}
}
