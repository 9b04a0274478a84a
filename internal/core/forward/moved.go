package forward

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A cell that is far behind in a lane would learn of a move too late for its reads. So the former
// home tells it, and a read that is not logged goes on to the new one. The cell's own copy still has
// the partition in a former lane, and must not be read there once the new home has answered.

// redirect takes back the first read of a stream, which its home has redirected, and those that were
// sent behind it. It reports whether it did. The lane itself normally does so first.
func (f *Forwarder) redirect(r *Request) bool {
	moved := r.redirection
	if f.leader == nil || f.env.Now()-r.respondedAt < responseTimeout {
		return false
	}
	if r.moved != nil {
		moved.After.Merge(r.moved.After)
	}
	for id, position := range moved.After.Positions[:len(f.channels)] {
		if position > f.applied[id] && !f.leader.RaiseFloor(lane.ID(id), position) {
			return false
		}
	}
	f.logger.Debug("following a move that the lane has yet to show")
	for r.moved = moved; r != nil && r.sent(); r = r.next {
		f.recall(r)
	}
	return true
}

// reroute brings a header up to what a read, or the one ahead of it, has been told.
func (r *Request) reroute(header *partition.Header) {
	if r.prev != nil && r.prev.moved != nil {
		r.moved = r.prev.moved
	}
	if r.moved != nil && r.moved.Moves > header.Moves {
		header.Lane, header.Moves = r.moved.To, r.moved.Moves
	}
}
