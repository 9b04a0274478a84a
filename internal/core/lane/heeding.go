package lane

import "github.com/homestead-db/homestead/internal/base/topology"

// TakesOrders reports whether a recovery is waiting, so that an operator's order can have an effect.
func (e *Replicator) TakesOrders() bool { return e.waiting() }

// GoesWithout reports whether a recovery is under way that has been told to go on without a region.
func (e *Replicator) GoesWithout(region topology.Region) bool {
	return e.recovery != nil && e.orders.regions.Has(region)
}
