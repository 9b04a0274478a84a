package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// party presents a Cell to its side in disputes over the data.
type party struct {
	Env
	replica
}

func (p party) Store() *store.Bank   { return p.store() }
func (p party) Applied() lane.Vector { return p.lanes.Applied() }
func (p party) Loading() bool        { return p.lanes.Loading }
func (p party) KeepsUp() bool        { return p.leader != nil && p.leader.replicator.KeepsUp() }

func (p party) Holders() topology.RegionSet {
	return p.Membership().Merge(p.lanes.Membership).Holders()
}

// SetAside saves the data first, as what is only in the log would not be kept.
func (p party) SetAside(done func()) (begun bool) {
	if !p.maySave(p.Now()) || p.receiver.Switching() {
		return false
	}
	data := p.store()
	p.save(p.receiver.Checkpoint(p.lanes), func() {
		p.Background(func() {
			folder, err := data.SetAside()
			if p.readable(err) { // or else it is too damaged to keep
				p.logger.Warn("the replica's data is set aside, and stays there until somebody deletes it", "folder", folder)
			}
		}, done)
	})
	return true
}

// Settled takes back the copies that were begun before the verdict, as nobody would trust them.
func (p party) Settled() { p.sender.Withdraw() }

// admits reports whether a chunk may go toward replacing the data.
func (c *Cell) admits(m *snapshot.Chunk) bool {
	if c.dispute.Frozen() || len(m.Meta) == 0 {
		return !c.dispute.Frozen()
	}
	source := replica{c}.Decode(m.Meta).Dispute
	c.dispute.Copies(source)
	return c.dispute.Trusts(source)
}
