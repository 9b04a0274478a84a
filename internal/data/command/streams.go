package command

import (
	"bytes"
	"math"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/layout"
)

const errFeedUnderOnce engine.Error = "ERR a feed cannot be read under a ONCE id, as the stored reply would outlast an erasure; " +
	"read without one, and after an error read the pending entries"

// This file has the commands on a stream's entries.

// A stream is an open key of that kind, with the runner that replies about it.
type stream struct {
	feeds.Stream
	r *Runner
}

func (r *Runner) openStream(key []byte) (*stream, error) {
	o, err := r.OpenAs(key, layout.StreamKind)
	if err != nil {
		return nil, err
	}
	return &stream{feeds.Stream{Stream: o.AsStream()}, r}, nil
}

// parseTrim takes options off words, up to the first that other does not take either.
func parseTrim(t *engine.Trim, words [][]byte, other func(word []byte) bool) (rest [][]byte, err error) {
	for t.Limit = -1; len(words) > 0 && err == nil; words = words[1:] {
		option, hasValue := words[0], len(words) > 1
		if byLength := engine.Is(option, "maxlen"); hasValue && (byLength || engine.Is(option, "minid")) {
			if t.ByLength || t.ByID {
				return nil, engine.Error("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
			}
			if words = words[1:]; len(words) > 1 && (string(words[0]) == "~" || string(words[0]) == "=") {
				t.Approximate, words = words[0][0] == '~', words[1:]
			}
			if t.ByLength, t.ByID = byLength, !byLength; byLength {
				t.Length, err = parseNatural(words[0], "MAXLEN")
			} else {
				t.MinID, err = parseID(words[0], 0)
			}
		} else if hasValue && engine.Is(option, "limit") {
			words = words[1:]
			t.Limit, err = parseNatural(words[0], "LIMIT")
		} else if !other(option) {
			break
		}
	}
	return words, err
}

func parseNatural(word []byte, option string) (int, error) {
	n, ok := engine.ParseInt(word)
	switch {
	case !ok:
		return 0, errNotInteger
	case n < 0:
		return 0, engine.Error("ERR The " + option + " argument must be >= 0.")
	}
	return int(n), nil
}

func checkTrim(t *engine.Trim, required bool) error {
	switch given := t.ByLength || t.ByID; {
	case t.Limit > 0 && !given:
		return engine.Error("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case required && !given:
		return engine.Error("ERR syntax error, XTRIM must be called with a trimming strategy")
	case t.Limit >= 0 && !t.Approximate:
		return engine.Error("ERR syntax error, LIMIT cannot be used without the special ~ option")
	case t.Limit < 0 && t.Approximate:
		t.Limit = engine.DefaultTrimLimit
	}
	return nil
}

func xadd(r *Runner, args [][]byte) error {
	t, create := engine.Trim{InSteps: true}, true
	words, err := parseTrim(&t, args[2:], func(word []byte) bool {
		option := engine.Is(word, "nomkstream")
		create = create && !option
		return option
	})
	var wanted engine.NewID
	if err == nil && len(words) > 0 {
		wanted, err = parseNewID(words[0])
	}
	if err == nil {
		err = checkTrim(&t, false)
	}
	switch {
	case err != nil:
		return err
	case len(words) < 3 || len(words)%2 == 0:
		return errArity("xadd")
	case wanted == engine.NewID{}:
		return engine.Error("ERR The ID specified in XADD must be greater than 0-0")
	}
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	if !s.Exists && !create {
		return r.null()
	}
	id, err := s.NextID(wanted)
	if err != nil {
		return err
	}
	e := layout.Entry{Name: engine.EntryRows.At(id), Value: engine.EncodeFields(words[1:])}
	if s.Admits(e) {
		s.Edit(engine.Rows{From: s.Count, To: s.Count}, r.Encode(e))
		s.Length, s.Added, s.LastID = s.Length+1, s.Added+1, id
		s.SaveSummary()
		s.Trim(t)
	}
	r.addID(id)
	return nil
}

func parseNewID(word []byte) (n engine.NewID, err error) {
	if n.AnyMillis = string(word) == "*"; n.AnyMillis {
		return n, nil
	}
	if word, n.AnySequence = bytes.CutSuffix(word, []byte("-*")); n.AnySequence && bytes.IndexByte(word, '-') >= 0 {
		return n, errStreamID
	}
	n.StreamID, err = parseID(word, 0)
	return n, err
}

func xtrim(r *Runner, args [][]byte) error {
	var t engine.Trim
	rest, err := parseTrim(&t, args[2:], func([]byte) bool { return false })
	if err == nil && len(rest) > 0 {
		err = errSyntax
	} else if err == nil {
		err = checkTrim(&t, true)
	}
	if err != nil {
		return err
	}
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	return r.count(s.Trim(t))
}

func xlen(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	return r.count(s.Length)
}

func xdel(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	ids, err := parseIDs(args[2:])
	if err != nil && s.Exists {
		return err
	}
	before := s.Length
	for _, id := range ids {
		if r.Step() && s.DeleteRow(engine.EntryRows.At(id)) {
			if s.Length--; s.MaxDeleted.Before(id) {
				s.MaxDeleted = id
			}
			s.SaveSummary()
		}
	}
	return r.count(before - s.Length)
}

func xrange(dir layout.Direction) handler {
	return func(r *Runner, args [][]byte) error {
		start, stop := args[2], args[3]
		if dir == layout.Descending {
			start, stop = stop, start
		}
		from, to, err := parseIDRange(start, stop)
		if err != nil {
			return err
		}
		most := int64(math.MaxInt64)
		var ok bool
		for options := args[4:]; len(options) > 0; options = options[2:] {
			if len(options) < 2 || !engine.Is(options[0], "count") {
				return errSyntax
			} else if most, ok = engine.ParseInt(options[1]); !ok {
				return errNotInteger
			}
		}
		s, err := r.openStream(args[1])
		switch {
		case err != nil:
			return err
		case s.Exists && most <= 0:
			return r.nullArray()
		case dir == layout.Ascending:
			s.addEntries(s.Between(engine.EntryRows, from, to).First(int(most)))
		default:
			w := s.Between(engine.EntryRows, from, to).Last(int(most))
			r.array(w.Count())
			s.Visit(s.Count-w.To, w.Count(), layout.Descending, s.addEntry)
		}
		return nil
	}
}

func (s *stream) addEntries(w engine.Rows) {
	s.r.array(w.Count())
	s.Each(w, s.addEntry)
}

// addEntry replies with an entry's ID, and its fields and values.
func (s *stream) addEntry(e layout.Entry) {
	r := s.r
	if e.Value, _ = s.Redacted(e); s.Fed && r.remembering {
		r.Refuse(errFeedUnderOnce)
	}
	r.array(2)
	r.addID(layout.IDOf(e.Name))
	r.array(2 * layout.Page(e.Value).Length())
	for field := range layout.Page(e.Value).All {
		r.addBulk(field.Name)
		r.addBulk(field.Value)
	}
}

func xsetid(r *Runner, args [][]byte) error {
	id, err := parseID(args[2], 0)
	added, maxDeleted := int64(-1), layout.StreamID{}
	for options := args[3:]; len(options) > 0 && err == nil; options = options[min(2, len(options)):] {
		var ok bool
		switch {
		case len(options) >= 2 && engine.Is(options[0], "entriesadded"):
			if added, ok = engine.ParseInt(options[1]); !ok {
				err = errNotInteger
			} else if added < 0 {
				err = engine.Error("ERR entries_added must be positive")
			}
		case len(options) >= 2 && engine.Is(options[0], "maxdeletedid"):
			if maxDeleted, err = parseID(options[1], 0); err == nil && id.Before(maxDeleted) {
				err = engine.Error("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
			}
		default:
			err = errSyntax
		}
	}
	if err != nil {
		return err
	}
	s, err := r.openStream(args[1])
	switch {
	case err != nil:
		return err
	case !s.Exists:
		return errNoSuchKey
	case id.Before(s.MaxDeleted):
		return engine.Error("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
	case id.Before(s.TopID()):
		return engine.Error("ERR The ID specified in XSETID is smaller than the target stream top item")
	case added >= 0 && added < int64(s.Length):
		return engine.Error("ERR The entries_added specified in XSETID is smaller than the target stream length")
	case added >= 0:
		s.Added = added
	}
	if s.LastID = id; !maxDeleted.Zero() {
		s.MaxDeleted = maxDeleted
	}
	s.SaveSummary()
	return r.ok()
}
