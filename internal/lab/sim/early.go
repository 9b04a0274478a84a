package sim

import (
	"slices"

	"github.com/homestead-db/homestead/internal/core/cell"
)

// discountEarly notes that a cell has formed again. Its disks then hold none of the early entries
// that their owner has yet to commit. Nothing is owed of those, so the cell may recover without
// them, and outrank a member that has one, before another region confirms it.
func (k *custody) discountEarly(name cellName, c *cell.Cell) {
	l := k.ledger(name)
	if l.terms[c.Group().Applied().Term] != nil || !inDoubt(c) {
		return
	}
	for _, term := range l.terms {
		for i := range slices.Backward(term.commits) {
			ends := &term.commits[i].ends
			before := *ends
			for id, end := range before {
				committed := k.ledger(cellName{end.Epoch.Owner(), name.shard}).reached[id]
				if committed.Epoch == end.Epoch && committed.Before(end) {
					ends[id] = committed
				}
			}
			if *ends == before {
				break
			}
		}
	}
}
