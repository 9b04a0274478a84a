package cell

import "github.com/homestead-db/homestead/internal/core/lane"

// Graft takes the lanes' entries from a member's remnants. The other records were the old log's own affair.
func (m machine) Graft(entries [][]byte) (proposed bool) {
	var logged []*lane.Batch
	for _, data := range entries {
		for _, record := range m.decodeRecords(data) {
			if b, ok := record.(*lane.Batch); ok {
				logged = append(logged, b)
			}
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
