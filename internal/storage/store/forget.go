package store

import "github.com/homestead-db/homestead/internal/base/topology"

// Forget evicts the clean records of a slot that doomed picks, as a lack of memory may at any time.
// It lets a simulation reach every mix of what is in memory and what is not.
func (sh *Bank) Forget(number topology.Slot, doomed func() bool) {
	s := sh.slot(number)
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.cache
	for id, chunk := range c.chunks {
		if c.uses[id].class == dirtyClass {
			continue
		}
		for offset, r := range records(chunk, 0) {
			if place, live := c.locate(r, address(chunkID(id), offset)); live && doomed() {
				c.forget(place)
				s.lose(r.space())
			}
		}
	}
	s.charge()
}
