package command

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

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
	case !s.Exists:
		return errNoSuchKey
	case sub == "groups":
		s.describeGroups()
	case sub == "consumers":
		g := s.Group(args[3])
		if g == nil {
			return errNoGroup(args[2], args[3])
		}
		s.describeConsumers(g)
	case len(args) == 3:
		s.describe()
	case !engine.Is(args[3], "full") || len(args) != 4 && (len(args) != 6 || !engine.Is(args[4], "count")):
		return r.errSubcommandSyntax(args)
	default:
		most, ok := int64(-1), true
		if len(args) == 6 {
			most, ok = engine.ParseInt(args[5])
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
	r.field("length").addCount(s.Length)
	// Clients expect these two. They count what an approximate trim removes at once.
	batches := (s.Length + engine.TrimBatch - 1) / engine.TrimBatch
	r.field("radix-tree-keys").addCount(batches)
	r.field("radix-tree-nodes").addCount(batches + 1)
	r.field("last-generated-id").addID(s.LastID)
	r.field("max-deleted-entry-id").addID(s.MaxDeleted)
	r.field("entries-added").addCount(int(s.Added))
	r.field("recorded-first-entry-id").addID(s.FirstID())
}

func (s *stream) describe() {
	r, all := s.r, s.RowsOf(engine.EntryRows)
	s.describeSummary(3)
	r.field("groups").addCount(s.RowsOf(engine.GroupRows).Count())
	for i, end := range [...]engine.Rows{all.First(1), all.Last(1)} {
		if r.field([...]string{"first-entry", "last-entry"}[i]); s.Length == 0 {
			r.addShaped(resp.AppendNull)
		}
		s.Each(end, s.addEntry)
	}
}

func (s *stream) describeProgress(g *engine.Group) {
	r, read := s.r, g.EntriesRead
	add := func(n int64, known bool) {
		if known {
			r.addCount(int(n))
		} else {
			r.addShaped(resp.AppendNull)
		}
	}
	r.field("last-delivered-id").addID(g.LastDelivered)
	r.field("entries-read")
	add(read, read != engine.UnknownCount)
	if s.Added == 0 || read == engine.UnknownCount || s.hasGapFrom(g.LastDelivered) {
		read = s.entriesUpTo(g.LastDelivered, s.FirstID())
	}
	r.field("lag")
	add(s.Added-read, read != engine.UnknownCount)
}

func (s *stream) describeGroups() {
	r, groups := s.r, s.Groups()
	r.array(len(groups))
	for _, g := range groups {
		r.mapping(6)
		r.field("name").addBulk(g.Name)
		r.field("consumers").addCount(s.RowsOf(g.Consumers()).Count())
		r.field("pending").addCount(s.RowsOf(g.Pending()).Count())
		s.describeProgress(g)
	}
}

func (s *stream) describeConsumers(g *engine.Group) {
	r, consumers, now := s.r, s.Consumers(g), s.r.Earliest()
	r.array(len(consumers))
	for _, c := range consumers {
		inactive := c.Active
		if c.Active >= 0 {
			inactive = max(now-c.Active, 0)
		}
		r.mapping(4)
		r.field("name").addBulk(c.Name)
		r.field("pending").addCount(s.RowsOf(c.Owned()).Count())
		r.field("idle").addCount(int(max(now-c.Seen, 0)))
		r.field("inactive").addCount(int(inactive))
	}
}

// describeFully lists up to so many of each kind of entry, or all for zero.
func (s *stream) describeFully(most int) {
	r, groups := s.r, s.Groups()
	s.describeSummary(2)
	r.field("entries")
	s.addEntries(s.RowsOf(engine.EntryRows).First(most))
	r.field("groups").array(len(groups))
	for _, g := range groups {
		r.mapping(7)
		r.field("name").addBulk(g.Name)
		s.describeProgress(g)
		s.describePending(g, s.RowsOf(g.Pending()), most, true)
		consumers := s.Consumers(g)
		r.field("consumers").array(len(consumers))
		for _, c := range consumers {
			r.mapping(5)
			r.field("name").addBulk(c.Name)
			r.field("seen-time").addCount(int(c.Seen))
			r.field("active-time").addCount(int(c.Active))
			s.describePending(g, s.RowsOf(c.Owned()), most, false)
		}
	}
}

func (s *stream) describePending(g *engine.Group, w engine.Rows, most int, withOwners bool) {
	r := s.r
	r.field("pel-count").addCount(w.Count())
	w = w.First(most)
	r.field("pending").array(w.Count())
	s.Each(w, func(e layout.Entry) {
		d := engine.ParseDelivery(layout.IDOf(e.Name), e.Value)
		if withOwners {
			r.array(4)
			r.addID(d.ID)
			r.addBulk(d.Owner)
		} else {
			d, _ = s.Delivery(g, d.ID)
			r.array(3)
			r.addID(d.ID)
		}
		r.addCount(int(d.At))
		r.addCount(int(d.Count))
	})
}
