package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Graft takes the lanes' entries from a member's remnants, and notes their loads. The other records were the old log's own affair.
func (m machine) Graft(from topology.NodeID, entries [][]byte) (proposed bool) {
	var all records
	for _, data := range entries {
		all = append(all, m.decodeRecords(data)...)
	}
	m.leader.heedLoads(from, all)
	var logged []*lane.Batch
	for _, record := range all {
		if b, ok := record.(*lane.Batch); ok {
			logged = append(logged, b)
		}
	}
	grafts, l := m.lanes.Grafts(logged), m.leader
	if len(grafts) == 0 {
		return false
	}
	m.logger.Info("adopting entries that a member has outside the cell's log", "batches", len(grafts))
	for _, b := range grafts {
		l.Propose(b)
	}
	l.propose(true)
	return true
}
