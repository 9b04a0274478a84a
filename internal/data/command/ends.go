package command

import "slices"

// A spread list keeps up to a leaf of elements at each end in its record,
// outside the tree. Pushes and pops then write one entry instead of a path, and
// touch the tree only once per leaf.

// spliceList is splice for a spread list, which is head, tree and tail in a row.
func (o *object) spliceList(rank, cut int, add page) {
	if popping := cut == 1 && len(add) == 0; popping && rank == 0 && len(o.head) == 0 {
		o.head = o.detachLeaf(ascending)
	} else if popping && rank == o.count-1 && len(o.tail) == 0 {
		o.tail = o.detachLeaf(descending)
	}
	treeStart, treeEnd := o.head.length(), o.count-o.tail.length()
	var toHead, toTree, toTail page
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
		o.head = slices.Clone(o.head).splice(from, n, toHead)
	}
	if from, n := within(treeStart, treeEnd); n+len(toTree) > 0 {
		o.spliceTree(from, n, toTree)
	}
	if from, n := within(treeEnd, o.count); n+len(toTail) > 0 {
		o.tail = slices.Clone(o.tail).splice(from, n, toTail)
	}
	o.count += add.length() - cut

	if len(o.head) > leafBytes {
		o.spliceTree(0, 0, o.head)
		o.head = nil
	}
	if len(o.tail) > leafBytes {
		o.spliceTree(o.treeCount(), 0, o.tail)
		o.tail = nil
	}
}

func (o *object) treeCount() int { return o.count - o.head.length() - o.tail.length() }

// detachLeaf takes the first leaf in the given direction out of the tree.
func (o *object) detachLeaf(dir direction) page {
	p := page(o.payload)
	for range o.height {
		var first entry
		p.each(dir, func(e entry) bool {
			first = e
			return false
		})
		p = o.page(first.link().number)
	}
	leaf, rank := slices.Clone(p), 0
	if dir == descending {
		rank = o.treeCount() - leaf.length()
	}
	o.spliceTree(rank, leaf.length(), nil)
	return leaf
}
