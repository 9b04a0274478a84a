package command

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/layout"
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
	if q.grouped = engine.Is(args[0], "xreadgroup"); q.grouped {
		name = "xreadgroup"
	}
	for words := args[1:]; len(words) > 0 && q.keys == nil && err == nil; words = words[1:] {
		switch option, more := words[0], len(words)-1; {
		case engine.Is(option, "block") && more > 0:
			words, q.blocks = words[1:], true
			q.timeout, err = parseMillisTimeout(words[0])
		case engine.Is(option, "count") && more > 0:
			words = words[1:]
			n, ok := engine.ParseInt(words[0])
			if q.count = int(max(n, 0)); !ok {
				err = errNotInteger
			}
		case engine.Is(option, "streams") && more%2 == 1:
			symbol := map[bool]string{false: "$", true: ">"}[q.grouped]
			err = engine.Error("ERR Unbalanced '" + name + "' list of streams: for each stream key an ID or '" + symbol + "' must be specified.")
		case engine.Is(option, "streams") && more > 0:
			q.keys, q.ids = words[1:1+more/2], words[1+more/2:]
		case engine.Is(option, "group") && more >= 2 && q.grouped:
			q.group, q.consumer, words, hasGroup = words[1], words[2], words[2:], true
		case engine.Is(option, "group") && more >= 2:
			err = engine.Error("ERR The GROUP option is only supported by XREADGROUP. You called XREAD instead.")
		case engine.Is(option, "noack") && q.grouped:
			q.noAck = true
		case engine.Is(option, "noack"):
			err = engine.Error("ERR The NOACK option is only supported by XREADGROUP. You called XREAD instead.")
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
	case q.keys == nil:
		err = errSyntax
	case q.grouped && !hasGroup:
		err = engine.Error("ERR Missing GROUP option for XREADGROUP")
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
	group *engine.Group
	// history asks for a consumer's pending entries, and not for new ones.
	history bool
	after   layout.StreamID
	// untold says that the read must stop at a feed's gap, for the next to give the error.
	untold bool
}

// open finds the position for the i'th key.
func (q *streamRead) open(r *Runner, i int) (p position, err error) {
	if p.stream, err = r.openStream(q.keys[i]); err != nil {
		return p, err
	}
	if q.grouped {
		if p.group = p.Group(q.group); p.group == nil {
			return p, errNoKeyOrGroup(q.keys[i], q.group) + " in XREADGROUP with GROUP option"
		}
	}
	switch id := string(q.ids[i]); {
	case q.grouped && (id == "$" || id == "+"):
		err = engine.Error("ERR The " + id + " ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer " +
			"by specifying a proper ID, or use the > ID to get new messages. The " + id + " ID would just return an empty result set.")
	case id == ">" && !q.grouped:
		err = engine.Error("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	case id == ">":
		g := p.group
		p.after, p.untold = g.LastDelivered, g.LastDelivered.Before(p.Lost) && g.Told == 0
		if !p.Fed || g.Spared != p.Lost || p.untold && p.unread().Count() == 0 {
			err = p.ErrGap(p.after, "XGROUP SETID to 0 goes on from the oldest that is left")
		}
	case id == "$":
		p.after = p.LastID
	case id == "+" && p.Length > 0 && p.Fed: // where an erasure takes an ID too
		p.after = p.TopID().Previous()
	case id == "+" && p.Length > 0:
		p.after = p.LastID.Previous()
	case id != "+":
		p.after, err = parseID(q.ids[i], 0)
		if p.history = q.grouped; !p.history && err == nil && !p.after.Zero() {
			err = p.ErrGap(p.after, "XRANGE has any that are left, and a read after that ID goes on")
		} else if !p.history {
			p.after = p.Start()
			p.untold = p.after.Before(p.Lost)
		}
	}
	return p, err
}

func (p *position) unread() engine.Rows {
	if p.untold {
		return p.Between(engine.EntryRows, p.after.Next(), p.Lost)
	}
	return p.After(engine.EntryRows, p.after)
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
		unread := p.unread().First(q.count)
		if p.Fed {
			unread, r.Report.Consumed = p.WithinReply(unread), q.grouped
		}
		if p.history || unread.Count() > 0 {
			served++
			r.addKey(key)
		}
		if q.grouped {
			p.serve(&q, unread)
		} else if unread.Count() > 0 {
			p.addEntries(unread)
		}
		r.CloseObjects()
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
func (p *position) serve(q *streamRead, unread engine.Rows) {
	c := p.attend(p.group, q.consumer)
	switch {
	case p.history:
		p.redeliver(c, p.After(c.Owned(), p.after).First(q.count))
	case p.Fed && unread.Count() > feeds.RedeliveredEntries && p.After(p.group.Pending(), p.after).Count() > 0:
		p.deliver(c, unread.First(feeds.RedeliveredEntries), q.noAck)
	case unread.Count() > 0:
		p.deliver(c, unread, q.noAck)
	}
	p.Store(c.Row())
}

// attend returns a consumer, new if need be, that has just been seen. The caller stores it.
func (s *stream) attend(g *engine.Group, name []byte) *engine.Consumer {
	c := s.Consumer(g, name)
	if c == nil {
		c = &engine.Consumer{Group: g, Name: name, Number: s.Number(name), Active: -1}
	}
	c.Seen = s.r.Earliest()
	return c
}

// deliver replies with new entries, and makes them pending.
func (s *stream) deliver(c *engine.Consumer, w engine.Rows, noAck bool) {
	g, first := c.Group, s.FirstID()
	ids := make([]layout.StreamID, 0, min(w.Count(), engine.MaxHomeSteps))
	s.r.array(w.Count())
	s.Each(w, func(e layout.Entry) {
		id := layout.IDOf(e.Name)
		if g.EntriesRead != engine.UnknownCount && !g.LastDelivered.Before(first) && !s.hasGapFrom(g.LastDelivered) {
			g.EntriesRead++
		} else {
			g.EntriesRead = s.entriesUpTo(id, first)
		}
		g.LastDelivered, ids = id, append(ids, id)
		s.addEntry(e)
	})
	g.PlacedAt = 0
	if s.Store(g.Row()); noAck || len(ids) == 0 {
		return
	}
	c.Active = c.Seen
	fresh := engine.Delivery{At: c.Seen, Count: 1, OwnerID: c.Number, Owner: c.Name}
	if place := s.Between(g.Pending(), ids[0], g.LastDelivered); place.Count() == 0 {
		s.insertAll(place.From, g.Pending(), ids, fresh.Value())
		s.insertAll(s.RankBefore(c.Owned().At(ids[0])), c.Owned(), ids, nil)
		return
	}
	for _, id := range ids { // XGROUP SETID has turned the group back
		d, _ := s.Delivery(g, id)
		d.At, d.Count = fresh.At, fresh.Count
		s.Assign(d, c)
	}
}

func (s *stream) insertAll(rank int, c engine.Section, ids []layout.StreamID, value []byte) {
	if len(ids)*(layout.StreamIDBytes+len(value)) > s.r.WriteLimit {
		s.r.Exceed(engine.ErrWriteTooLarge)
		return
	}
	add, name := layout.Page(s.r.ValueBuffer[:0]), c.At(layout.StreamID{})
	for _, id := range ids {
		add = add.Append(layout.Entry{Name: id.AppendTo(name[:len(c)]), Value: value})
	}
	s.r.ValueBuffer = add
	s.Edit(engine.Rows{From: rank, To: rank}, add)
}

// redeliver replies with some of a consumer's pending entries.
func (s *stream) redeliver(c *engine.Consumer, owned engine.Rows) {
	r := s.r
	if s.Fed {
		owned = owned.First(feeds.RedeliveredEntries)
	}
	n, header := 0, r.leaveGap()
	defer r.fillGap(header, func(out []byte, _ bool) []byte { return resp.AppendArray(out, n) })
	for _, id := range s.IDs(owned) {
		if s.Fed && len(r.out)-header.out >= feeds.FeedReplyBytes {
			break
		}
		name := engine.EntryRows.At(id)
		fields, _, found := s.Row(name)
		if n++; !found && s.Fed {
			s.RefuseLostDelivery(id)
		}
		if !found {
			r.array(2)
			r.addID(id)
			r.addShaped(resp.AppendNullArray)
			continue
		}
		s.addEntry(layout.Entry{Name: name, Value: fields})
		d, _ := s.Delivery(c.Group, id)
		d.At, d.Count = c.Seen, d.Count+1
		s.Assign(d, c)
	}
}

// hasGapFrom reports whether XDEL has removed an entry from an ID on.
func (s *stream) hasGapFrom(id layout.StreamID) bool {
	return s.Length > 0 && !s.MaxDeleted.Zero() && !s.MaxDeleted.Before(id)
}

// entriesUpTo returns how many entries were ever added up to an ID, where Valkey can tell that
// without counting. It takes the stream's FirstID.
func (s *stream) entriesUpTo(id, first layout.StreamID) int64 {
	switch {
	case s.Added == 0 || s.Length == 0 && !s.LastID.Before(id):
		return s.Added
	case !id.Zero() && id.Before(s.MaxDeleted), s.LastID.Before(id):
		return engine.UnknownCount
	case id == s.LastID:
		return s.Added
	case !s.MaxDeleted.Zero() && !s.MaxDeleted.Before(first), first.Before(id):
		return engine.UnknownCount
	case id == first:
		return s.Added - int64(s.Length) + 1
	}
	return s.Added - int64(s.Length)
}
