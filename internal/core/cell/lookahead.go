package cell

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Lookahead is a store.Lookahead for all that a call on a key looks at first.
type Lookahead struct {
	store.Lookahead
	key []byte
}

// Add notes a key that a replica is about to be asked for.
func (l *Lookahead) Add(c *Cell, slot topology.Slot, name, key []byte) {
	if v := c.view.Load(); v != nil {
		l.key = command.AppendRecordKey(l.key[:0], key)
		l.Lookahead.Add(c.store(), slot, store.Headers, name)
		l.Lookahead.Add(c.store(), slot, store.Records, l.key)
		v.policy.Expect(&l.Batch, partition.Hash(name))
	}
}
