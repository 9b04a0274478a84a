package sequencer

import (
	"errors"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// DropOrphans leaves out an entry's writes for the partitions that never came to its lane, as their
// handoffs were lost: see lane.State.Orphaned. One that a later release has brought since is not
// the entry's either. It may wait for the disk.
func (p *Payload) DropOrphans(id lane.ID, lanes *lane.State, cluster *topology.Cluster, data *store.Bank) (err error) {
	var tx store.Tx
	p.Counted = false
	// A transaction has one partition, which it names in some key, as every write changes a key's record.
	p.Effects = store.SelectTransactions(p.Effects, func(slot topology.Slot, space store.Space, key []byte) bool {
		name, spread := layout.Owner(slot, space, key)
		if spread != 0 || space == store.Headers && partition.IsFloor(name) {
			return false
		}
		var header partition.Header
		var malformed error
		unread := data.Read(&tx, slot, func() { header, _, malformed = Home(&tx, cluster, name, partition.Hash(name)) })
		err = errors.Join(err, unread, malformed)
		return header.Lane == id && !lanes.Modern(header.From, header.At)
	})
	return err
}
