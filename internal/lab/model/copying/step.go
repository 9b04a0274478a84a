package copying

import "github.com/homestead-db/homestead/internal/lab/model"

// step lists what can happen in one state. Its methods change their own copy of it.
type step struct {
	Rules
	state
	steps *model.Steps[state]
}

func (x step) all() {
	for i := range id(len(x.replicas)) {
		x.applyRecord(i)
		x.applyEntry(i)
	}
	for i := range id(len(x.replicas)) {
		if r := x.replicas[i]; !r.leads {
			x.elect(i)
		} else if r.cursor == x.length {
			x.lead(i, r)
		}
		x.restart(i)
	}
}

// lead lists what a leader may do once it has applied all that is committed.
func (x step) lead(i id, r replica) {
	end := position(x.left.Entries)
	switch {
	case !r.loading:
		if r.last < end {
			x.propose(record{batch, r.last + 1, r.final}, "%v logs an entry that the owner shipped", i)
		}
		if r.last > 0 && (x.proposed || r.final < r.last) {
			x.propose(record{batch, r.last, r.last}, "%v logs that its entries are final", i)
		}
		x.propose(record{kind: freeze}, "%v decides to load a copy", i)
	case !x.downloading:
		if !r.erased {
			x.propose(record{kind: thaw}, "%v calls the load off", i)
		}
		// The leader asks for no less than it has applied itself.
		for x.downloading, x.copied = true, r.applied; x.copied <= end; x.copied++ {
			x.steps.Add(&x.state, "%v is offered a copy as of entry %d", i, x.copied)
		}
	case x.chunks == 0:
		x.chunks++
		x.propose(record{kind: firstChunk}, "%v logs the copy's first chunk", i)
	default:
		last := record{lastChunk, x.copied, x.copied}
		if x.Continue {
			last.last = max(x.copied, r.last)
		}
		x.endDownload()
		x.propose(last, "%v logs the copy's last chunk", i)
	}
}

func (s *state) endDownload() { s.downloading, s.copied, s.chunks = false, 0, 0 }

func (x step) propose(r record, format string, i id) {
	if x.left.Records > 0 {
		x.left.Records--
		x.records[x.length], x.proposed = r, true
		x.length++
		x.steps.Add(&x.state, format, i)
	}
}

func (x step) applyRecord(i id) {
	r := &x.replicas[i]
	if r.cursor == x.length {
		return
	}
	switch next := x.records[r.cursor]; next.kind {
	case batch:
		r.last, r.final = max(r.last, next.last), max(r.final, next.final)
		if r.leads && x.proposed && r.cursor+1 == x.length { // only this replica knows that two regions have it
			r.final, x.confirmed = r.last, r.last
		}
	case freeze:
		r.loading = true
	case thaw:
		r.loading = r.erased
	case firstChunk:
		r.data, r.erased = 0, true
	case lastChunk:
		x.loaded(r, next)
	}
	r.cursor++
	x.steps.Add(&x.state, "%v applies a record", i)
}

func (x step) loaded(r *replica, summary record) {
	copied := summary.final
	r.loading, r.erased, r.data = false, false, upTo(copied)
	if r.last < copied || x.Rewind && r.applied > copied {
		r.applied, r.final, r.last = copied, copied, summary.last
	} else {
		r.applied, r.final = max(r.applied, copied), max(r.final, copied)
	}
}

func (x step) applyEntry(i id) {
	if r := &x.replicas[i]; !r.loading && r.applied < r.final {
		r.data |= 1 << r.applied
		r.applied++
		x.steps.Add(&x.state, "%v applies entry %d", i, r.applied)
	}
}

func (x step) elect(i id) {
	if x.left.Elections > 0 {
		x.left.Elections--
		for j := range x.replicas {
			x.replicas[j].leads = id(j) == i
		}
		x.proposed = false
		x.endDownload()
		x.steps.Add(&x.state, "%v is elected", i)
	}
}

// restart makes a follower replay the cell's log, or rebuild from the leader, and so
// take on whatever that has applied ahead of the log.
func (x step) restart(i id) {
	if x.left.Restarts == 0 || x.replicas[i].leads {
		return
	}
	x.left.Restarts--
	x.replicas[i] = replica{}
	x.steps.Add(&x.state, "%v restarts, and replays the log", i)
	x.replicas[i] = x.leader()
	x.replicas[i].leads = false
	x.steps.Add(&x.state, "%v is rebuilt from the leader", i)
}
