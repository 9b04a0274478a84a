package command

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// A streamRead is the arguments of XREAD or XREADGROUP.
type streamRead struct {
	group, consumer []byte
	grouped, noAck  bool
	count           int
	blocks          bool
	timeout         time.Duration
	keys, ids       [][]byte
}

func parseStreamRead(args [][]byte) (q streamRead, err error) {
	name, hasGroup := "xread", false
	if q.grouped = is(args[0], "xreadgroup"); q.grouped {
		name = "xreadgroup"
	}
	for words := args[1:]; len(words) > 0 && q.keys == nil && err == nil; words = words[1:] {
		switch option, more := words[0], len(words)-1; {
		case is(option, "block") && more > 0:
			words, q.blocks = words[1:], true
			q.timeout, err = parseMillisTimeout(words[0])
		case is(option, "count") && more > 0:
			words = words[1:]
			n, ok := parseInt(words[0])
			if q.count = int(max(n, 0)); !ok {
				err = errNotInteger
			}
		case is(option, "streams") && more%2 == 1:
			symbol := map[bool]string{false: "$", true: ">"}[q.grouped]
			err = replyError("ERR Unbalanced '" + name + "' list of streams: for each stream key an ID or '" + symbol + "' must be specified.")
		case is(option, "streams") && more > 0:
			q.keys, q.ids = words[1:1+more/2], words[1+more/2:]
		case is(option, "group") && more >= 2 && q.grouped:
			q.group, q.consumer, words, hasGroup = words[1], words[2], words[2:], true
		case is(option, "group") && more >= 2:
			err = replyError("ERR The GROUP option is only supported by XREADGROUP. You called XREAD instead.")
		case is(option, "noack") && q.grouped:
			q.noAck = true
		case is(option, "noack"):
			err = replyError("ERR The NOACK option is only supported by XREADGROUP. You called XREAD instead.")
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
	case q.keys == nil:
		err = errSyntax
	case q.grouped && !hasGroup:
		err = replyError("ERR Missing GROUP option for XREADGROUP")
	}
	return q, err
}

// streamKeys finds those of XREAD and XREADGROUP.
func streamKeys(args [][]byte) [][]byte {
	if q, err := parseStreamRead(args); err == nil {
		return q.keys
	}
	return args[1:2]
}

// A position is where a read begins in one stream.
type position struct {
	*stream
	group *group
	// history asks for a consumer's pending entries, and not for new ones.
	history bool
	after   streamID
	// untold says that the read must stop at a feed's gap, for the next to give the error.
	untold bool
}

// open finds the position for the i'th key.
func (q *streamRead) open(r *Runner, i int) (p position, err error) {
	if p.stream, err = r.openStream(q.keys[i]); err != nil {
		return p, err
	}
	if q.grouped {
		if p.group = p.stream.group(q.group); p.group == nil {
			return p, errNoKeyOrGroup(q.keys[i], q.group) + " in XREADGROUP with GROUP option"
		}
	}
	switch id := string(q.ids[i]); {
	case q.grouped && (id == "$" || id == "+"):
		err = replyError("ERR The " + id + " ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer " +
			"by specifying a proper ID, or use the > ID to get new messages. The " + id + " ID would just return an empty result set.")
	case id == ">" && !q.grouped:
		err = replyError("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	case id == ">":
		g := p.group
		p.after, p.untold = g.lastDelivered, g.lastDelivered.before(p.lost) && g.told == 0
		if !p.fed || g.spared != p.lost || p.untold && p.unread().count() == 0 {
			err = p.errGap(p.after, "XGROUP SETID to 0 goes on from the oldest that is left")
		}
	case id == "$":
		p.after = p.lastID
	case id == "+" && p.length > 0 && p.fed: // where an erasure takes an ID too
		p.after = p.topID().previous()
	case id == "+" && p.length > 0:
		p.after = p.lastID.previous()
	case id != "+":
		p.after, err = parseID(q.ids[i], 0)
		if p.history = q.grouped; !p.history && err == nil && !p.after.zero() {
			err = p.errGap(p.after, "XRANGE has any that are left, and a read after that ID goes on")
		} else if !p.history {
			p.after = p.start()
			p.untold = p.after.before(p.lost)
		}
	}
	return p, err
}

func (p *position) unread() rows {
	if p.untold {
		return p.between(entryRows, p.after.next(), p.lost)
	}
	return p.stream.after(entryRows, p.after)
}

// xread is XREAD and XREADGROUP. Like any command that can block, it leaves the waiting to the server.
func xread(r *Runner, args [][]byte) error {
	q, err := parseStreamRead(args)
	if err != nil {
		return err
	}
	served, header := 0, r.leaveGap()
	for i, key := range q.keys {
		p, err := q.open(r, i)
		if err != nil {
			return err
		}
		unread := p.unread().first(q.count)
		if p.fed {
			unread, r.report.Consumed = p.withinReply(unread), q.grouped
		}
		if p.history || unread.count() > 0 {
			served++
			r.addKey(key)
		}
		if q.grouped {
			p.serve(&q, unread)
		} else if unread.count() > 0 {
			p.addEntries(unread)
		}
		r.closeObjects()
	}
	r.fillGap(header, func(out []byte, resp3 bool) []byte {
		switch {
		case served == 0:
			return resp.AppendNullArray(out, resp3)
		case resp3:
			return resp.AppendMap(out, served, true)
		}
		return resp.AppendArray(out, served)
	})
	return nil
}

// A gap is a place in the reply and in its twin, for a header that depends on what follows.
type gap struct{ out, twin int }

func (r *Runner) leaveGap() gap {
	r.addShaped(func(out []byte, _ bool) []byte { return out })
	return gap{len(r.out), len(r.twin.out)}
}

func (r *Runner) fillGap(g gap, add func(out []byte, resp3 bool) []byte) {
	header, t := add(nil, r.resp3), &r.twin
	r.out, t.copied = slices.Insert(r.out, g.out, header...), t.copied+len(header)
	if t.wanted {
		t.out = slices.Insert(t.out, g.twin, add(nil, !r.resp3)...)
	}
}

// addKey starts a field of a map in RESP3, and a pair in RESP2.
func (r *Runner) addKey(key []byte) {
	r.addShaped(func(out []byte, resp3 bool) []byte {
		if resp3 {
			return out
		}
		return resp.AppendArray(out, 2)
	})
	r.addBulk(key)
}

// serve notes that a consumer has been seen, and gives it its entries if it has any.
func (p *position) serve(q *streamRead, unread rows) {
	c := p.attend(p.group, q.consumer)
	switch {
	case p.history:
		p.redeliver(c, p.stream.after(c.owned(), p.after).first(q.count))
	case p.fed && unread.count() > redeliveredEntries && p.stream.after(p.group.pending(), p.after).count() > 0:
		p.deliver(c, unread.first(redeliveredEntries), q.noAck)
	case unread.count() > 0:
		p.deliver(c, unread, q.noAck)
	}
	p.store(c.row())
}

// attend returns a consumer, new if need be, that has just been seen. The caller stores it.
func (s *stream) attend(g *group, name []byte) *consumer {
	c := s.consumer(g, name)
	if c == nil {
		c = &consumer{group: g, name: name, number: s.number(name), active: -1}
	}
	c.seen = s.r.earliest()
	return c
}

// deliver replies with new entries, and makes them pending.
func (s *stream) deliver(c *consumer, w rows, noAck bool) {
	g, first := c.group, s.firstID()
	ids := make([]streamID, 0, min(w.count(), MaxHomeSteps))
	s.r.array(w.count())
	s.each(w, func(e entry) {
		id := idOf(e.name)
		if g.entriesRead != unknownCount && !g.lastDelivered.before(first) && !s.hasGapFrom(g.lastDelivered) {
			g.entriesRead++
		} else {
			g.entriesRead = s.entriesUpTo(id, first)
		}
		g.lastDelivered, ids = id, append(ids, id)
		s.addEntry(e)
	})
	g.placedAt = 0
	if s.store(g.row()); noAck || len(ids) == 0 {
		return
	}
	c.active = c.seen
	fresh := delivery{at: c.seen, count: 1, ownerID: c.number, owner: c.name}
	if place := s.between(g.pending(), ids[0], g.lastDelivered); place.count() == 0 {
		s.insertAll(place.from, g.pending(), ids, fresh.value())
		s.insertAll(s.rankBefore(c.owned().at(ids[0])), c.owned(), ids, nil)
		return
	}
	for _, id := range ids { // XGROUP SETID has turned the group back
		d, _ := s.delivery(g, id)
		d.at, d.count = fresh.at, fresh.count
		s.assign(d, c)
	}
}

func (s *stream) insertAll(rank int, c section, ids []streamID, value []byte) {
	if len(ids)*(streamIDBytes+len(value)) > s.r.writeLimit {
		s.r.exceed(errWriteTooLarge)
		return
	}
	add, name := page(s.r.value[:0]), c.at(streamID{})
	for _, id := range ids {
		add = add.append(entry{id.appendTo(name[:len(c)]), value})
	}
	s.r.value = add
	s.edit(rows{rank, rank}, add)
}

// redeliver replies with some of a consumer's pending entries.
func (s *stream) redeliver(c *consumer, owned rows) {
	r := s.r
	if s.fed {
		owned = owned.first(redeliveredEntries)
	}
	n, header := 0, r.leaveGap()
	defer r.fillGap(header, func(out []byte, _ bool) []byte { return resp.AppendArray(out, n) })
	for _, id := range s.ids(owned) {
		if s.fed && len(r.out)-header.out >= feedReplyBytes {
			break
		}
		name := entryRows.at(id)
		fields, _, found := s.row(name)
		if n++; !found && s.fed {
			s.refuseLostDelivery(id)
		}
		if !found {
			r.array(2)
			r.addID(id)
			r.addShaped(resp.AppendNullArray)
			continue
		}
		s.addEntry(entry{name, fields})
		d, _ := s.delivery(c.group, id)
		d.at, d.count = c.seen, d.count+1
		s.assign(d, c)
	}
}

// hasGapFrom reports whether XDEL has removed an entry from an ID on.
func (s *stream) hasGapFrom(id streamID) bool {
	return s.length > 0 && !s.maxDeleted.zero() && !s.maxDeleted.before(id)
}

// entriesUpTo returns how many entries were ever added up to an ID, where Valkey can tell that
// without counting. It takes the stream's firstID.
func (s *stream) entriesUpTo(id, first streamID) int64 {
	switch {
	case s.added == 0 || s.length == 0 && !s.lastID.before(id):
		return s.added
	case !id.zero() && id.before(s.maxDeleted), s.lastID.before(id):
		return unknownCount
	case id == s.lastID:
		return s.added
	case !s.maxDeleted.zero() && !s.maxDeleted.before(first), first.before(id):
		return unknownCount
	case id == first:
		return s.added - int64(s.length) + 1
	}
	return s.added - int64(s.length)
}
