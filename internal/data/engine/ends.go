package engine

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// A spread list keeps up to a leaf of elements at each end in its record,
// outside the tree. Pushes and pops then write one entry instead of a path, and
// touch the tree only once per leaf.

// spliceList is splice for a spread list, which is head, tree and tail in a row.
func (o *Object) spliceList(rank, cut int, add layout.Page) {
	if popping := cut == 1 && len(add) == 0; popping && rank == 0 && len(o.Head) == 0 {
		o.Head = o.detachLeaf(layout.Ascending)
	} else if popping && rank == o.Count-1 && len(o.Tail) == 0 {
		o.Tail = o.detachLeaf(layout.Descending)
	}
	treeStart, treeEnd := o.Head.Length(), o.Count-o.Tail.Length()
	var toHead, toTree, toTail layout.Page
	switch {
	case rank < treeStart || rank == 0:
		toHead = add
	case rank < treeEnd:
		toTree = add
	default:
		toTail = add
	}
	// within returns the part of the cut that falls between two ranks.
	within := func(start, end int) (from, n int) {
		from = min(max(rank, start), end)
		return from - start, min(max(rank+cut, start), end) - from
	}
	if from, n := within(0, treeStart); n+len(toHead) > 0 {
		o.Head = slices.Clone(o.Head).Splice(from, n, toHead)
	}
	if from, n := within(treeStart, treeEnd); n+len(toTree) > 0 {
		o.spliceTree(from, n, toTree)
	}
	if from, n := within(treeEnd, o.Count); n+len(toTail) > 0 {
		o.Tail = slices.Clone(o.Tail).Splice(from, n, toTail)
	}
	o.Count += add.Length() - cut

	if len(o.Head) > LeafBytes {
		o.spliceTree(0, 0, o.Head)
		o.Head = nil
	}
	if len(o.Tail) > LeafBytes {
		o.spliceTree(o.treeCount(), 0, o.Tail)
		o.Tail = nil
	}
}

func (o *Object) treeCount() int { return o.Count - o.Head.Length() - o.Tail.Length() }

// detachLeaf takes the first leaf in the given direction out of the tree.
func (o *Object) detachLeaf(dir layout.Direction) layout.Page {
	p := layout.Page(o.Payload)
	for range o.Height {
		var first layout.Entry
		p.Each(dir, func(e layout.Entry) bool {
			first = e
			return false
		})
		p = o.page(first.Link().Number)
	}
	leaf, rank := slices.Clone(p), 0
	if dir == layout.Descending {
		rank = o.treeCount() - leaf.Length()
	}
	o.spliceTree(rank, leaf.Length(), nil)
	return leaf
}

// A list's end is named by the direction that leads away from it.
const (
	Left  = layout.Ascending
	Right = layout.Descending
)

// Push adds elements at one end, each outside those before it.
func (o *Object) Push(end layout.Direction, elements ...[]byte) {
	add := layout.Page(o.Tx.ValueBuffer[:0])
	for i := range elements {
		if end == Left {
			i = len(elements) - 1 - i
		}
		if e := (layout.Entry{Name: elements[i]}); o.Admits(e) {
			add = add.Append(e)
		}
	}
	if o.Tx.ValueBuffer = add; end == Left {
		o.Splice(0, 0, add)
	} else {
		o.Splice(o.Count, 0, add)
	}
}

// Place puts an element at rank, in place of cut others.
func (o *Object) Place(rank, cut int, element []byte) {
	if e := (layout.Entry{Name: element}); o.Admits(e) {
		o.Splice(rank, cut, o.Tx.Encode(e))
	}
}

// Occurrences returns the ranks of up to limit elements equal to the given one,
// among the first reach from one end, after skipping some such elements.
func (o *Object) Occurrences(element []byte, end layout.Direction, skip, limit, reach int) (ranks []int) {
	index := 0
	o.Walk(0, end, func(e layout.Entry) bool {
		if bytes.Equal(e.Name, element) {
			switch skip--; {
			case skip >= 0:
			case end == Left:
				ranks = append(ranks, index)
			default:
				ranks = append(ranks, o.Count-1-index)
			}
		}
		index++
		return len(ranks) < limit && index < reach
	})
	return ranks
}
