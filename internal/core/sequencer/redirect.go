package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// redirect tells another region where the partition of its read has gone. It may be far behind in the lane.
func (s *Sequencer) redirect(t *task, header *partition.Header, now time.Duration) {
	s.beginResult(t)
	moved := &s.result.Moved
	if moved.To, moved.Moves = header.Lane, header.Moves; header.Moves > t.Moves+1 {
		moved.After.Positions = s.Log.AllApplied() // it has been through other lanes too
	}
	moved.After.Positions[header.From] = max(moved.After.Positions[header.From], header.At)
	t.bytes = 0
	s.settle(t, false, lane.Position(s.tx.DependsOn()), now)
}
