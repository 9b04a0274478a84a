package command

import (
	"encoding/binary"
	"slices"
)

// This file keeps members in order, for lists, sorted sets and streams.
//
// They form a B+ tree whose root is the record's payload, so a small collection
// is simply a tree of one leaf. An inner page's entries are links, which count
// the members below them: that makes finding a rank logarithmic. Every change
// rewrites a path to the root, and is logged by every replica, so pages are
// small. A page is freed when it is empty, and never merged.
const (
	leafBytes = 512
	fanout    = 16
)

// A link points from an inner page to a child. In a sorted set, it also holds
// the child's first member, and in a stream that one's name.
type link struct {
	number uint64
	count  int
	first  entry
}

func (e entry) link() link {
	number, rest := cutUvarint(e.value)
	count, rest := cutUvarint(rest)
	return link{number, int(count), entry{e.name, rest}}
}

func (p page) appendLink(l link) page {
	value := make([]byte, 0, 3*binary.MaxVarintLen64)
	value = binary.AppendUvarint(binary.AppendUvarint(value, l.number), uint64(l.count))
	return p.append(entry{l.first.name, append(value, l.first.value...)})
}

// walk yields members in one direction, after skipping some.
func (o *object) walk(skip int, dir direction, yield func(entry) bool) {
	first, last := o.head, o.tail
	if dir == descending {
		first, last = last, first
	}
	if o.walkPage(first, 0, skip, dir, yield) && o.walkPage(o.payload, o.height, max(skip-first.length(), 0), dir, yield) {
		o.walkPage(last, 0, max(skip+last.length()-o.count, 0), dir, yield)
	}
}

func (o *object) walkPage(p page, height, skip int, dir direction, yield func(entry) bool) bool {
	if height == 0 && skip == 0 {
		return p.each(dir, yield)
	}
	return p.each(dir, func(e entry) bool {
		if height == 0 {
			skip--
			return skip >= 0 || yield(e)
		}
		l := e.link()
		if skip >= l.count {
			skip -= l.count
			return true
		}
		within := skip
		skip = 0
		return o.walkPage(o.page(l.number), height-1, within, dir, yield)
	})
}

// visit calls f for n members in one direction, after skipping some.
func (o *object) visit(skip, n int, dir direction, f func(entry)) {
	if n > 0 {
		o.walk(skip, dir, func(e entry) bool {
			f(e)
			n--
			return n > 0
		})
	}
}

// at returns the member with the given rank.
func (o *object) at(rank int) (found entry) {
	o.visit(rank, 1, ascending, func(e entry) { found = e })
	return found
}

// search counts the members in the tree that satisfy before, all of which
// must precede those that do not.
func (o *object) search(before func(entry) bool) (rank int) {
	p := page(o.payload)
	for range o.height {
		var child link
		for len(p) > 0 {
			var e entry
			e, p = p.next()
			l := e.link()
			if !before(l.first) {
				break
			}
			rank += child.count
			child = l
		}
		if child.count == 0 {
			return rank
		}
		p = o.page(child.number)
	}
	return rank + p.search(before)
}

// search is object.search within one leaf.
func (p page) search(before func(entry) bool) (rank int) {
	for e := range p.all {
		if !before(e) {
			break
		}
		rank++
	}
	return rank
}

// splice removes cut members, starting at rank, and puts others in their place.
// It leaves a sorted set's buckets to the caller.
func (o *object) splice(rank, cut int, add page) {
	const membersPerStep = 8
	added := add.length()
	if o.r.stepsLeft -= added / membersPerStep; cut+added == 0 || !o.r.step() {
		return
	}
	if o.changed = true; o.kind.hasEnds() && o.logsEdits() {
		o.noteSplice(rank, cut, add)
	}
	if o.kind.hasEnds() && o.spread() {
		o.spliceList(rank, cut, add)
		return
	}
	o.count += added - cut
	o.spliceTree(rank, cut, add)
}

// spliceTree edits the tree, and makes it as tall as it needs to be.
func (o *object) spliceTree(rank, cut int, add page) {
	o.r.stepsLeft -= min(o.height, 1) // for the path
	o.own()
	root := o.splicePage(o.payload, o.height, rank, cut, add)
	for o.overfull(root, o.height) {
		if o.payload = root; !o.spread() {
			o.spreadOut()
		}
		root = o.appendLinks(nil, 0, root, o.height)
		o.height++
	}
	for o.height > 0 && root.offset(1) == len(root) {
		if len(root) > 0 {
			only, _ := root.next()
			number := only.link().number
			if o.overfull(o.page(number), o.height-1) {
				break
			}
			root = o.editablePage(number)
			o.setPage(number, nil)
		}
		o.height--
	}
	o.payload = root
}

// splicePage edits p in place. The result may be empty or overfull.
func (o *object) splicePage(p page, height, rank, cut int, add page) page {
	if height == 0 {
		return p.splice(rank, cut, add)
	}
	links := make(page, 0, 128)
	from, rest := 0, p
	for len(rest) > 0 && cut+len(add) > 0 {
		var e entry
		e, rest = rest.next()
		l := e.link()
		if rank >= l.count && len(rest) > 0 {
			rank, from = rank-l.count, len(p)-len(rest)
			continue
		}
		n := min(cut, l.count-rank)
		switch {
		case n == l.count && len(add) == 0:
			o.dropPages(l.number, height-1)
		case n == 0 && height == 1 && o.fed && rank%l.count == 0 && len(add) > leafBytes,
			n == 0 && height == 1 && l.count == 1 && o.overfull(o.page(l.number), 0):
			// A huge member keeps its leaf, and so does a feed's batch, so that it is not logged again.
			if rank == 0 {
				links = o.appendLinks(links, 0, slices.Clone(add), 0).append(e)
			} else {
				links = o.appendLinks(links.append(e), 0, slices.Clone(add), 0)
			}
		default:
			child := o.splicePage(o.editablePage(l.number), height-1, rank, n, add)
			links = o.appendLinks(links, l.number, child, height-1)
		}
		rank, cut, add = 0, cut-n, nil
	}
	return slices.Replace(p, from, len(p)-len(rest), links...)
}

func (o *object) overfull(p page, height int) bool {
	if height == 0 && o.fed {
		return len(p) > feedLeafBytes || len(p) > leafBytes && p.firstSection() < len(p)
	} else if height == 0 {
		return len(p) > leafBytes
	}
	return p.offset(fanout) < len(p)
}

// appendLinks stores p, in halves if it is overfull, and appends the links to
// it. A number of zero asks for a new one.
func (o *object) appendLinks(links page, number uint64, p page, height int) page {
	if o.overfull(p, height) && p.offset(1) < len(p) {
		half := p.offset(p.length() / 2)
		if o.fed && height == 0 && p.firstSection() < len(p) {
			half = p.firstSection()
		}
		links = o.appendLinks(links, number, p[:half:half], height)
		return o.appendLinks(links, 0, p[half:], height)
	}
	l := link{count: membersBelow(p, height)}
	if o.kind != listKind {
		if l.first, _ = p.next(); height > 0 {
			l.first = l.first.link().first
		} else if o.kind == streamKind {
			l.first.value = nil
		}
	}
	if l.number = number; number == 0 {
		o.lastPage++
		l.number = o.lastPage
	}
	o.setPage(l.number, p)
	return links.appendLink(l)
}

func membersBelow(p page, height int) (n int) {
	if height == 0 {
		return p.length()
	}
	for len(p) > 0 {
		var e entry
		e, p = p.next()
		n += e.link().count
	}
	return n
}

// dropPages frees a subtree, without reading its leaves.
func (o *object) dropPages(number uint64, height int) {
	if height > 0 {
		for e := range o.page(number).all {
			o.dropPages(e.link().number, height-1)
		}
	}
	o.setPage(number, nil)
}

// cut removes n members of a list or sorted set, starting at rank.
func (o *object) cut(rank, n int) {
	if n > 0 && n == o.count {
		o.remove()
		return
	} else if o.cutByRewriting(rank, n) {
		return
	}
	if o.kind == zsetKind && o.spread() {
		o.visit(rank, n, ascending, func(e entry) { o.editBucket(e.name) })
	}
	o.splice(rank, n, nil)
}

// take calls f for up to n members from one end, and removes them.
func (o *object) take(n int, dir direction, f func(entry)) {
	n = min(n, o.count)
	o.visit(0, n, dir, f)
	if dir == ascending {
		o.cut(0, n)
	} else {
		o.cut(o.count-n, n)
	}
}

// span turns inclusive indexes, which count from the end if negative, into a
// first rank and a number of members.
func span(start, stop int64, count int) (rank, n int) {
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
