package command

// Removing members costs steps for each page or bucket. A trim that passed the limit would do so every time,
// as what it has to remove never shrinks.

const (
	// A cut of more than maxRewrittenMembers may store what is left anew, if that is no more than so many, of maxRewrittenBytes.
	maxRewrittenMembers = 10_000
	maxRewrittenBytes   = 4 << 20
)

// cutByRewriting removes n members, starting at rank, if it is cheaper to store the rest anew. The old value goes in constant time.
func (o *object) cutByRewriting(rank, n int) (done bool) {
	const deletionBytes = 32 // in the log
	if n <= maxRewrittenMembers || o.count-n > min(n/4, maxRewrittenMembers) || o.fed || o.r.env.Full != "" || o.r.env.Brevity.bounds() {
		return false
	}
	var kept page
	most := min(deletionBytes*n, maxRewrittenBytes)
	for _, w := range [...]rows{{0, rank}, {rank + n, o.count}} {
		o.walk(w.from, ascending, func(e entry) bool {
			if w.from++; w.from <= w.to {
				kept = kept.append(e)
			}
			return w.from < w.to && len(kept) <= most
		})
	}
	if len(kept) > most || o.r.refusal != nil {
		return false
	}
	deadline, noted := o.deadline, o.logsEdits() && o.noteCut(rank, n)
	o.become(o.kind)
	o.splice(0, 0, kept)
	o.deadline, o.replaced = deadline, !noted
	return true
}

// noteCut lists for a feed what a cut removes, unless that is too much to read or to log. It takes none of the program's steps.
func (o *object) noteCut(rank, n int) (fits bool) {
	if o.kind == listKind {
		o.noteSplice(rank, n, nil)
		return true
	}
	r := o.r
	defer func(steps int) { r.stepsLeft = steps }(r.stepsLeft)
	r.stepsLeft = MaxReadSteps
	o.walk(rank, ascending, func(e entry) bool {
		if n--; o.kind == streamKind {
			e.name = idOf(e.name).appendText(nil)
		}
		o.noteRemoved(e.name)
		fits = MaxReadSteps-r.stepsLeft < MaxHomeSteps && len(o.edits) < MaxValueBytes/pieceBytes
		return n > 0 && fits
	})
	return fits
}

// removable returns how many of a stream's oldest entries the program has the steps to remove.
func (s *stream) removable() int {
	if s.height == 0 || s.r.env.Brevity.bounds() {
		return s.length
	}
	pages := min(s.r.stepsLeft, maxWrites-s.r.writes) * 3 / 4
	members := s.membersWithin(s.payload, s.height, &pages)
	if pages > 0 {
		return s.length
	}
	return max(members-(s.count-s.length), trimBatch)
}

// membersWithin counts those in a tree's first few pages, without reading its leaves.
func (o *object) membersWithin(p page, height int, pages *int) (members int) {
	for e := range p.all {
		if *pages--; *pages <= 0 {
			break
		} else if l := e.link(); height == 1 {
			members += l.count
		} else {
			members += o.membersWithin(o.page(l.number), height-1, pages)
		}
	}
	return members
}
