package recovery

// A cell's members may start on other folders than they served from, and later on those again.
// Package forgetting shows that the cell then has amnesia, if they lack anything that it acknowledged.

// amnesia says whether a cell has that, and what is known of its folders.
type amnesia uint8

const (
	mindful amnesia = iota
	// bereaved is a cell whose folders are gone, which an operator has declared.
	bereaved
	unmounted
)

// A tally counts the cells with amnesia that a round has heard from.
type tally struct {
	cells     regions
	unmounted bool
}

func (t *tally) add(r region, a amnesia) {
	if a != mindful {
		t.cells, t.unmounted = t.cells|1<<r, t.unmounted || a == unmounted
	}
}

// awaitsFolders reports whether a write could be only in folders that may come back.
func (x *step) awaitsFolders(r region) bool {
	c := &x.next.cells[r]
	t := c.tally
	t.add(r, c.amnesia)
	return x.Amnesia && t.unmounted && (t.cells|c.lost).count() >= 2
}

// unmount leaves a cell with no more than a member that lags has.
func (x *step) unmount(r region) {
	from := &x.from.cells[r]
	if x.from.left.Unmounts == 0 || from.shelved || from.status == partial || from.declared {
		return
	}
	for l := log(0); (from.past|1)>>l != 0; l++ {
		if (from.past | 1).has(l) {
			s, c := x.begin(r)
			s.left.Unmounts--
			c.shelf, c.shelved, c.shelfAmnesia = c.disk, true, c.amnesia
			x.mount(r, disk{promised: s.tree[l].epoch, log: l, standing: l, final: s.tree.shared(l, c.final)}, unmounted)
			x.offer("%v forms again without its folders, from %s", r, s.tree.format(l))
		}
	}
}

// remount puts a cell's folders back. If their stand-ins have served, those are now the ones that are missing.
func (x *step) remount(r region) {
	if from := &x.from.cells[r]; from.shelved && from.status != partial && (from.shelfAmnesia != unmounted || from.amnesia == unmounted || x.from.left.Unmounts > 0) {
		s, c := x.begin(r)
		d, a := c.shelf, c.shelfAmnesia
		if a == unmounted && c.amnesia != unmounted {
			s.left.Unmounts--
			c.shelf, c.shelfAmnesia = c.disk, c.amnesia
		} else {
			c.shelf, c.shelved, c.shelfAmnesia = disk{}, false, mindful
		}
		x.mount(r, d, a)
		x.offer("%v forms again on its other folders", r)
	}
}

func (x *step) mount(r region, d disk, a amnesia) {
	s, c := &x.next, &x.next.cells[r]
	s.restart(r, d, complete, x.SameGeneration)
	c.amnesia, c.vouchable = a, false
	s.forfeit()
}
