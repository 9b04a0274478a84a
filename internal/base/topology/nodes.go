package topology

import (
	"iter"
	"slices"
)

// Either yields, once each, the nodes that are in either of two lists.
func Either(some, others []NodeID) iter.Seq[NodeID] {
	return func(yield func(NodeID) bool) {
		for _, id := range some {
			if !yield(id) {
				return
			}
		}
		for _, id := range others {
			if !slices.Contains(some, id) && !yield(id) {
				return
			}
		}
	}
}
