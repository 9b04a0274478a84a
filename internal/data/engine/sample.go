package engine

import (
	"github.com/homestead-db/homestead/internal/data/layout"
)

// pickWindow is how many members pick chooses among. Hashes are unevenly
// spaced, so the first member after a random point would be an unfair choice.
const pickWindow = 16

// Pick returns a random member.
func (o *Object) Pick() layout.Entry {
	switch {
	case o.Count == 0:
		return layout.Entry{}
	case o.Kind.Ordered() || !o.Spread():
		return o.At(o.Tx.DrawBelow(o.Count))
	}
	var window [pickWindow]layout.Entry
	filled := 0
	fill := func(_ uint32, bucket layout.Page) bool {
		return bucket.Each(layout.Ascending, func(e layout.Entry) bool {
			window[filled] = e
			filled++
			return filled < min(o.Count, pickWindow)
		})
	}
	if bucket, ok := o.sampleBucket(); ok {
		fill(0, bucket) // which nearly always has just one
	} else if o.Buckets(uint32(o.Tx.Draw()), fill); filled < min(o.Count, pickWindow) {
		o.Buckets(0, fill)
	}
	if filled == 0 {
		o.lacksMembers()
	}
	return window[o.Tx.DrawBelow(max(filled, 1))]
}

// sampleBucket spares a collection of many segments a load for nearly each pick. It is the one
// place where a reply depends on what is in memory, and not only on the data and the seed.
func (o *Object) sampleBucket() (layout.Page, bool) {
	if o.Count <= 4*FewMembers || o.hasGroups() || !o.Tx.Step() { // a page of deadlines would pass for a bucket
		return nil, false
	}
	return o.Tx.Store.Sample(o.bucketKey(0)[:layout.IDBytes], o.Count, o.Tx.Draw)
}

// WorthGathering reports whether reading every member is cheaper than n picks.
func (o *Object) WorthGathering(n int) bool { return n > 1 && n >= o.Count/pickWindow }

// Sample returns up to n different random members.
func (o *Object) Sample(n int) []layout.Entry {
	if !o.WorthGathering(n) {
		// Picks can keep repeating if deletions have left the hashes bunched.
		var g Gathering
		seen := map[string]bool{}
		for tries := 0; len(g.Entries) < n && tries < 2*n && o.Tx.Refusal == nil; tries++ {
			if e := o.Pick(); !seen[string(e.Name)] {
				seen[string(e.Name)] = true
				g.Add(o.Tx, e)
			}
		}
		if len(g.Entries) == n {
			return g.Entries
		}
	}
	all := o.Gather()
	if n >= len(all) {
		return all
	}
	for i := range n {
		j := i + o.Tx.DrawBelow(len(all)-i)
		all[i], all[j] = all[j], all[i]
	}
	return all[:n]
}
