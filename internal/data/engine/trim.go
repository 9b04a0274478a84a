package engine

import (
	"github.com/homestead-db/homestead/internal/data/layout"
)

// A Trim is the MAXLEN or MINID of XADD and XTRIM.
type Trim struct {
	ByLength, ByID, Approximate bool
	Length                      int
	MinID                       layout.StreamID
	Limit                       int // of entries removed, or zero
	// InSteps leaves what one write cannot remove for the next.
	InSteps bool
}

// An approximate trim removes entries only so many at a time, as that costs about what one does.
const (
	TrimBatch        = 100
	DefaultTrimLimit = 100 * TrimBatch
)

// Trim returns the number of entries that it removed.
func (s *Stream) Trim(t Trim) int {
	old := s.RowsOf(EntryRows)
	switch {
	case t.ByLength:
		old.To -= min(t.Length, s.Length)
	case t.ByID:
		old.To = s.RankBefore(EntryRows.At(t.MinID))
	default:
		return 0
	}
	if old = old.First(t.Limit); t.Approximate && old.Count() < s.Length {
		old.To -= int(uint64(s.Added-int64(s.Length-old.Count())) % TrimBatch) // XSETID can make it overflow
	}
	if old.Count() > 0 {
		if !s.cutByRewriting(old.From, old.Count()) {
			if t.InSteps && old.Count() > DefaultTrimLimit {
				old = old.First(s.removable())
			}
			s.Edit(old, nil)
		}
		s.Length -= old.Count()
		s.SaveSummary()
	}
	return old.Count()
}

// Removing members costs steps for each page or bucket. A trim that passed the limit would do so every time,
// as what it has to remove never shrinks.

const (
	// MaxRewrittenMembers is the cut beyond which one may store what is left anew, if that is no more than so many, of maxRewrittenBytes.
	MaxRewrittenMembers = 10_000
	maxRewrittenBytes   = 4 << 20
)

// cutByRewriting removes n members, starting at rank, if it is cheaper to store the rest anew. The old value goes in constant time.
func (o *Object) cutByRewriting(rank, n int) (done bool) {
	const deletionBytes = 32 // in the log
	if n <= MaxRewrittenMembers || o.Count-n > min(n/4, MaxRewrittenMembers) || o.Fed || o.Tx.Env.Full != "" || o.Tx.Env.Brevity.Bounds() {
		return false
	}
	var kept layout.Page
	most := min(deletionBytes*n, maxRewrittenBytes)
	for _, w := range [...]Rows{{0, rank}, {rank + n, o.Count}} {
		o.Walk(w.From, layout.Ascending, func(e layout.Entry) bool {
			if w.From++; w.From <= w.To {
				kept = kept.Append(e)
			}
			return w.From < w.To && len(kept) <= most
		})
	}
	if len(kept) > most || o.Tx.Refusal != nil {
		return false
	}
	deadline, noted := o.Deadline, o.logsEdits() && o.noteCut(rank, n)
	o.Become(o.Kind)
	o.Splice(0, 0, kept)
	o.Deadline, o.Replaced = deadline, !noted
	return true
}

// noteCut lists for a feed what a cut removes, unless that is too much to read or to log. It takes none of the program's steps.
func (o *Object) noteCut(rank, n int) (fits bool) {
	if o.Kind == layout.ListKind {
		o.noteSplice(rank, n, nil)
		return true
	}
	tx := o.Tx
	defer func(steps int) { tx.StepsLeft = steps }(tx.StepsLeft)
	tx.StepsLeft = MaxReadSteps
	o.Walk(rank, layout.Ascending, func(e layout.Entry) bool {
		if n--; o.Kind == layout.StreamKind {
			e.Name = layout.IDOf(e.Name).AppendText(nil)
		}
		o.noteRemoved(e.Name)
		fits = MaxReadSteps-tx.StepsLeft < MaxHomeSteps && len(o.edits) < layout.MaxValueBytes/PieceBytes
		return n > 0 && fits
	})
	return fits
}

// removable returns how many of a stream's oldest entries the program has the steps to remove.
func (s *Stream) removable() int {
	if s.Height == 0 || s.Tx.Env.Brevity.Bounds() {
		return s.Length
	}
	pages := min(s.Tx.StepsLeft, MaxWrites-s.Tx.writes) * 3 / 4
	members := s.membersWithin(s.Payload, s.Height, &pages)
	if pages > 0 {
		return s.Length
	}
	return max(members-(s.Count-s.Length), TrimBatch)
}

// membersWithin counts those in a tree's first few pages, without reading its leaves.
func (o *Object) membersWithin(p layout.Page, height int, pages *int) (members int) {
	for e := range p.All {
		if *pages--; *pages <= 0 {
			break
		} else if l := e.Link(); height == 1 {
			members += l.Count
		} else {
			members += o.membersWithin(o.page(l.Number), height-1, pages)
		}
	}
	return members
}
