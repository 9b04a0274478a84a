package cell

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Damage to a history file costs only some values. The store finds out which, and the replica
// asks the other members for them. No agreement is needed, as the store knows each one's hash.

const (
	salvageInterval = 250 * time.Millisecond
	salvageKeys     = 256
)

// Salvage asks a member for values, or else answers with those that it has.
type Salvage struct {
	Keys   [][]byte
	Values [][]byte // none in a question
}

// Code implements wire.Value.
func (m *Salvage) Code(c *wire.Codec) {
	for _, list := range [...]*[][]byte{&m.Keys, &m.Values} {
		wire.Slice(c, list, math.MaxInt16, func(b *[]byte, c *wire.Codec) { c.Bytes(b) })
	}
}

// tickSalvage reports whether the damage is still likely to be mended that way.
func (c *Cell) tickSalvage(now time.Duration) bool {
	d := &c.damage
	if now < d.askAt {
		return d.salvaging
	}
	wanted, possible := c.store().Salvage()
	if d.askAt = now + salvageInterval; len(wanted) == 0 {
		d.suppliedAt = now
	}
	d.salvaging = possible && now-d.suppliedAt < successorTimeout
	if len(wanted) > 0 { // from anywhere, as the first may be lost to all
		wanted = wanted[c.env.Random()%uint64(1+(len(wanted)-1)/salvageKeys)*salvageKeys:]
		for _, id := range c.group.Members().Voters {
			if id != c.self.ID {
				c.env.SendBulk(id, &Salvage{Keys: wanted[:min(len(wanted), salvageKeys)]})
			}
		}
	}
	return d.salvaging
}

func (c *Cell) onSalvage(from topology.NodeID, m *Salvage) {
	d, data := &c.damage, c.store()
	for i := range min(len(m.Keys), len(m.Values)) {
		if data.Supply(m.Keys[i], m.Values[i]) {
			d.suppliedAt, d.askAt = c.env.Now(), 0
		}
	}
	if len(m.Values) > 0 || d.recalling >= topology.CellSize {
		return
	}
	d.recalling++
	answer, room := new(Salvage), c.limits.ChunkBytes
	c.env.Background(func() {
		for i := 0; i < len(m.Keys) && room > 0; i++ {
			if value := data.Recall(m.Keys[i]); value != nil {
				answer.Keys, answer.Values, room = append(answer.Keys, m.Keys[i]), append(answer.Values, value), room-len(value)
			}
		}
	}, func() {
		if d.recalling--; len(answer.Values) > 0 {
			c.env.SendBulk(from, answer)
		}
	})
}
