package command

import (
	"bytes"
	"math"
)

// This file has the commands on a stream's entries.

// A trim is the MAXLEN or MINID of XADD and XTRIM.
type trim struct {
	byLength, byID, approximate bool
	length                      int
	minID                       streamID
	limit                       int // of entries removed, or zero
	// inSteps leaves what one write cannot remove for the next.
	inSteps bool
}

// An approximate trim removes entries only so many at a time, as that costs about what one does.
const (
	trimBatch        = 100
	defaultTrimLimit = 100 * trimBatch
)

// parse takes options off words, up to the first that other does not take either.
func (t *trim) parse(words [][]byte, other func(word []byte) bool) (rest [][]byte, err error) {
	for t.limit = -1; len(words) > 0 && err == nil; words = words[1:] {
		option, hasValue := words[0], len(words) > 1
		if byLength := is(option, "maxlen"); hasValue && (byLength || is(option, "minid")) {
			if t.byLength || t.byID {
				return nil, replyError("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
			}
			if words = words[1:]; len(words) > 1 && (string(words[0]) == "~" || string(words[0]) == "=") {
				t.approximate, words = words[0][0] == '~', words[1:]
			}
			if t.byLength, t.byID = byLength, !byLength; byLength {
				t.length, err = parseNatural(words[0], "MAXLEN")
			} else {
				t.minID, err = parseID(words[0], 0)
			}
		} else if hasValue && is(option, "limit") {
			words = words[1:]
			t.limit, err = parseNatural(words[0], "LIMIT")
		} else if !other(option) {
			break
		}
	}
	return words, err
}

func parseNatural(word []byte, option string) (int, error) {
	n, ok := parseInt(word)
	switch {
	case !ok:
		return 0, errNotInteger
	case n < 0:
		return 0, replyError("ERR The " + option + " argument must be >= 0.")
	}
	return int(n), nil
}

func (t *trim) check(required bool) error {
	switch given := t.byLength || t.byID; {
	case t.limit > 0 && !given:
		return replyError("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case required && !given:
		return replyError("ERR syntax error, XTRIM must be called with a trimming strategy")
	case t.limit >= 0 && !t.approximate:
		return replyError("ERR syntax error, LIMIT cannot be used without the special ~ option")
	case t.limit < 0 && t.approximate:
		t.limit = defaultTrimLimit
	}
	return nil
}

// trim returns the number of entries that it removed.
func (s *stream) trim(t trim) int {
	old := s.rowsOf(entryRows)
	switch {
	case t.byLength:
		old.to -= min(t.length, s.length)
	case t.byID:
		old.to = s.rankBefore(entryRows.at(t.minID))
	default:
		return 0
	}
	if old = old.first(t.limit); t.approximate && old.count() < s.length {
		old.to -= int(uint64(s.added-int64(s.length-old.count())) % trimBatch) // XSETID can make it overflow
	}
	if old.count() > 0 {
		if !s.cutByRewriting(old.from, old.count()) {
			if t.inSteps && old.count() > defaultTrimLimit {
				old = old.first(s.removable())
			}
			s.edit(old, nil)
		}
		s.length -= old.count()
		s.saveSummary()
	}
	return old.count()
}

func xadd(r *Runner, args [][]byte) error {
	t, create := trim{inSteps: true}, true
	words, err := t.parse(args[2:], func(word []byte) bool {
		option := is(word, "nomkstream")
		create = create && !option
		return option
	})
	var wanted newID
	if err == nil && len(words) > 0 {
		wanted, err = parseNewID(words[0])
	}
	if err == nil {
		err = t.check(false)
	}
	switch {
	case err != nil:
		return err
	case len(words) < 3 || len(words)%2 == 0:
		return errArity("xadd")
	case wanted == newID{}:
		return replyError("ERR The ID specified in XADD must be greater than 0-0")
	}
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	if !s.exists && !create {
		return r.null()
	}
	id, err := s.nextID(wanted)
	if err != nil {
		return err
	}
	e := entry{entryRows.at(id), encodeFields(words[1:])}
	if s.admits(e) {
		s.edit(rows{s.count, s.count}, r.encode(e))
		s.length, s.added, s.lastID = s.length+1, s.added+1, id
		s.saveSummary()
		s.trim(t)
	}
	r.addID(id)
	return nil
}

func encodeFields(words [][]byte) []byte {
	size := 0
	for _, word := range words {
		size += len(word) + 2
	}
	fields := make([]byte, 0, size)
	for _, word := range words {
		fields = appendField(fields, word)
	}
	return fields
}

// A newID is what XADD was given: *, millis-* or all of one.
type newID struct {
	streamID
	anyMillis, anySequence bool
}

func parseNewID(word []byte) (n newID, err error) {
	if n.anyMillis = string(word) == "*"; n.anyMillis {
		return n, nil
	}
	if word, n.anySequence = bytes.CutSuffix(word, []byte("-*")); n.anySequence && bytes.IndexByte(word, '-') >= 0 {
		return n, errStreamID
	}
	n.streamID, err = parseID(word, 0)
	return n, err
}

func (s *stream) nextID(n newID) (streamID, error) {
	id := n.streamID
	switch {
	case s.lastID == maxStreamID:
		return id, replyError("ERR The stream has exhausted the last possible ID, unable to add more items")
	case n.anyMillis:
		if id.millis = uint64(s.r.earliest()); !s.lastID.before(id) { // another home's clock may have been ahead
			id = s.lastID.next()
		}
	case n.anySequence && id.millis == s.lastID.millis:
		id.sequence = s.lastID.sequence + 1
	}
	if !s.lastID.before(id) {
		return id, replyError("ERR The ID specified in XADD is equal or smaller than the target stream top item")
	}
	return id, nil
}

func xtrim(r *Runner, args [][]byte) error {
	var t trim
	rest, err := t.parse(args[2:], func([]byte) bool { return false })
	if err == nil && len(rest) > 0 {
		err = errSyntax
	} else if err == nil {
		err = t.check(true)
	}
	if err != nil {
		return err
	}
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	return r.count(s.trim(t))
}

func xlen(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	return r.count(s.length)
}

func xdel(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	ids, err := parseIDs(args[2:])
	if err != nil && s.exists {
		return err
	}
	before := s.length
	for _, id := range ids {
		if r.step() && s.deleteRow(entryRows.at(id)) {
			if s.length--; s.maxDeleted.before(id) {
				s.maxDeleted = id
			}
			s.saveSummary()
		}
	}
	return r.count(before - s.length)
}

func xrange(dir direction) handler {
	return func(r *Runner, args [][]byte) error {
		start, stop := args[2], args[3]
		if dir == descending {
			start, stop = stop, start
		}
		from, to, err := parseIDRange(start, stop)
		if err != nil {
			return err
		}
		most := int64(math.MaxInt64)
		var ok bool
		for options := args[4:]; len(options) > 0; options = options[2:] {
			if len(options) < 2 || !is(options[0], "count") {
				return errSyntax
			} else if most, ok = parseInt(options[1]); !ok {
				return errNotInteger
			}
		}
		s, err := r.openStream(args[1])
		switch {
		case err != nil:
			return err
		case s.exists && most <= 0:
			return r.nullArray()
		case dir == ascending:
			s.addEntries(s.between(entryRows, from, to).first(int(most)))
		default:
			w := s.between(entryRows, from, to).last(int(most))
			r.array(w.count())
			s.visit(s.count-w.to, w.count(), descending, s.addEntry)
		}
		return nil
	}
}

func (s *stream) addEntries(w rows) {
	s.r.array(w.count())
	s.each(w, s.addEntry)
}

// addEntry replies with an entry's ID, and its fields and values.
func (s *stream) addEntry(e entry) {
	r := s.r
	if e.value, _ = s.redacted(e); s.fed && r.remembering {
		r.refuse(errFeedUnderOnce)
	}
	r.array(2)
	r.addID(idOf(e.name))
	r.array(2 * page(e.value).length())
	for field := range page(e.value).all {
		r.addBulk(field.name)
		r.addBulk(field.value)
	}
}

func xsetid(r *Runner, args [][]byte) error {
	id, err := parseID(args[2], 0)
	added, maxDeleted := int64(-1), streamID{}
	for options := args[3:]; len(options) > 0 && err == nil; options = options[min(2, len(options)):] {
		var ok bool
		switch {
		case len(options) >= 2 && is(options[0], "entriesadded"):
			if added, ok = parseInt(options[1]); !ok {
				err = errNotInteger
			} else if added < 0 {
				err = replyError("ERR entries_added must be positive")
			}
		case len(options) >= 2 && is(options[0], "maxdeletedid"):
			if maxDeleted, err = parseID(options[1], 0); err == nil && id.before(maxDeleted) {
				err = replyError("ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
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
	case !s.exists:
		return errNoSuchKey
	case id.before(s.maxDeleted):
		return replyError("ERR The ID specified in XSETID is smaller than current max_deleted_entry_id")
	case id.before(s.topID()):
		return replyError("ERR The ID specified in XSETID is smaller than the target stream top item")
	case added >= 0 && added < int64(s.length):
		return replyError("ERR The entries_added specified in XSETID is smaller than the target stream length")
	case added >= 0:
		s.added = added
	}
	if s.lastID = id; !maxDeleted.zero() {
		s.maxDeleted = maxDeleted
	}
	s.saveSummary()
	return r.ok()
}
