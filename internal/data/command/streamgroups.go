package command

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file has the commands that manage consumer groups and their pending entries.

func errNoKeyOrGroup(key, name []byte) engine.Error {
	return engine.Error("NOGROUP No such key '" + engine.Quote(key) + "' or consumer group '" + engine.Quote(name) + "'")
}

func errNoGroup(key, name []byte) error {
	return engine.Error("NOGROUP No such consumer group '" + engine.Quote(name) + "' for key name '" + engine.Quote(key) + "'")
}

func (r *Runner) openGroup(key, name []byte) (*stream, *engine.Group, error) {
	s, err := r.openStream(key)
	if err != nil {
		return nil, nil, err
	}
	g := s.Group(name)
	if g == nil {
		return nil, nil, errNoKeyOrGroup(key, name)
	}
	return s, g, nil
}

// subcommand returns the second word in lower case, if arities has it and the command fits that.
func (r *Runner) subcommand(args [][]byte, arities map[string]int) (string, error) {
	name := strings.ToLower(engine.Quote(args[1]))
	switch arity := arities[name]; {
	case arity == 0:
		return "", engine.Error("ERR unknown subcommand '" + engine.Quote(args[1]) + "'. Try " + strings.ToUpper(r.command.Name) + " HELP.")
	case !(&Spec{Arity: arity}).CheckArity(len(args)):
		return "", errArity(r.command.Name + "|" + name)
	}
	return name, nil
}

// subcommandKey finds the key of XGROUP or XINFO. HELP has none, and stands for one.
func subcommandKey(args [][]byte) [][]byte { return args[min(2, len(args)-1):][:1] }

func (r *Runner) errSubcommandSyntax(args [][]byte) error {
	return engine.Error("ERR unknown subcommand or wrong number of arguments for '" + engine.Quote(args[1]) + "'. Try " + strings.ToUpper(r.command.Name) + " HELP.")
}

func (r *Runner) help() error {
	r.array(2)
	r.out = resp.AppendSimple(r.out, strings.ToUpper(r.command.Name)+" "+r.command.Syntax)
	return r.status(r.command.Summary)
}

var xgroupArities = map[string]int{"create": -5, "setid": -5, "destroy": 4, "createconsumer": 5, "delconsumer": 5, "help": 2}

func xgroup(r *Runner, args [][]byte) error {
	sub, err := r.subcommand(args, xgroupArities)
	if err != nil {
		return err
	} else if sub == "help" {
		return r.help()
	}
	options, err := r.parseGroupOptions(args, sub)
	if err != nil {
		return err
	}
	s, err := r.openStream(args[2])
	if err != nil {
		return err
	}
	switch g := s.Group(args[3]); {
	case !s.Exists && !options.makeStream:
		return engine.Error("ERR The XGROUP subcommand requires the key to exist. " +
			"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
	case sub == "destroy":
		return r.boolean(s.destroy(g))
	case g == nil && sub != "create":
		return errNoGroup(args[2], args[3])
	case sub == "delconsumer":
		return r.count(s.dismiss(s.Consumer(g, args[4])))
	case sub == "createconsumer":
		isNew := s.Consumer(g, args[4]) == nil
		if isNew {
			s.Store(s.attend(g, args[4]).Row())
		}
		return r.boolean(isNew)
	case len(args) > 9 || len(args) == 9 && !options.resume || sub == "setid" && len(args) > 7:
		return r.errSubcommandSyntax(args)
	default:
		return s.placeGroup(g, args, sub == "create", options)
	}
}

type groupOptions struct {
	// resume has a group of a feed begin with a gap. Nothing can tell a new one from one that a restore has lost.
	makeStream, resume bool
	entriesRead        int64
}

func (r *Runner) parseGroupOptions(args [][]byte, sub string) (o groupOptions, err error) {
	o.entriesRead = engine.UnknownCount
	var ok bool
	for i := 5; i < len(args); i++ {
		switch {
		case sub == "create" && engine.Is(args[i], "mkstream"):
			o.makeStream = true
		case sub == "create" && engine.Is(args[i], "resume"):
			o.resume = true
		case !engine.Is(args[i], "entriesread") || i+1 == len(args):
			return o, r.errSubcommandSyntax(args)
		default:
			i++
			if o.entriesRead, ok = engine.ParseInt(args[i]); !ok {
				return o, errNotInteger
			} else if o.entriesRead < engine.UnknownCount {
				return o, engine.Error("ERR value for ENTRIESREAD must be positive or -1")
			}
		}
	}
	return o, nil
}

// placeGroup is XGROUP CREATE and SETID.
func (s *stream) placeGroup(g *engine.Group, args [][]byte, create bool, options groupOptions) (err error) {
	id := s.LastID
	switch {
	case string(args[4]) == "$":
	case create:
		id, err = parseID(args[4], 0)
	default:
		id, err = parseEdge(args[4], 0)
	}
	switch {
	case err != nil:
		return err
	case create && g != nil:
		return engine.Error("BUSYGROUP Consumer Group name already exists")
	case create && options.resume && !s.Fed && bytes.HasPrefix(s.Key, []byte(event.KeyPrefix)):
		return engine.Error("NOGROUP the key is no feed's stream, so a group can resume only once its feed has been created")
	case create:
		g = &engine.Group{Name: args[3], Number: s.Number(args[3])}
	}
	if *g = (engine.Group{Name: g.Name, Number: g.Number, LastDelivered: id, EntriesRead: options.entriesRead}); id.Zero() && s.Fed {
		if g.LastDelivered, g.Spared, g.PlacedAt = s.Start(), s.Lost, s.r.Latest(); !create {
			g.Told = 1
			s.dropLostDeliveries(g)
		}
	}
	if options.resume && s.Fed { // before the gap that every feed opens with
		g.LastDelivered, g.Spared, g.PlacedAt = layout.StreamID{}, layout.StreamID{}, 0
	}
	s.Store(g.Row())
	return s.r.ok()
}

// dropLostDeliveries acknowledges the pending entries that a feed no longer has.
func (s *stream) dropLostDeliveries(g *engine.Group) {
	last := layout.MaxStreamID
	if s.Length > 0 {
		last = s.FirstID().Previous()
	}
	for _, c := range s.Consumers(g) {
		s.Edit(s.Between(c.Owned(), layout.StreamID{}, last), nil)
	}
	s.Edit(s.Between(g.Pending(), layout.StreamID{}, last), nil)
}

// destroy removes a group, if there is one.
func (s *stream) destroy(g *engine.Group) bool {
	if g == nil {
		return false
	}
	for _, c := range s.Consumers(g) {
		s.Edit(s.RowsOf(c.Owned()), nil)
	}
	s.Edit(s.RowsOf(g.Pending()), nil)
	s.Edit(s.RowsOf(g.Consumers()), nil)
	return s.DeleteRow(g.Row().Name)
}

// dismiss removes a consumer, if there is one, and returns how many entries it had pending.
func (s *stream) dismiss(c *engine.Consumer) int {
	if c == nil {
		return 0
	}
	owned := s.RowsOf(c.Owned())
	ids := s.IDs(owned)
	s.Edit(owned, nil)
	for i := 0; i < len(ids) && s.r.Refusal == nil; i++ {
		s.DeleteRow(c.Group.Pending().At(ids[i]))
	}
	s.DeleteRow(c.Row().Name)
	return len(ids)
}

func xack(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	g := s.Group(args[2])
	if g == nil {
		return r.count(0)
	}
	ids, err := parseIDs(args[3:])
	if err != nil {
		return err
	}
	return r.count(s.AcknowledgeAll(g, ids))
}

// A pendingQuery is the arguments of XPENDING's long form.
type pendingQuery struct {
	minIdle, count int64
	from, to       layout.StreamID
	consumer       [][]byte // one, or none
}

func parsePendingQuery(words [][]byte) (q pendingQuery, err error) {
	if len(words) < 3 || len(words) > 6 {
		return q, errSyntax
	}
	var ok bool
	if engine.Is(words[0], "idle") {
		if q.minIdle, ok = engine.ParseInt(words[1]); !ok {
			return q, errNotInteger
		} else if words = words[2:]; len(words) < 3 {
			return q, errSyntax
		}
	}
	if q.count, ok = engine.ParseInt(words[2]); !ok {
		return q, errNotInteger
	}
	q.from, q.to, err = parseIDRange(words[0], words[1])
	q.consumer = words[3:min(4, len(words))]
	return q, err
}

func xpending(r *Runner, args [][]byte) (err error) {
	var q pendingQuery
	if len(args) > 3 {
		if q, err = parsePendingQuery(args[3:]); err != nil {
			return err
		}
	}
	s, g, err := r.openGroup(args[1], args[2])
	if err != nil {
		return err
	} else if len(args) == 3 {
		return s.summarizePending(g)
	}
	source, now := g.Pending(), r.Earliest()
	if len(q.consumer) > 0 {
		c := s.Consumer(g, q.consumer[0])
		if c == nil {
			return r.emptyArray()
		}
		source = c.Owned()
	}
	var found []engine.Delivery
	w := s.Between(source, q.from, q.to)
	s.Walk(w.From, layout.Ascending, func(e layout.Entry) bool {
		if w.From++; w.From > w.To || int64(len(found)) >= q.count || !r.makeRoom(len(found)*layout.EntryBytes) {
			return false
		}
		d := engine.ParseDelivery(layout.IDOf(e.Name), e.Value)
		if len(q.consumer) > 0 {
			d, _ = s.Delivery(g, d.ID)
		}
		if d.IDleFor(q.minIdle, now) {
			found = append(found, d)
		}
		return true
	})
	r.array(len(found))
	for _, d := range found {
		r.array(4)
		r.addID(d.ID)
		r.addBulk(d.Owner)
		r.addCount(int(max(now-d.At, 0)))
		r.addCount(int(d.Count))
	}
	return nil
}

func (s *stream) summarizePending(g *engine.Group) error {
	r, all := s.r, s.RowsOf(g.Pending())
	r.array(4)
	if r.addCount(all.Count()); all.Count() == 0 {
		r.addShaped(resp.AppendNull)
		r.addShaped(resp.AppendNull)
		return r.nullArray()
	}
	r.addID(layout.IDOf(s.At(all.From).Name))
	r.addID(layout.IDOf(s.At(all.To - 1).Name))
	var busy []layout.Entry
	for _, c := range s.Consumers(g) {
		if n := s.RowsOf(c.Owned()).Count(); n > 0 {
			busy = append(busy, layout.Entry{Name: c.Name, Value: strconv.AppendInt(nil, int64(n), 10)})
		}
	}
	r.array(len(busy))
	for _, e := range busy {
		r.array(2)
		r.addBulk(e.Name)
		r.addBulk(e.Value)
	}
	return nil
}

// A claim is what XCLAIM and XAUTOCLAIM do to each pending entry.
type claim struct {
	minIdle       int64
	at, count     int64 // or negative, for now and for one more
	force, justID bool
	lastID        layout.StreamID
	// These are the results.
	claimed, deleted []layout.StreamID
}

// take gives a delivery to a consumer, if it is idle enough. One whose entry is gone is dropped, except from a feed.
func (k *claim) take(s *stream, c *engine.Consumer, d engine.Delivery) {
	if _, _, exists := s.Row(engine.EntryRows.At(d.ID)); !exists {
		if s.Fed && d.OwnerID != 0 {
			s.RefuseLostDelivery(d.ID)
		} else if s.Acknowledge(c.Group, d.ID) {
			k.deleted = append(k.deleted, d.ID)
		}
		return
	}
	if d.OwnerID != 0 && !d.IDleFor(k.minIdle, c.Seen) {
		return
	}
	if d.At = k.at; k.at < 0 || k.at > c.Seen {
		d.At = c.Seen
	}
	if k.count >= 0 {
		d.Count = k.count
	} else if !k.justID {
		d.Count++
	}
	s.Assign(d, c)
	c.Active, k.claimed = c.Seen, append(k.claimed, d.ID)
}

func (k *claim) reply(s *stream) {
	if k.justID {
		s.r.addIDs(k.claimed)
		return
	}
	s.r.array(len(k.claimed))
	for _, id := range k.claimed {
		s.addEntry(s.At(s.RankBefore(engine.EntryRows.At(id))))
	}
}

func (r *Runner) addIDs(ids []layout.StreamID) {
	r.array(len(ids))
	for _, id := range ids {
		r.addID(id)
	}
}

func (k *claim) parseOptions(words [][]byte, now int64) (err error) {
	for ; len(words) > 0 && err == nil; words = words[1:] {
		option := strings.ToUpper(engine.Quote(words[0]))
		number, numeric := map[string]*int64{"IDLE": &k.at, "TIME": &k.at, "RETRYCOUNT": &k.count}[option]
		switch {
		case option == "FORCE":
			k.force = true
		case option == "JUSTID":
			k.justID = true
		case option == "LASTID" && len(words) > 1:
			words = words[1:]
			k.lastID, err = parseID(words[0], 0)
		case numeric && len(words) > 1:
			words = words[1:]
			if *number, numeric = engine.ParseInt(words[0]); !numeric {
				err = engine.Error("ERR Invalid " + option + " option argument for XCLAIM")
			} else if option == "IDLE" {
				k.at = now - k.at
			}
		default:
			err = engine.Error("ERR Unrecognized XCLAIM option '" + engine.Quote(words[0]) + "'")
		}
	}
	return err
}

func xclaim(r *Runner, args [][]byte) error {
	s, g, err := r.openGroup(args[1], args[2])
	if err != nil {
		return err
	}
	k, ok := claim{at: -1, count: -1}, false
	if k.minIdle, ok = engine.ParseInt(args[4]); !ok {
		return engine.Error("ERR Invalid min-idle-time argument for XCLAIM")
	}
	var ids []layout.StreamID
	for _, word := range args[5:] {
		id, err := parseID(word, 0)
		if err != nil {
			break
		}
		ids = append(ids, id)
	}
	if err := k.parseOptions(args[5+len(ids):], r.Earliest()); err != nil {
		return err
	}
	if g.LastDelivered.Before(k.lastID) {
		g.LastDelivered = k.lastID
		s.Store(g.Row())
	}
	c := s.attend(g, args[3])
	for i := 0; i < len(ids) && r.Step(); i++ {
		if d, pending := s.Delivery(g, ids[i]); pending {
			k.take(s, c, d)
		} else if d.Count = 1; k.force {
			k.take(s, c, d)
		}
	}
	s.Store(c.Row())
	k.reply(s)
	return nil
}

func xautoclaim(r *Runner, args [][]byte) error {
	const triesPerClaim = 10
	k, ok, most := claim{at: -1, count: -1}, false, 100
	if k.minIdle, ok = engine.ParseInt(args[4]); !ok {
		return engine.Error("ERR Invalid min-idle-time argument for XAUTOCLAIM")
	}
	from, err := parseStart(args[5])
	for options := args[6:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case engine.Is(options[0], "count") && len(options) > 1:
			const errCount engine.Error = "ERR COUNT must be > 0"
			options = options[1:]
			if most, err = parseAtLeast(options[0], 1, errCount); most > math.MaxInt64/layout.StreamIDBytes {
				err = errCount
			}
		case engine.Is(options[0], "justid"):
			k.justID = true
		default:
			err = errSyntax
		}
	}
	if err != nil {
		return err
	}
	s, g, err := r.openGroup(args[1], args[2])
	if err != nil {
		return err
	}
	c, next := s.attend(g, args[3]), layout.StreamID{}
	for tried, d := range s.Deliveries(s.Between(g.Pending(), from, layout.MaxStreamID).First(triesPerClaim*most + 1)) {
		if tried == triesPerClaim*most || len(k.claimed)+len(k.deleted) == most || r.Refusal != nil {
			next = d.ID
			break
		}
		k.take(s, c, d)
	}
	s.Store(c.Row())
	r.array(3)
	r.addID(next)
	k.reply(s)
	r.addIDs(k.deleted)
	return nil
}
