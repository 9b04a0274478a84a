package cell

import (
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// maxBacklogBytes is some seconds of the most that a shard can publish.
const maxBacklogBytes = 32 << 20

// notePublished follows each entry, once the store has it.
func (c *Cell) notePublished(id lane.ID, position lane.Position, events []byte) {
	if c.backlog.Applied(id, position, events, c.env.Now) {
		c.forwarder.Published()
	}
}

// readPublished answers a published.Reader, on the cell's goroutine. It is a read like any other, so whoever gets a message
// can read its write. But one fresh lane will do, as that of a dead region must not hold up the others' messages.
func (c *Cell) readPublished(b basis, q *call.Call) forward.Reading {
	ready := false
	for id := range b.homes.All {
		ready = ready || b.shows(q.Slot, lane.ID(id), &q.After)
	}
	seen, ancestry, stands := c.stands(b)
	if !ready || !stands || len(q.Program.Commands) != 1 {
		return forward.Behind
	}
	answer(q, c.backlog.Answer(q.Reply, q.Program.Commands[0], c.lanes.Applied()), &seen, ancestry)
	return forward.Answered
}
