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
		if r.staging && (r.applied <= r.staged || !x.Recheck) {
			resumed := x.state
			resumed.downloading, resumed.copied, resumed.chunks = true, r.staged, 1
			x.steps.Add(&resumed, "%v resumes the copy", i)
		}
		if !r.erased {
			x.propose(record{kind: thaw}, "%v calls the load off", i)
		}
		// The leader asks for no less than it has applied itself.
		for x.downloading, x.copied = true, r.applied; x.copied <= end; x.copied++ {
			x.steps.Add(&x.state, "%v is offered a copy as of entry %d", i, x.copied)
		}
	case x.chunks == 0:
		x.chunks++
		x.propose(record{kind: firstChunk, final: x.copied}, "%v logs the copy's first chunk", i)
	default:
		last := record{lastChunk, x.copied, x.copied}
		if x.Continue && r.applied <= x.copied { // or else it has let go of them itself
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
		r.unstage()
	case firstChunk:
		r.spare, r.staging, r.staged = bank{asOf(next.final)[0]}, true, next.final
		if !x.Staged {
			r.data, r.erased = bank{}, true
		}
	case lastChunk:
		x.loaded(r, next)
	}
	r.cursor++
	x.steps.Add(&x.state, "%v applies a record", i)
}

func (r *replica) unstage() { r.spare, r.staging, r.staged = bank{}, false, 0 }

func (x step) loaded(r *replica, summary record) {
	copied := summary.final
	r.loading, r.erased, r.data = false, false, bank{r.spare[0], asOf(copied)[1]}
	r.unstage()
	if r.last < copied || x.Rewind && r.applied > copied {
		r.applied, r.final, r.last = copied, copied, summary.last
	} else {
		r.applied, r.final = max(r.applied, copied), max(r.final, copied)
	}
}

func (x step) applyEntry(i id) {
	if r := &x.replicas[i]; !r.loading && r.applied < r.final {
		r.data[0] |= 1 << r.applied
		r.data[1] |= 1 << r.applied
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
	if x.replicas[i].leads = false; !x.BothBanks {
		x.replicas[i].spare = bank{}
	}
	x.steps.Add(&x.state, "%v is rebuilt from the leader", i)
}
