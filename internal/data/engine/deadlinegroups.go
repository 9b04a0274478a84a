package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
)

const (
	// groupFields is the most that a group has, on average. A hash with more is spread, and so can have pages.
	groupFields = packedMembers
	// countsEnd is where the groups begin in a summary.
	countsEnd = layout.SoonestBytes + 2*4
)

// deadlineGroups are a hash's deadlines, as pages of names and deadlines. A few are one group, which is the rest
// of the summary. More are divided among numbered pages by their names' hashes, so that a write copies only one.
// The summary then has their number and their names' bytes, in four bytes each, and each group's soonest, or zero.
// The groups double as they fill, and stay until the last deadline has gone.
type deadlineGroups struct {
	*Object
	fields, nameBytes int
	// soonest is nil if there is only the inline group.
	soonest []int64
	inline  layout.Page
}

func deadlineIn(e layout.Entry) int64 {
	deadline, _ := binary.Uvarint(e.Value)
	return int64(deadline)
}

// measure returns the soonest deadline of a page, or zero, and what it counts for.
func measure(p layout.Page) (soonest int64, fields, nameBytes int) {
	for e := range p.All {
		soonest, fields, nameBytes = sooner(soonest, deadlineIn(e)), fields+1, nameBytes+len(e.Name)
	}
	return soonest, fields, nameBytes
}

// sooner takes zero for none.
func sooner(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (o *Object) hasGroups() bool {
	return o.HasDeadlines() && binary.BigEndian.Uint64(o.Summary)&layout.GroupedFlag != 0
}

func (o *Object) deadlineGroups() deadlineGroups {
	g := deadlineGroups{Object: o}
	switch summary := o.Summary; {
	case !o.HasDeadlines():
	case !o.hasGroups():
		g.inline = summary[layout.SoonestBytes:]
		o.Tx.StepsLeft -= len(summary) / stepBytes
	case len(summary) < countsEnd+layout.SoonestBytes || !o.Spread():
		o.Tx.Refuse(ErrDamaged)
	default:
		g.fields, g.nameBytes = int(binary.BigEndian.Uint32(summary[countsEnd-8:])), int(binary.BigEndian.Uint32(summary[countsEnd-4:]))
		g.soonest = make([]int64, (len(summary)-countsEnd)/layout.SoonestBytes)
		for i := range g.soonest {
			g.soonest[i] = int64(binary.BigEndian.Uint64(summary[countsEnd+i*layout.SoonestBytes:]))
		}
	}
	return g
}

func (g *deadlineGroups) of(name []byte) int { return int(g.Hash(name) % uint32(len(g.soonest))) }

// split yields each group that some names belong in, with those.
func (g *deadlineGroups) split(names []string) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		if g.soonest == nil {
			yield(0, names)
			return
		}
		var groups []int
		byGroup := map[int][]string{}
		for _, name := range names {
			group := g.of([]byte(name))
			groups, byGroup[group] = append(groups, group), append(byGroup[group], name)
		}
		slices.Sort(groups)
		for _, group := range slices.Compact(groups) {
			if !yield(group, byGroup[group]) {
				return
			}
		}
	}
}

func (g *deadlineGroups) page(group int) layout.Page {
	if g.soonest == nil || g.soonest[group] == 0 {
		return g.inline
	}
	return g.Object.page(uint64(group))
}

// upTo yields the deadlines that are no later than some time.
func (g *deadlineGroups) upTo(latest int64, yield func(name []byte, deadline int64) bool) {
	each := func(e layout.Entry) bool { return deadlineIn(e) > latest || yield(e.Name, deadlineIn(e)) }
	g.inline.All(each)
	for group, soonest := range g.soonest {
		if soonest <= latest && !g.page(group).Each(layout.Ascending, each) {
			return
		}
	}
}

// setPage replaces a group's. save must follow.
func (g *deadlineGroups) setPage(group int, old, p layout.Page) {
	if g.soonest == nil {
		g.inline = p
		_, g.fields, g.nameBytes = measure(p)
	} else if !bytes.Equal(p, old) {
		_, oldFields, oldBytes := measure(old)
		soonest, fields, nameBytes := measure(p)
		g.soonest[group], g.fields, g.nameBytes = soonest, g.fields+fields-oldFields, g.nameBytes+nameBytes-oldBytes
		g.Object.setPage(uint64(group), p)
	}
}

// grow divides all deadlines among enough groups.
func (g *deadlineGroups) grow() {
	old := []layout.Page{g.inline}
	for group := range g.soonest {
		old = append(old, g.page(group))
	}
	pages := make([]layout.Page, 1<<bits.Len(uint((g.fields-1)/groupFields)))
	g.soonest, g.inline = make([]int64, len(pages)), nil
	for _, p := range old {
		for e := range p.All {
			group := g.of(e.Name)
			pages[group], g.soonest[group] = pages[group].Append(e), sooner(g.soonest[group], deadlineIn(e))
		}
	}
	for group, p := range pages {
		g.Object.setPage(uint64(group), p)
	}
}

// save writes the summary.
func (g *deadlineGroups) save() {
	if g.fields > groupFields*max(len(g.soonest), 1) && g.Spread() {
		g.grow()
	}
	switch soonest, _, _ := measure(g.inline); {
	case g.fields <= 0:
		g.Summary = nil
	case g.soonest == nil:
		g.Summary = append(binary.BigEndian.AppendUint64(make([]byte, 0, layout.SoonestBytes+len(g.inline)), uint64(soonest)), g.inline...)
	default:
		summary := make([]byte, layout.SoonestBytes, countsEnd+len(g.soonest)*layout.SoonestBytes)
		summary = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(summary, uint32(g.fields)), uint32(g.nameBytes))
		for _, at := range g.soonest {
			summary, soonest = binary.BigEndian.AppendUint64(summary, uint64(at)), sooner(soonest, at)
		}
		binary.BigEndian.PutUint64(summary, uint64(soonest)|layout.GroupedFlag)
		g.Summary = summary
	}
}
