package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file has the commands on ranges of a sorted set. Whatever a range is
// stated in, it is first turned into ranks.

// measure is what a range is stated in.
type measure uint8

const (
	byRank measure = iota
	byScore
	byName
)

// A bound is one end of a range.
type bound struct {
	index int64
	score float64
	name  []byte
	// extreme is -1 for the name "-", which precedes all, and 1 for "+".
	extreme   int
	exclusive bool
}

func (b *bound) parse(by measure, word []byte) (ok bool) {
	if by == byRank {
		b.index, ok = engine.ParseInt(word)
		return ok
	}
	word, b.exclusive = bytes.CutPrefix(word, []byte("("))
	switch {
	case by == byScore && len(word) == 0:
		return true
	case by == byScore:
		b.score, ok = parseBound(word)
		return ok
	case b.exclusive:
		b.name = word
	case string(word) == "-":
		b.extreme = -1
	case string(word) == "+":
		b.extreme = 1
	default:
		b.name, ok = bytes.CutPrefix(word, []byte("["))
		return ok
	}
	return true
}

// rank counts the members below the bound, and with orEqual those at it too.
func (b *bound) rank(o *engine.Object, by measure, orEqual bool) int {
	return o.Search(func(e layout.Entry) bool {
		order := -b.extreme
		if by == byScore {
			order = cmp.Compare(e.Score(), b.score)
		} else if b.extreme == 0 {
			order = bytes.Compare(e.Name, b.name)
		}
		return order < 0 || order == 0 && orEqual
	})
}

// A selection is a range of a sorted set, and how to present it.
type selection struct {
	by         measure
	dir        layout.Direction
	withScores bool
	// offset and limit narrow the range. A negative limit does not.
	offset, limit int64
}

var boundErrors = [...]engine.Error{
	byRank:  errNotInteger,
	byScore: "ERR min or max is not a float",
	byName:  "ERR min or max not valid string range item",
}

// open opens the sorted set in args[0], and finds the range that follows it:
// n members, after skipping some in the selection's direction.
func (s selection) open(r *Runner, args [][]byte) (o *engine.Object, skip, n int, err error) {
	var low, high bound
	if !low.parse(s.by, args[1]) || !high.parse(s.by, args[2]) {
		return nil, 0, 0, boundErrors[s.by]
	}
	if o, err = r.OpenAs(args[0], layout.ZsetKind); err != nil {
		return nil, 0, 0, err
	}
	if s.by == byRank {
		skip, n = engine.Span(low.index, high.index, o.Count)
		return o, skip, n, nil
	}
	if s.dir == layout.Descending {
		low, high = high, low
	}
	from, to := low.rank(o, s.by, low.exclusive), high.rank(o, s.by, !high.exclusive)
	if s.offset < 0 || s.offset >= int64(to-from) {
		return o, 0, 0, nil
	}
	if skip = from; s.dir == layout.Descending {
		skip = o.Count - to
	}
	if n = to - from - int(s.offset); s.limit >= 0 {
		n = min(n, int(s.limit))
	}
	return o, skip + int(s.offset), n, nil
}

// parse reads options. Only ZRANGE and ZRANGESTORE, which are general, may
// choose the measure and direction.
func (s *selection) parse(options [][]byte, general, stores bool) (err error) {
	s.limit = -1
	for i := 0; i < len(options); i++ {
		switch word := options[i]; {
		case !stores && engine.Is(word, "withscores"):
			s.withScores = true
		case engine.Is(word, "limit") && i+2 < len(options):
			if s.offset, s.limit, err = parseInts(options[i+1], options[i+2]); err != nil {
				return err
			}
			i += 2
		case general && s.dir == layout.Ascending && engine.Is(word, "rev"):
			s.dir = layout.Descending
		case general && s.by == byRank && engine.Is(word, "byscore"):
			s.by = byScore
		case general && s.by == byRank && engine.Is(word, "bylex"):
			s.by = byName
		default:
			return errSyntax
		}
	}
	switch {
	case s.limit != -1 && s.by == byRank:
		return engine.Error("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case s.withScores && s.by == byName:
		return engine.Error("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return nil
}

func (s selection) reply(r *Runner, args [][]byte, general bool) error {
	if err := s.parse(args[4:], general, false); err != nil {
		return err
	}
	o, skip, n, err := s.open(r, args[1:])
	if err != nil {
		return err
	}
	r.members(n, s.withScores)
	o.Visit(skip, n, s.dir, func(e layout.Entry) { r.addMember(layout.ZsetKind, e, s.withScores) })
	return nil
}

func zrange(r *Runner, args [][]byte) error { return selection{}.reply(r, args, true) }

func zrangeBy(by measure, dir layout.Direction) handler {
	return func(r *Runner, args [][]byte) error { return selection{by: by, dir: dir}.reply(r, args, false) }
}

func zrangestore(r *Runner, args [][]byte) error {
	var s selection
	if err := s.parse(args[5:], true, true); err != nil {
		return err
	}
	o, skip, n, err := s.open(r, args[2:])
	if err != nil {
		return err
	}
	var g engine.Gathering
	o.Walk(skip, s.dir, func(e layout.Entry) bool { return len(g.Entries) < n && g.Add(&r.Tx, e) })
	if s.dir == layout.Descending {
		slices.Reverse(g.Entries)
	}
	return r.replace(args[1], layout.ZsetKind, g.Entries)
}

func zcount(by measure) handler {
	return func(r *Runner, args [][]byte) error {
		_, _, n, err := selection{by: by, limit: -1}.open(r, args[1:])
		if err != nil {
			return err
		}
		return r.count(n)
	}
}

func zremrange(by measure) handler {
	return func(r *Runner, args [][]byte) error {
		o, rank, n, err := selection{by: by, limit: -1}.open(r, args[1:])
		if err != nil {
			return err
		}
		o.Cut(rank, n)
		return r.count(n)
	}
}
