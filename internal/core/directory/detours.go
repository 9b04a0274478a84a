package directory

import "slices"

// While addresses are being changed, a node may be where the records say, and not where this process's file does.
// But the records may have come from a backup, and lead to the cluster that it was made of. A restore has a new
// founding, which that cluster refuses. A copy that was put back by hand has not. So a process goes
// only to addresses that its machine has been given, until it has seen records with no others.

func (d *Directory) given(address string) bool {
	return slices.Contains(d.FormerAddresses, address)
}

func (d *Directory) tickDetours() {
	if d.atHome.Load() || !d.gossip.caughtUp {
		return
	}
	for _, r := range d.records {
		for _, n := range r.Nodes {
			if listed, _ := d.Lookup(n.ID); n.ID != d.Self.ID && n.PeerAddr != listed.PeerAddr && !d.given(n.PeerAddr) {
				return
			}
		}
	}
	d.atHome.Store(true)
}

// MayDial reports whether an announced address is known to be in this process's own cluster. Any goroutine may call it.
func (d *Directory) MayDial(address string) bool { return d.atHome.Load() || d.given(address) }
