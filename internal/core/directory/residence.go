package directory

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A node registers its address, so the records order the places where its name has run. A process's
// residence is the last version of its region's record that it knows to have it at its own address.
// A host that the name has since left has a residence, and some later record has the name elsewhere.
// A host that the name is only now coming to has none.

// listsElsewhere reports whether the record has a node at another address than this.
func (r *Record) listsElsewhere(id topology.NodeID, address string) bool {
	n := r.node(id)
	return n != nil && n.PeerAddr != address
}

func (d *Directory) noteResidence() {
	if r := d.local(); r.Version > 0 && !r.listsElsewhere(d.Self.ID, d.Self.PeerAddr) {
		d.residence.Store(r)
	}
}

// recordsToSave holds back one that has this node elsewhere, or an old host would lose its residence by restarting.
func (d *Directory) recordsToSave() []*Record {
	records := slices.Clone(d.records)
	if r := d.residence.Load(); r != nil && !d.Gateway {
		records[r.Region] = r
	}
	if heard := d.outdated.orders; heard != 0 {
		records[0] = records[0].clone()
		records[0].Membership = records[0].Membership.Merge(heard)
	}
	return records
}

// Residence returns this process's, or zero. Any goroutine may call it.
func (d *Directory) Residence() uint64 {
	if r := d.residence.Load(); r != nil && r.node(d.Self.ID) != nil {
		return r.Version
	}
	return 0
}

// HasLeft reports whether a node has registered another address since a residence at this one. Any goroutine may call it.
func (d *Directory) HasLeft(id topology.NodeID, address string, residence uint64) bool {
	return residence != 0 && slices.ContainsFunc(*d.published.Load(), func(r *Record) bool {
		return residence < r.Version && r.listsElsewhere(id, address)
	})
}
