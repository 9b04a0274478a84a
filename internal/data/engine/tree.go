package engine

import (
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// feedLeafBytes is LeafBytes for a feed, whose entries come and go in batches.
const feedLeafBytes = 8 << 10

// This file keeps members in order, for lists, sorted sets and streams.
//
// They form a B+ tree whose root is the record's payload, so a small collection
// is simply a tree of one leaf. An inner page's entries are links, which count
// the members below them: that makes finding a rank logarithmic. Every change
// rewrites a path to the root, and is logged by every replica, so pages are
// small. A page is freed when it is empty, and never merged.
const (
	LeafBytes = 512
	fanout    = 16
)

// Walk yields members in one direction, after skipping some.
func (o *Object) Walk(skip int, dir layout.Direction, yield func(layout.Entry) bool) {
	first, last := o.Head, o.Tail
	if dir == layout.Descending {
		first, last = last, first
	}
	if o.walkPage(first, 0, skip, dir, yield) && o.walkPage(o.Payload, o.Height, max(skip-first.Length(), 0), dir, yield) {
		o.walkPage(last, 0, max(skip+last.Length()-o.Count, 0), dir, yield)
	}
}

func (o *Object) walkPage(p layout.Page, height, skip int, dir layout.Direction, yield func(layout.Entry) bool) bool {
	if height == 0 && skip == 0 {
		return p.Each(dir, yield)
	}
	return p.Each(dir, func(e layout.Entry) bool {
		if height == 0 {
			skip--
			return skip >= 0 || yield(e)
		}
		l := e.Link()
		if skip >= l.Count {
			skip -= l.Count
			return true
		}
		within := skip
		skip = 0
		return o.walkPage(o.page(l.Number), height-1, within, dir, yield)
	})
}

// Visit calls f for n members in one direction, after skipping some.
func (o *Object) Visit(skip, n int, dir layout.Direction, f func(layout.Entry)) {
	if n > 0 {
		o.Walk(skip, dir, func(e layout.Entry) bool {
			f(e)
			n--
			return n > 0
		})
	}
}

// At returns the member with the given rank.
func (o *Object) At(rank int) (found layout.Entry) {
	o.Visit(rank, 1, layout.Ascending, func(e layout.Entry) { found = e })
	return found
}

// Search counts the members in the tree that satisfy before, all of which
// must precede those that do not.
func (o *Object) Search(before func(layout.Entry) bool) (rank int) {
	p := layout.Page(o.Payload)
	for range o.Height {
		var child layout.Link
		for len(p) > 0 {
			var e layout.Entry
			e, p = p.Next()
			l := e.Link()
			if !before(l.First) {
				break
			}
			rank += child.Count
			child = l
		}
		if child.Count == 0 {
			return rank
		}
		p = o.page(child.Number)
	}
	return rank + p.Search(before)
}

// Splice removes cut members, starting at rank, and puts others in their place.
// It leaves a sorted set's buckets to the caller.
func (o *Object) Splice(rank, cut int, add layout.Page) {
	const membersPerStep = 8
	added := add.Length()
	if o.Tx.StepsLeft -= added / membersPerStep; cut+added == 0 || !o.Tx.Step() {
		return
	}
	if o.Changed = true; o.Kind.HasEnds() && o.logsEdits() {
		o.noteSplice(rank, cut, add)
	}
	if o.Kind.HasEnds() && o.Spread() {
		o.spliceList(rank, cut, add)
		return
	}
	o.Count += added - cut
	o.spliceTree(rank, cut, add)
}

// spliceTree edits the tree, and makes it as tall as it needs to be.
func (o *Object) spliceTree(rank, cut int, add layout.Page) {
	o.Tx.StepsLeft -= min(o.Height, 1) // for the path
	o.own()
	root := o.splicePage(o.Payload, o.Height, rank, cut, add)
	for o.overfull(root, o.Height) {
		if o.Payload = root; !o.Spread() {
			o.spreadOut()
		}
		root = o.appendLinks(nil, 0, root, o.Height)
		o.Height++
	}
	for o.Height > 0 && root.Offset(1) == len(root) {
		if len(root) > 0 {
			only, _ := root.Next()
			number := only.Link().Number
			if o.overfull(o.page(number), o.Height-1) {
				break
			}
			root = o.editablePage(number)
			o.setPage(number, nil)
		}
		o.Height--
	}
	o.Payload = root
}

// splicePage edits p in place. The result may be empty or overfull.
func (o *Object) splicePage(p layout.Page, height, rank, cut int, add layout.Page) layout.Page {
	if height == 0 {
		return p.Splice(rank, cut, add)
	}
	links := make(layout.Page, 0, 128)
	from, rest := 0, p
	for len(rest) > 0 && cut+len(add) > 0 {
		var e layout.Entry
		e, rest = rest.Next()
		l := e.Link()
		if rank >= l.Count && len(rest) > 0 {
			rank, from = rank-l.Count, len(p)-len(rest)
			continue
		}
		n := min(cut, l.Count-rank)
		switch {
		case n == l.Count && len(add) == 0:
			o.dropPages(l.Number, height-1)
		case n == 0 && height == 1 && o.Fed && rank%l.Count == 0 && len(add) > LeafBytes,
			n == 0 && height == 1 && l.Count == 1 && o.overfull(o.page(l.Number), 0):
			// A huge member keeps its leaf, and so does a feed's batch, so that it is not logged again.
			if rank == 0 {
				links = o.appendLinks(links, 0, slices.Clone(add), 0).Append(e)
			} else {
				links = o.appendLinks(links.Append(e), 0, slices.Clone(add), 0)
			}
		default:
			child := o.splicePage(o.editablePage(l.Number), height-1, rank, n, add)
			links = o.appendLinks(links, l.Number, child, height-1)
		}
		rank, cut, add = 0, cut-n, nil
	}
	return slices.Replace(p, from, len(p)-len(rest), links...)
}

func (o *Object) overfull(p layout.Page, height int) bool {
	if height == 0 && o.Fed {
		return len(p) > feedLeafBytes || len(p) > LeafBytes && p.FirstSection() < len(p)
	} else if height == 0 {
		return len(p) > LeafBytes
	}
	return p.Offset(fanout) < len(p)
}

// appendLinks stores p, in halves if it is overfull, and appends the links to
// it. A number of zero asks for a new one.
func (o *Object) appendLinks(links layout.Page, number uint64, p layout.Page, height int) layout.Page {
	if o.overfull(p, height) && p.Offset(1) < len(p) {
		half := p.Offset(p.Length() / 2)
		if o.Fed && height == 0 && p.FirstSection() < len(p) {
			half = p.FirstSection()
		}
		links = o.appendLinks(links, number, p[:half:half], height)
		return o.appendLinks(links, 0, p[half:], height)
	}
	l := layout.Link{Count: membersBelow(p, height)}
	if o.Kind != layout.ListKind {
		if l.First, _ = p.Next(); height > 0 {
			l.First = l.First.Link().First
		} else if o.Kind == layout.StreamKind {
			l.First.Value = nil
		}
	}
	if l.Number = number; number == 0 {
		o.LastPage++
		l.Number = o.LastPage
	}
	o.setPage(l.Number, p)
	return links.AppendLink(l)
}

func membersBelow(p layout.Page, height int) (n int) {
	if height == 0 {
		return p.Length()
	}
	for len(p) > 0 {
		var e layout.Entry
		e, p = p.Next()
		n += e.Link().Count
	}
	return n
}

// dropPages frees a subtree, without reading its leaves.
func (o *Object) dropPages(number uint64, height int) {
	if height > 0 {
		for e := range o.page(number).All {
			o.dropPages(e.Link().Number, height-1)
		}
	}
	o.setPage(number, nil)
}

// Cut removes n members of a list or sorted set, starting at rank.
func (o *Object) Cut(rank, n int) {
	if n > 0 && n == o.Count {
		o.Remove()
		return
	} else if o.cutByRewriting(rank, n) {
		return
	}
	if o.Kind == layout.ZsetKind && o.Spread() {
		o.Visit(rank, n, layout.Ascending, func(e layout.Entry) { o.editBucket(e.Name) })
	}
	o.Splice(rank, n, nil)
}

// Take calls f for up to n members from one end, and removes them.
func (o *Object) Take(n int, dir layout.Direction, f func(layout.Entry)) {
	n = min(n, o.Count)
	o.Visit(0, n, dir, f)
	if dir == layout.Ascending {
		o.Cut(0, n)
	} else {
		o.Cut(o.Count-n, n)
	}
}

// Span turns inclusive indexes, which count from the end if negative, into a
// first rank and a number of members.
func Span(start, stop int64, count int) (rank, n int) {
	if start < 0 {
		start = max(start+int64(count), 0)
	}
	if stop < 0 {
		stop += int64(count)
	}
	if stop = min(stop, int64(count)-1); start > stop {
		return 0, 0
	}
	return int(start), int(stop-start) + 1
}
