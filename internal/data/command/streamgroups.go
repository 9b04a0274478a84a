package command

import (
	"bytes"
	"math"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/event"
)

// This file has the commands that manage consumer groups and their pending entries.

func errNoKeyOrGroup(key, name []byte) replyError {
	return replyError("NOGROUP No such key '" + quote(key) + "' or consumer group '" + quote(name) + "'")
}

func errNoGroup(key, name []byte) error {
	return replyError("NOGROUP No such consumer group '" + quote(name) + "' for key name '" + quote(key) + "'")
}

func (r *Runner) openGroup(key, name []byte) (*stream, *group, error) {
	s, err := r.openStream(key)
	if err != nil {
		return nil, nil, err
	}
	g := s.group(name)
	if g == nil {
		return nil, nil, errNoKeyOrGroup(key, name)
	}
	return s, g, nil
}

// subcommand returns the second word in lower case, if arities has it and the command fits that.
func (r *Runner) subcommand(args [][]byte, arities map[string]int) (string, error) {
	name := strings.ToLower(quote(args[1]))
	switch arity := arities[name]; {
	case arity == 0:
		return "", replyError("ERR unknown subcommand '" + quote(args[1]) + "'. Try " + strings.ToUpper(r.command.Name) + " HELP.")
	case !(&Spec{Arity: arity}).CheckArity(len(args)):
		return "", errArity(r.command.Name + "|" + name)
	}
	return name, nil
}

// subcommandKey finds the key of XGROUP or XINFO. HELP has none, and stands for one.
func subcommandKey(args [][]byte) [][]byte { return args[min(2, len(args)-1):][:1] }

func (r *Runner) errSubcommandSyntax(args [][]byte) error {
	return replyError("ERR unknown subcommand or wrong number of arguments for '" + quote(args[1]) + "'. Try " + strings.ToUpper(r.command.Name) + " HELP.")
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
	switch g := s.group(args[3]); {
	case !s.exists && !options.makeStream:
		return replyError("ERR The XGROUP subcommand requires the key to exist. " +
			"Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
	case sub == "destroy":
		return r.boolean(s.destroy(g))
	case g == nil && sub != "create":
		return errNoGroup(args[2], args[3])
	case sub == "delconsumer":
		return r.count(s.dismiss(s.consumer(g, args[4])))
	case sub == "createconsumer":
		isNew := s.consumer(g, args[4]) == nil
		if isNew {
			s.store(s.attend(g, args[4]).row())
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
	o.entriesRead = unknownCount
	var ok bool
	for i := 5; i < len(args); i++ {
		switch {
		case sub == "create" && is(args[i], "mkstream"):
			o.makeStream = true
		case sub == "create" && is(args[i], "resume"):
			o.resume = true
		case !is(args[i], "entriesread") || i+1 == len(args):
			return o, r.errSubcommandSyntax(args)
		default:
			i++
			if o.entriesRead, ok = parseInt(args[i]); !ok {
				return o, errNotInteger
			} else if o.entriesRead < unknownCount {
				return o, replyError("ERR value for ENTRIESREAD must be positive or -1")
			}
		}
	}
	return o, nil
}

// placeGroup is XGROUP CREATE and SETID.
func (s *stream) placeGroup(g *group, args [][]byte, create bool, options groupOptions) (err error) {
	id := s.lastID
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
		return replyError("BUSYGROUP Consumer Group name already exists")
	case create && options.resume && !s.fed && bytes.HasPrefix(s.key, []byte(event.KeyPrefix)):
		return replyError("NOGROUP the key is no feed's stream, so a group can resume only once its feed has been created")
	case create:
		g = &group{name: args[3], number: s.number(args[3])}
	}
	if *g = (group{name: g.name, number: g.number, lastDelivered: id, entriesRead: options.entriesRead}); id.zero() && s.fed {
		if g.lastDelivered, g.spared, g.placedAt = s.start(), s.lost, s.r.latest(); !create {
			g.told = 1
			s.dropLostDeliveries(g)
		}
	}
	if options.resume && s.fed { // before the gap that every feed opens with
		g.lastDelivered, g.spared, g.placedAt = streamID{}, streamID{}, 0
	}
	s.store(g.row())
	return s.r.ok()
}

// dropLostDeliveries acknowledges the pending entries that a feed no longer has.
func (s *stream) dropLostDeliveries(g *group) {
	last := maxStreamID
	if s.length > 0 {
		last = s.firstID().previous()
	}
	for _, c := range s.consumers(g) {
		s.edit(s.between(c.owned(), streamID{}, last), nil)
	}
	s.edit(s.between(g.pending(), streamID{}, last), nil)
}

// destroy removes a group, if there is one.
func (s *stream) destroy(g *group) bool {
	if g == nil {
		return false
	}
	for _, c := range s.consumers(g) {
		s.edit(s.rowsOf(c.owned()), nil)
	}
	s.edit(s.rowsOf(g.pending()), nil)
	s.edit(s.rowsOf(g.consumers()), nil)
	return s.deleteRow(g.row().name)
}

// dismiss removes a consumer, if there is one, and returns how many entries it had pending.
func (s *stream) dismiss(c *consumer) int {
	if c == nil {
		return 0
	}
	owned := s.rowsOf(c.owned())
	ids := s.ids(owned)
	s.edit(owned, nil)
	for i := 0; i < len(ids) && s.r.refusal == nil; i++ {
		s.deleteRow(c.group.pending().at(ids[i]))
	}
	s.deleteRow(c.row().name)
	return len(ids)
}

func xack(r *Runner, args [][]byte) error {
	s, err := r.openStream(args[1])
	if err != nil {
		return err
	}
	g := s.group(args[2])
	if g == nil {
		return r.count(0)
	}
	ids, err := parseIDs(args[3:])
	if err != nil {
		return err
	}
	return r.count(s.acknowledgeAll(g, ids))
}

// A pendingQuery is the arguments of XPENDING's long form.
type pendingQuery struct {
	minIdle, count int64
	from, to       streamID
	consumer       [][]byte // one, or none
}

func parsePendingQuery(words [][]byte) (q pendingQuery, err error) {
	if len(words) < 3 || len(words) > 6 {
		return q, errSyntax
	}
	var ok bool
	if is(words[0], "idle") {
		if q.minIdle, ok = parseInt(words[1]); !ok {
			return q, errNotInteger
		} else if words = words[2:]; len(words) < 3 {
			return q, errSyntax
		}
	}
	if q.count, ok = parseInt(words[2]); !ok {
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
	source, now := g.pending(), r.earliest()
	if len(q.consumer) > 0 {
		c := s.consumer(g, q.consumer[0])
		if c == nil {
			return r.emptyArray()
		}
		source = c.owned()
	}
	var found []delivery
	w := s.between(source, q.from, q.to)
	s.walk(w.from, ascending, func(e entry) bool {
		if w.from++; w.from > w.to || int64(len(found)) >= q.count || !r.makeRoom(len(found)*entryBytes) {
			return false
		}
		d := parseDelivery(idOf(e.name), e.value)
		if len(q.consumer) > 0 {
			d, _ = s.delivery(g, d.id)
		}
		if d.idleFor(q.minIdle, now) {
			found = append(found, d)
		}
		return true
	})
	r.array(len(found))
	for _, d := range found {
		r.array(4)
		r.addID(d.id)
		r.addBulk(d.owner)
		r.addCount(int(max(now-d.at, 0)))
		r.addCount(int(d.count))
	}
	return nil
}

// idleFor allows for a delivery by a home whose clock was ahead.
func (d *delivery) idleFor(millis, now int64) bool { return max(now-d.at, 0) >= millis }

func (s *stream) summarizePending(g *group) error {
	r, all := s.r, s.rowsOf(g.pending())
	r.array(4)
	if r.addCount(all.count()); all.count() == 0 {
		r.addShaped(resp.AppendNull)
		r.addShaped(resp.AppendNull)
		return r.nullArray()
	}
	r.addID(idOf(s.at(all.from).name))
	r.addID(idOf(s.at(all.to - 1).name))
	var busy []entry
	for _, c := range s.consumers(g) {
		if n := s.rowsOf(c.owned()).count(); n > 0 {
			busy = append(busy, entry{c.name, strconv.AppendInt(nil, int64(n), 10)})
		}
	}
	r.array(len(busy))
	for _, e := range busy {
		r.array(2)
		r.addBulk(e.name)
		r.addBulk(e.value)
	}
	return nil
}

// A claim is what XCLAIM and XAUTOCLAIM do to each pending entry.
type claim struct {
	minIdle       int64
	at, count     int64 // or negative, for now and for one more
	force, justID bool
	lastID        streamID
	// These are the results.
	claimed, deleted []streamID
}

// take gives a delivery to a consumer, if it is idle enough. One whose entry is gone is dropped, except from a feed.
func (k *claim) take(s *stream, c *consumer, d delivery) {
	if _, _, exists := s.row(entryRows.at(d.id)); !exists {
		if s.fed && d.ownerID != 0 {
			s.refuseLostDelivery(d.id)
		} else if s.acknowledge(c.group, d.id) {
			k.deleted = append(k.deleted, d.id)
		}
		return
	}
	if d.ownerID != 0 && !d.idleFor(k.minIdle, c.seen) {
		return
	}
	if d.at = k.at; k.at < 0 || k.at > c.seen {
		d.at = c.seen
	}
	if k.count >= 0 {
		d.count = k.count
	} else if !k.justID {
		d.count++
	}
	s.assign(d, c)
	c.active, k.claimed = c.seen, append(k.claimed, d.id)
}

func (k *claim) reply(s *stream) {
	if k.justID {
		s.r.addIDs(k.claimed)
		return
	}
	s.r.array(len(k.claimed))
	for _, id := range k.claimed {
		s.addEntry(s.at(s.rankBefore(entryRows.at(id))))
	}
}

func (r *Runner) addIDs(ids []streamID) {
	r.array(len(ids))
	for _, id := range ids {
		r.addID(id)
	}
}

func (k *claim) parseOptions(words [][]byte, now int64) (err error) {
	for ; len(words) > 0 && err == nil; words = words[1:] {
		option := strings.ToUpper(quote(words[0]))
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
			if *number, numeric = parseInt(words[0]); !numeric {
				err = replyError("ERR Invalid " + option + " option argument for XCLAIM")
			} else if option == "IDLE" {
				k.at = now - k.at
			}
		default:
			err = replyError("ERR Unrecognized XCLAIM option '" + quote(words[0]) + "'")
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
	if k.minIdle, ok = parseInt(args[4]); !ok {
		return replyError("ERR Invalid min-idle-time argument for XCLAIM")
	}
	var ids []streamID
	for _, word := range args[5:] {
		id, err := parseID(word, 0)
		if err != nil {
			break
		}
		ids = append(ids, id)
	}
	if err := k.parseOptions(args[5+len(ids):], r.earliest()); err != nil {
		return err
	}
	if g.lastDelivered.before(k.lastID) {
		g.lastDelivered = k.lastID
		s.store(g.row())
	}
	c := s.attend(g, args[3])
	for i := 0; i < len(ids) && r.step(); i++ {
		if d, pending := s.delivery(g, ids[i]); pending {
			k.take(s, c, d)
		} else if d.count = 1; k.force {
			k.take(s, c, d)
		}
	}
	s.store(c.row())
	k.reply(s)
	return nil
}

func xautoclaim(r *Runner, args [][]byte) error {
	const triesPerClaim = 10
	k, ok, most := claim{at: -1, count: -1}, false, 100
	if k.minIdle, ok = parseInt(args[4]); !ok {
		return replyError("ERR Invalid min-idle-time argument for XAUTOCLAIM")
	}
	from, err := parseStart(args[5])
	for options := args[6:]; len(options) > 0 && err == nil; options = options[1:] {
		switch {
		case is(options[0], "count") && len(options) > 1:
			const errCount replyError = "ERR COUNT must be > 0"
			options = options[1:]
			if most, err = parseAtLeast(options[0], 1, errCount); most > math.MaxInt64/streamIDBytes {
				err = errCount
			}
		case is(options[0], "justid"):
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
	c, next := s.attend(g, args[3]), streamID{}
	for tried, d := range s.deliveries(s.between(g.pending(), from, maxStreamID).first(triesPerClaim*most + 1)) {
		if tried == triesPerClaim*most || len(k.claimed)+len(k.deleted) == most || r.refusal != nil {
			next = d.id
			break
		}
		k.take(s, c, d)
	}
	s.store(c.row())
	r.array(3)
	r.addID(next)
	k.reply(s)
	r.addIDs(k.deleted)
	return nil
}
