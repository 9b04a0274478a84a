package lane

// VoidLeases gives up the replicator's leases and its proofs of freshness, as its clock may
// have missed some time, and asks for new ones. To the other regions it has a new clock,
// so what is on its way with a stamp from the old one no longer counts. The leases that
// it has granted stand: missed time only makes those last longer.
func (e *Replicator) VoidLeases() {
	e.id = e.env.Random() | 1
	for _, t := range e.lanes {
		t.fresh = freshness{}
		if own := t.tenure; own != nil {
			own.graceEnd, own.leaseEnd = max(own.graceEnd, own.leaseEnd), 0
		}
	}
	e.beaconAll()
}
