package catchup

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state. Its methods change their own copy of it.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (x step) all() {
	for r := range region(x.left.Regions) {
		for other := range region(x.left.Regions) {
			for lane := 0; lane < len(vector{}) && other != r; lane++ {
				x.fetch(r, other, lane)
				x.load(r, other, lane)
				x.write(r, other, lane)
			}
		}
		x.finish(r)
		x.abandon(r)
		x.trim(r)
		x.lose(r)
	}
}

func (x *step) offer(format string, args ...any) {
	for r := range x.cells {
		if c := &x.cells[r]; c.data.covers(c.lost) {
			c.lost = vector{}
		}
	}
	x.steps.Add(&x.state, format, args...)
}

// write has two regions that are up to date in a lane confirm its next entry.
func (x step) write(r, partner region, lane int) {
	able := func(c *cell) bool { return !c.loading && c.lost == vector{} && c.data[lane] == x.confirmed[lane] }
	if c, other := &x.cells[r], &x.cells[partner]; x.left.Writes > 0 && r < partner && able(c) && able(other) {
		x.left.Writes--
		x.confirmed[lane]++
		c.data[lane]++
		other.data[lane]++
		x.offer("%v and %v confirm a write in lane %d", r, partner, lane)
	}
}

func (x step) fetch(r, source region, lane int) {
	c, other := &x.cells[r], &x.cells[source]
	if !c.loading && other.trimmed[lane] <= c.data[lane] && c.data[lane] < other.data[lane] {
		c.data[lane]++
		x.offer("%v fetches an entry of lane %d from %v", r, lane, source)
	}
}

// trim empties a log, which a rebuild of the members does whatever the others still need.
func (x step) trim(r region) {
	if c := &x.cells[r]; c.trimmed != c.data {
		c.trimmed = c.data
		x.offer("%v lets go of its log", r)
	}
}

// load begins a copy or a merge, from a source that has let go of the cell's next entry in a
// lane. Other regions may still have that entry, and be silent.
func (x step) load(r, source region, lane int) {
	c, other := &x.cells[r], &x.cells[source]
	if c.loading || other.trimmed[lane] <= c.data[lane] {
		return
	}
	c.staged, c.merging = other.data, x.NoOlder && !other.data.covers(c.data)
	if c.loading = true; c.merging {
		if !x.Merges {
			return
		}
		c.staged = c.staged.merged(c.data)
	}
	for i := range c.data {
		if !x.Staged && (!c.merging || c.staged[i] > c.data[i]) {
			c.data[i], c.trimmed[i] = 0, 0
		}
	}
	x.offer("%v begins to load %v's data", r, source)
}

// finish switches to the copy. Its chunks may all have been on their way when the source was lost.
func (x step) finish(r region) {
	if c := &x.cells[r]; c.loading {
		*c = cell{data: c.staged, trimmed: c.staged, lost: c.lost}
		x.offer("%v switches to the copy", r)
	}
}

func (x step) abandon(r region) {
	if c := &x.cells[r]; c.loading {
		c.loading, c.merging, c.staged = false, false, vector{}
		x.offer("%v gives up on the copy", r)
	}
}

func (x step) lose(r region) {
	if c := &x.cells[r]; x.left.Losses > 0 && (c.lost != vector{} || !x.wounded()) {
		x.left.Losses--
		*c = cell{lost: c.lost.merged(c.data)}
		x.offer("%v is emptied", r)
	}
}
