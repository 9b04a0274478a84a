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
	deadline := o.deadline
	o.become(o.kind)
	o.deadline = deadline
	o.splice(0, 0, kept)
	return true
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
