package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// backlogBytes of a follower's writes are applied together, off the loop. It never has much over twice
// as much, which takes at most some 40 ms to apply when it comes to lead.
const backlogBytes = 32 << 20

// briefBytes take the loop about 0.1 ms, which is not worth waking a worker for.
const briefBytes = 128 << 10

// backlog is the state of that work.
type backlog struct {
	busy bool
	runs int           // that the next checkpoint has waited for
	at   time.Duration // when it is due at the latest, so that a patch that does not fit is soon found
}

func (c *Cell) backlogBytes() int64 { return min(c.limits.DirtyBytes/4, backlogBytes) }

func (c *Cell) applyPayload(id lane.ID, p *sequencer.Payload) error {
	switch {
	case p.Counted && c.leader == nil:
		return c.store().Defer(p.Effects, p.Keys, 2*c.backlogBytes())
	case p.Counted && c.leader.sequencers[id] == nil:
		return c.store().ApplyForeign(p.Effects, p.Keys)
	}
	return p.Apply(c.store())
}

// tickBacklog is told whether a checkpoint is due, and reports whether it may begin. What is left is applied on the
// loop, so it first waits for a run or two, each shorter than the last.
func (c *Cell) tickBacklog(now time.Duration, saves bool) (ready bool) {
	const mostRuns = 2
	b, bank := &c.saving.backlog, c.store()
	bytes := bank.BacklogBytes()
	switch due := saves || bytes >= c.backlogBytes() || now >= b.at; {
	case !due:
	case bytes <= min(briefBytes, c.backlogBytes()/2) || saves && b.runs >= mostRuns && !b.busy:
		bank.DrainBacklog()
		bytes, b.runs, ready = 0, 0, saves
	case !b.busy:
		if b.busy = true; saves {
			b.runs++
		}
		c.env.Background(bank.ApplyBacklog, func() { b.busy = false })
	}
	if bytes == 0 || b.busy {
		b.at = now + c.limits.CheckpointInterval/8
	}
	return ready
}
