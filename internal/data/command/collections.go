package command

import "math"

// This file has the commands that are alike for several kinds of collection.

func length(k kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.openAs(args[1], k)
		if err != nil {
			return err
		}
		return r.count(o.count)
	}
}

func isMember(k kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.openAs(args[1], k)
		if err != nil {
			return err
		}
		_, ok := o.lookup(args[2])
		return r.boolean(ok)
	}
}

func removeMembers(k kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.openAs(args[1], k)
		if err != nil {
			return err
		}
		before := o.count
		o.expectMembers(args[2:], 1)
		for _, name := range args[2:] {
			o.delete(name)
		}
		return r.count(before - o.count)
	}
}

// randomMembers is HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
func randomMembers(k kind) handler {
	return func(r *Runner, args [][]byte) error {
		n, withValues, err := parseRandomOptions(k, args[2:])
		if err != nil {
			return err
		}
		o, err := r.openAs(args[1], k)
		switch {
		case err != nil:
			return err
		case len(args) == 2:
			return r.optional(o.pick().name, o.exists)
		case !o.exists:
			return r.emptyArray()
		case n < 0:
			o.replyDraws(-n, withValues)
			return nil
		}
		sample := o.sample(n)
		r.members(len(sample), withValues)
		for _, e := range sample {
			r.addMember(k, e, withValues)
		}
		return nil
	}
}

func parseRandomOptions(k kind, args [][]byte) (n int, withValues bool, err error) {
	if len(args) == 0 {
		return 1, false, nil
	}
	if k == setKind && len(args) > 1 {
		return 0, false, errSyntax
	}
	n, err = parseSigned(args[0])
	switch {
	case err != nil || len(args) == 1:
		return n, false, err
	case len(args) > 2 || !is(args[1], withValuesOption[k]):
		return 0, false, errSyntax
	case max(n, -n) > math.MaxInt64/2:
		return 0, false, errOutOfRange
	}
	return n, true, nil
}

// withValuesOption is the word that asks for members' values too.
var withValuesOption = [...]string{hashKind: "withvalues", zsetKind: "withscores"}

// pickWindow is how many members pick chooses among. Hashes are unevenly
// spaced, so the first member after a random point would be an unfair choice.
const pickWindow = 16

// pick returns a random member.
func (o *object) pick() entry {
	switch {
	case o.count == 0:
		return entry{}
	case o.kind.ordered() || !o.spread():
		return o.at(o.r.drawBelow(o.count))
	}
	var window [pickWindow]entry
	filled := 0
	fill := func(_ uint32, bucket page) bool {
		return bucket.each(ascending, func(e entry) bool {
			window[filled] = e
			filled++
			return filled < min(o.count, pickWindow)
		})
	}
	if bucket, ok := o.sampleBucket(); ok {
		fill(0, bucket) // which nearly always has just one
	} else if o.buckets(uint32(o.r.draw()), fill); filled < min(o.count, pickWindow) {
		o.buckets(0, fill)
	}
	if filled == 0 {
		o.lacksMembers()
	}
	return window[o.r.drawBelow(max(filled, 1))]
}

// sampleBucket spares a collection of many segments a load for nearly each pick. It is the one
// place where a reply depends on what is in memory, and not only on the data and the seed.
func (o *object) sampleBucket() (page, bool) {
	if o.count <= 4*fewMembers || !o.r.step() {
		return nil, false
	}
	return o.r.tx.Sample(o.bucketKey(0)[:idBytes], o.count, o.r.draw)
}

// worthGathering reports whether reading every member is cheaper than n picks.
func (o *object) worthGathering(n int) bool { return n > 1 && n >= o.count/pickWindow }

// sample returns up to n different random members.
func (o *object) sample(n int) []entry {
	if !o.worthGathering(n) {
		// Picks can keep repeating if deletions have left the hashes bunched.
		var g gathering
		seen := map[string]bool{}
		for tries := 0; len(g.entries) < n && tries < 2*n && o.r.refusal == nil; tries++ {
			if e := o.pick(); !seen[string(e.name)] {
				seen[string(e.name)] = true
				g.add(o.r, e)
			}
		}
		if len(g.entries) == n {
			return g.entries
		}
	}
	all := o.gather()
	if n >= len(all) {
		return all
	}
	for i := range n {
		j := i + o.r.drawBelow(len(all)-i)
		all[i], all[j] = all[j], all[i]
	}
	return all[:n]
}

// replyDraws replies with n random members, which may repeat.
func (o *object) replyDraws(n int, withValues bool) {
	r, pick := o.r, o.pick
	if o.worthGathering(n) {
		all := o.gather()
		pick = func() entry { return all[r.drawBelow(len(all))] }
		if len(all) == 0 {
			r.refuse(errDamaged)
		}
	}
	r.members(n, withValues)
	for i := 0; i < n && r.step(); i++ {
		r.addMember(o.kind, pick(), withValues)
	}
}

// popFirst is LMPOP and ZMPOP. It takes members from the first key that has
// any. ends names the low and the high end, and add replies with one member.
func (r *Runner) popFirst(args [][]byte, k kind, ends [2]string, add func(entry)) error {
	keyCount, err := parseAtLeast(args[1], 1, errKeyCount)
	if err != nil {
		return err
	}
	if keyCount >= len(args)-2 {
		return errSyntax
	}
	keys, options := args[2:2+keyCount], args[2+keyCount:]
	end, err := parseEnd(options[0], ends)
	if err != nil {
		return err
	}
	n := 1
	if options = options[1:]; len(options) >= 2 && is(options[0], "count") {
		if n, err = parseAtLeast(options[1], 1, replyError("ERR count should be greater than 0")); err != nil {
			return err
		}
		options = options[2:]
	}
	if len(options) > 0 {
		return errSyntax
	}
	for _, key := range keys {
		o, err := r.openAs(key, k)
		if err != nil {
			return err
		}
		if o.exists {
			r.array(2)
			r.addBulk(key)
			r.array(min(n, o.count))
			o.take(n, end, add)
			return nil
		}
		r.closeObjects()
	}
	return r.nullArray()
}

// parseEnd returns the direction that leads away from the end that word names.
func parseEnd(word []byte, ends [2]string) (direction, error) {
	switch {
	case is(word, ends[0]):
		return ascending, nil
	case is(word, ends[1]):
		return descending, nil
	}
	return ascending, errSyntax
}
