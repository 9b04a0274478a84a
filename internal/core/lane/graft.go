package lane

import (
	"github.com/homestead-db/homestead/internal/base/topology"
)

// Grafts returns the batches that would raise the lanes of a cell in doubt, given some that a
// member once logged, and that the cell's own log lacks.
//
// That member's disk is as good a witness as another region's, so they are taken as a recovery
// adopts a log: past any promise, only while this one is lower, and with no word on what is final.
// A cell without entries takes none, as its region may have been declared lost.
func (s *State) Grafts(logged []*Batch) (grafts []*Batch) {
	if !s.HasEntries() {
		return nil
	}
	var ends [topology.MaxRegions]Point
	for id := range s.Logs {
		ends[id] = s.Logs[id].Last()
	}
	for _, b := range logged {
		log, end := &s.Logs[b.Lane], b.End()
		if ends[b.Lane].Before(end) && (log.Holds(b.Prev) || b.Prev == ends[b.Lane]) {
			ends[b.Lane] = end
			grafts = append(grafts, &Batch{Lane: b.Lane, Epoch: max(end.Epoch, log.Promised), Prev: b.Prev, Entries: b.Entries, Early: true})
		}
	}
	return grafts
}
