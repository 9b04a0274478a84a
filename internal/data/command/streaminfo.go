package command

import "github.com/homestead-db/homestead/internal/base/resp"

var xinfoArities = map[string]int{"stream": -3, "groups": 3, "consumers": 4, "help": 2}

func xinfo(r *Runner, args [][]byte) error {
	sub, err := r.subcommand(args, xinfoArities)
	if err != nil {
		return err
	} else if sub == "help" {
		return r.help()
	}
	s, err := r.openStream(args[2])
	switch {
	case err != nil:
		return err
	case !s.exists:
		return errNoSuchKey
	case sub == "groups":
		s.describeGroups()
	case sub == "consumers":
		g := s.group(args[3])
		if g == nil {
			return errNoGroup(args[2], args[3])
		}
		s.describeConsumers(g)
	case len(args) == 3:
		s.describe()
	case !is(args[3], "full") || len(args) != 4 && (len(args) != 6 || !is(args[4], "count")):
		return r.errSubcommandSyntax(args)
	default:
		most, ok := int64(-1), true
		if len(args) == 6 {
			most, ok = parseInt(args[5])
		}
		if !ok {
			return errNotInteger
		} else if most < 0 {
			most = 10
		}
		s.describeFully(int(most))
	}
	return nil
}

// field starts one of a map, and returns the runner to add its value with.
func (r *Runner) field(name string) *Runner {
	r.out = resp.AppendBulkString(r.out, name)
	return r
}

func (s *stream) describeSummary(moreFields int) {
	r := s.r
	r.mapping(7 + moreFields)
	r.field("length").addCount(s.length)
	// Clients expect these two. They count what an approximate trim removes at once.
	batches := (s.length + trimBatch - 1) / trimBatch
	r.field("radix-tree-keys").addCount(batches)
	r.field("radix-tree-nodes").addCount(batches + 1)
	r.field("last-generated-id").addID(s.lastID)
	r.field("max-deleted-entry-id").addID(s.maxDeleted)
	r.field("entries-added").addCount(int(s.added))
	r.field("recorded-first-entry-id").addID(s.firstID())
}

func (s *stream) describe() {
	r, all := s.r, s.rowsOf(entryRows)
	s.describeSummary(3)
	r.field("groups").addCount(s.rowsOf(groupRows).count())
	for i, end := range [...]rows{all.first(1), all.last(1)} {
		if r.field([...]string{"first-entry", "last-entry"}[i]); s.length == 0 {
			r.addShaped(resp.AppendNull)
		}
		s.each(end, s.addEntry)
	}
}

func (s *stream) describeProgress(g *group) {
	r, read := s.r, g.entriesRead
	add := func(n int64, known bool) {
		if known {
			r.addCount(int(n))
		} else {
			r.addShaped(resp.AppendNull)
		}
	}
	r.field("last-delivered-id").addID(g.lastDelivered)
	r.field("entries-read")
	add(read, read != unknownCount)
	if s.added == 0 || read == unknownCount || s.hasGapFrom(g.lastDelivered) {
		read = s.entriesUpTo(g.lastDelivered, s.firstID())
	}
	r.field("lag")
	add(s.added-read, read != unknownCount)
}

func (s *stream) describeGroups() {
	r, groups := s.r, s.groups()
	r.array(len(groups))
	for _, g := range groups {
		r.mapping(6)
		r.field("name").addBulk(g.name)
		r.field("consumers").addCount(s.rowsOf(g.consumers()).count())
		r.field("pending").addCount(s.rowsOf(g.pending()).count())
		s.describeProgress(g)
	}
}

func (s *stream) describeConsumers(g *group) {
	r, consumers, now := s.r, s.consumers(g), s.r.earliest()
	r.array(len(consumers))
	for _, c := range consumers {
		inactive := c.active
		if c.active >= 0 {
			inactive = max(now-c.active, 0)
		}
		r.mapping(4)
		r.field("name").addBulk(c.name)
		r.field("pending").addCount(s.rowsOf(c.owned()).count())
		r.field("idle").addCount(int(max(now-c.seen, 0)))
		r.field("inactive").addCount(int(inactive))
	}
}

// describeFully lists up to so many of each kind of entry, or all for zero.
func (s *stream) describeFully(most int) {
	r, groups := s.r, s.groups()
	s.describeSummary(2)
	r.field("entries")
	s.addEntries(s.rowsOf(entryRows).first(most))
	r.field("groups").array(len(groups))
	for _, g := range groups {
		r.mapping(7)
		r.field("name").addBulk(g.name)
		s.describeProgress(g)
		s.describePending(g, s.rowsOf(g.pending()), most, true)
		consumers := s.consumers(g)
		r.field("consumers").array(len(consumers))
		for _, c := range consumers {
			r.mapping(5)
			r.field("name").addBulk(c.name)
			r.field("seen-time").addCount(int(c.seen))
			r.field("active-time").addCount(int(c.active))
			s.describePending(g, s.rowsOf(c.owned()), most, false)
		}
	}
}

func (s *stream) describePending(g *group, w rows, most int, withOwners bool) {
	r := s.r
	r.field("pel-count").addCount(w.count())
	w = w.first(most)
	r.field("pending").array(w.count())
	s.each(w, func(e entry) {
		d := parseDelivery(idOf(e.name), e.value)
		if withOwners {
			r.array(4)
			r.addID(d.id)
			r.addBulk(d.owner)
		} else {
			d, _ = s.delivery(g, d.id)
			r.array(3)
			r.addID(d.id)
		}
		r.addCount(int(d.at))
		r.addCount(int(d.count))
	})
}
