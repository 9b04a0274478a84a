package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// backlogBytes of a follower's writes are applied together, off the loop. It never has much over twice
// as much, which takes some 20 ms to apply when it comes to lead.
const backlogBytes = 8 << 20

// backlog is the state of that work.
type backlog struct {
	busy bool
	at   time.Duration // when it is due at the latest, so that a patch that does not fit is soon found
}

func (c *Cell) backlogBytes() int64 { return min(c.limits.DirtyBytes/4, backlogBytes) }

func (c *Cell) applyPayload(p *sequencer.Payload) error {
	if c.leader != nil || !p.Counted {
		return p.Apply(c.store())
	}
	return c.store().Defer(p.Effects, p.Keys, 2*c.backlogBytes())
}

// tickBacklog reports whether a checkpoint may begin, which has to apply what is left on the loop.
func (c *Cell) tickBacklog(now time.Duration, saves bool) (short bool) {
	b, bank := &c.saving.backlog, c.store()
	bytes := bank.BacklogBytes()
	short = bytes <= c.backlogBytes()/8 || bank.DirtyBytes() > c.limits.DirtyBytes*11/8 // which is just short of savingLags
	due := bytes >= c.backlogBytes() || now >= b.at || saves && !short
	if due || bytes == 0 {
		b.at = now + c.limits.CheckpointInterval/8
	}
	if due && bytes > 0 && !b.busy {
		b.busy = true
		c.env.Background(bank.ApplyBacklog, func() { b.busy = false })
	}
	return short
}
