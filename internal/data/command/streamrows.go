package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/data/event"
)

// A stream is one tree of rows, in the order of their names:
//
//	'C', group number, name       consumer number, seen, active
//	'G', name                     group number, last delivered ID, entries read
//	'P', group number, ID         a pending entry: delivered at, deliveries, consumer number and name
//	'Q', consumer number, ID      nothing: the same entry, by its consumer
//	'e', ID                       an entry's fields and values
//
// So it is renamed, copied, deleted and expired as any other value is, and a difference of two
// ranks counts whatever needs counting. Entries come last, where the tail takes them without
// touching the tree.
const (
	consumerTag = 'C'
	groupTag    = 'G'
	pendingTag  = 'P'
	ownedTag    = 'Q'
	entryTag    = 'e'
)

// A stream is an open key of that kind.
type stream struct {
	*object
	streamSummary
}

// A streamSummary is the part of a stream that is in its record.
type streamSummary struct {
	length int
	// added counts all entries ever, and numbered the groups and consumers.
	added, numbered    int64
	lastID, maxDeleted streamID
	feedSummary
}

func parseSummary(n numbers) (s streamSummary) {
	s.length, s.added, s.numbered, s.lastID, s.maxDeleted = int(n.take()), n.take(), n.take(), n.takeID(), n.takeID()
	if len(n) > 0 {
		s.feedSummary = feedSummary{event.FeedID(n.take()), uint64(n.take()), n.takeID(), n.takeID(), n.takeID(), n.takeID()}
	}
	return s
}

func (r *Runner) openStream(key []byte) (*stream, error) {
	o, err := r.openAs(key, streamKind)
	if err != nil {
		return nil, err
	}
	return o.asStream(), nil
}

func (o *object) asStream() *stream {
	s := &stream{o, parseSummary(o.summary)}
	if s.length < 0 || s.length > o.count {
		o.r.refuse(errDamaged)
		s.length = 0
	}
	return s
}

// saveSummary must follow a change to it.
func (s *stream) saveSummary() {
	s.summary = make(numbers, 0, 32).add(int64(s.length), s.added, s.numbered).addID(s.lastID).addID(s.maxDeleted)
	if s.changed = true; s.feed != 0 {
		s.summary = numbers(s.summary).add(int64(s.feed), int64(s.founding)).addID(s.lost).addID(s.erased).addID(s.scrubbed).addID(s.scrubEnd)
	}
}

// numbers is a row of varints.
type numbers []byte

func (n numbers) add(values ...int64) numbers {
	for _, v := range values {
		n = binary.AppendVarint(n, v)
	}
	return n
}

func (n numbers) addID(id streamID) numbers { return n.add(int64(id.millis), int64(id.sequence)) }

// take returns zero if there is none.
func (n *numbers) take() int64 {
	v, size := binary.Varint(*n)
	*n = (*n)[max(size, 0):]
	return v
}

func (n *numbers) takeID() streamID { return streamID{uint64(n.take()), uint64(n.take())} }

// A section is the start of some rows' names. None is the start of another.
type section []byte

var (
	groupRows = section{groupTag}
	entryRows = section{entryTag}
)

func numberedSection(tag byte, number int64) section { return binary.AppendVarint([]byte{tag}, number) }

func (c section) named(name []byte) []byte { return append(c[:len(c):len(c)], name...) }

func (c section) at(id streamID) []byte {
	return id.appendTo(append(make([]byte, 0, len(c)+streamIDBytes), c...))
}

// rows is a range of ranks. It holds until the stream changes.
type rows struct{ from, to int }

func (w rows) count() int { return max(w.to-w.from, 0) }

// first and last keep at most n rows. Zero keeps all.
func (w rows) first(n int) rows {
	if n > 0 && n < w.count() {
		w.to = w.from + n
	}
	return w
}

func (w rows) last(n int) rows {
	if n > 0 && n < w.count() {
		w.from = w.to - n
	}
	return w
}

// rankWhere counts the rows whose names satisfy before, all of which precede the others.
func (s *stream) rankWhere(before func(name []byte) bool) int {
	test := func(e entry) bool { return before(e.name) }
	if n := s.tail.search(test); n > 0 {
		return s.count - s.tail.length() + n
	}
	return s.head.search(test) + s.search(test)
}

// rankBefore counts the rows that precede a name.
func (s *stream) rankBefore(name []byte) int {
	return s.rankWhere(func(other []byte) bool { return bytes.Compare(other, name) < 0 })
}

// rankAfter also counts those that start with it.
func (s *stream) rankAfter(start []byte) int {
	return s.rankWhere(func(other []byte) bool { return bytes.Compare(other[:min(len(other), len(start))], start) <= 0 })
}

func (s *stream) rowsOf(c section) rows {
	if c[0] == entryTag {
		return rows{s.count - s.length, s.count}
	}
	return rows{s.rankBefore(c), s.rankAfter(c)}
}

// between returns a section's rows from one ID to another, inclusive.
func (s *stream) between(c section, from, to streamID) rows {
	if c[0] != entryTag {
		return rows{s.rankBefore(c.at(from)), s.rankAfter(c.at(to))}
	}
	w := s.rowsOf(c)
	if !from.zero() {
		w.from = s.rankBefore(c.at(from))
	}
	if to != maxStreamID {
		w.to = s.rankAfter(c.at(to))
	}
	return w
}

// after returns a section's rows above an ID.
func (s *stream) after(c section, id streamID) rows {
	if id == maxStreamID {
		return rows{}
	}
	return s.between(c, id.next(), maxStreamID)
}

// each visits rows, which last until the stream changes. It must not change meanwhile.
func (s *stream) each(w rows, visit func(entry)) { s.visit(w.from, w.count(), ascending, visit) }

func (s *stream) ids(w rows) (ids []streamID) {
	s.each(w, func(e entry) { ids = append(ids, idOf(e.name)) })
	return ids
}

// row returns a row's value, and the rank that it has or would have.
func (s *stream) row(name []byte) (value []byte, rank int, found bool) {
	if rank = s.rankBefore(name); rank < s.count {
		if e := s.at(rank); bytes.Equal(e.name, name) {
			return e.value, rank, true
		}
	}
	return nil, rank, false
}

func (s *stream) setRow(name, value []byte) {
	switch old, rank, found := s.row(name); {
	case !found:
		s.edit(rows{rank, rank}, s.r.encode(entry{name, value}))
	case !bytes.Equal(old, value):
		s.edit(rows{rank, rank + 1}, s.r.encode(entry{name, value}))
	}
}

func (s *stream) deleteRow(name []byte) bool {
	_, rank, found := s.row(name)
	if found {
		s.edit(rows{rank, rank + 1}, nil)
	}
	return found
}

// edit replaces rows with others. Ranks mean nothing once a page has failed to load.
func (s *stream) edit(w rows, add page) {
	if s.r.refusal == nil {
		s.splice(w.from, w.count(), add)
	}
}

// firstID and topID are those of the entries that the stream has, or zero.
func (s *stream) firstID() streamID { return s.idAt(s.count - s.length) }
func (s *stream) topID() streamID   { return s.idAt(s.count - 1) }

func (s *stream) idAt(rank int) streamID {
	if s.length == 0 {
		return streamID{}
	}
	return idOf(s.at(rank).name)
}

// unknownCount stands for a number of entries read that cannot be worked out.
const unknownCount = -1

// A group is a consumer group.
type group struct {
	name          []byte
	number        int64
	lastDelivered streamID
	entriesRead   int64
	// A group that was placed at 0 may read the entries before a feed's gap, as long as that is the one with the ID spared.
	// If it has been told of that gap, it then goes on past it.
	spared streamID
	told   int64
	// placedAt is when that was, until it has had an entry.
	placedAt int64
}

func parseGroup(e entry) *group {
	n := numbers(e.value)
	return &group{bytes.TrimPrefix(e.name, groupRows), n.take(), n.takeID(), n.take(), n.takeID(), n.take(), n.take()}
}

func (g *group) row() entry {
	value := numbers{}.add(g.number).addID(g.lastDelivered).add(g.entriesRead)
	if g.lastDelivered.before(g.spared) || g.placedAt != 0 {
		value = value.addID(g.spared).add(g.told, g.placedAt)
	}
	return entry{groupRows.named(g.name), value}
}

func (g *group) consumers() section { return numberedSection(consumerTag, g.number) }
func (g *group) pending() section   { return numberedSection(pendingTag, g.number) }

// group returns nil if there is none such.
func (s *stream) group(name []byte) *group {
	key := groupRows.named(name)
	if value, _, found := s.row(key); found {
		return parseGroup(entry{key, value})
	}
	return nil
}

func (s *stream) groups() (all []*group) {
	s.each(s.rowsOf(groupRows), func(e entry) { all = append(all, parseGroup(entry{bytes.Clone(e.name), e.value})) })
	return all
}

// A consumer is one of a group's. Its times are Unix milliseconds, and active is -1 until it has had an entry.
type consumer struct {
	group                *group
	name                 []byte
	number, seen, active int64
}

func (g *group) parseConsumer(name []byte, n numbers) *consumer {
	return &consumer{g, name, n.take(), n.take(), n.take()}
}

func (c *consumer) row() entry {
	return entry{c.group.consumers().named(c.name), numbers{}.add(c.number, c.seen, c.active)}
}

func (c *consumer) owned() section { return numberedSection(ownedTag, c.number) }

// consumer returns nil if there is none such.
func (s *stream) consumer(g *group, name []byte) *consumer {
	if value, _, found := s.row(g.consumers().named(name)); found {
		return g.parseConsumer(name, value)
	}
	return nil
}

func (s *stream) consumers(g *group) (all []*consumer) {
	c := g.consumers()
	s.each(s.rowsOf(c), func(e entry) {
		all = append(all, g.parseConsumer(bytes.Clone(e.name[min(len(c), len(e.name)):]), e.value))
	})
	return all
}

// maxNameBytes bounds the name of a group or a consumer, which many rows repeat.
const maxNameBytes = 1024

// number returns one for a new group or consumer.
func (s *stream) number(name []byte) int64 {
	if len(name) > maxNameBytes {
		s.r.refuse(replyError("ERR the name of a consumer or group exceeds the limit of 1024 bytes"))
	}
	s.numbered++
	s.saveSummary()
	return s.numbered
}

// store saves a group or a consumer.
func (s *stream) store(row entry) { s.setRow(row.name, row.value) }

// A delivery is a pending entry: one that a consumer has been given, and has not acknowledged.
type delivery struct {
	id                 streamID
	at, count, ownerID int64
	owner              []byte
}

func parseDelivery(id streamID, n numbers) delivery {
	d := delivery{id: id, at: n.take(), count: n.take(), ownerID: n.take()}
	d.owner = bytes.Clone(n)
	return d
}

func (d *delivery) value() []byte {
	return append(make(numbers, 0, 16+len(d.owner)).add(d.at, d.count, d.ownerID), d.owner...)
}

func (s *stream) delivery(g *group, id streamID) (delivery, bool) {
	value, _, found := s.row(g.pending().at(id))
	return parseDelivery(id, value), found
}

// deliveries returns those of some pending rows of a group.
func (s *stream) deliveries(w rows) (all []delivery) {
	s.each(w, func(e entry) { all = append(all, parseDelivery(idOf(e.name), e.value)) })
	return all
}

// assign stores a delivery as a consumer's. It is new if it has had no owner.
func (s *stream) assign(d delivery, c *consumer) {
	if d.ownerID != c.number {
		s.disown(d)
		s.setRow(c.owned().at(d.id), nil)
	}
	d.ownerID, d.owner = c.number, c.name
	s.setRow(c.group.pending().at(d.id), d.value())
}

func (s *stream) disown(d delivery) {
	if d.ownerID != 0 {
		s.deleteRow(numberedSection(ownedTag, d.ownerID).at(d.id))
	}
}

// acknowledge removes a pending entry, and reports whether there was one.
func (s *stream) acknowledge(g *group, id streamID) bool {
	value, rank, found := s.row(g.pending().at(id))
	if found {
		d := parseDelivery(id, value)
		s.edit(rows{rank, rank + 1}, nil)
		s.disown(d)
	}
	return found
}

// acknowledgeAll is acknowledge for many, and returns their number.
func (s *stream) acknowledgeAll(g *group, ids []streamID) int {
	slices.SortFunc(ids, streamID.compare)
	removed := s.deleteRows(g.pending(), slices.Compact(ids))
	for rest := removed; len(rest) > 0; {
		owner := ownerOf(rest[0].value)
		for ids = ids[:0]; len(rest) > 0 && ownerOf(rest[0].value) == owner; rest = rest[1:] {
			ids = append(ids, idOf(rest[0].name))
		}
		s.deleteRows(numberedSection(ownedTag, owner), ids)
	}
	return len(removed)
}

func ownerOf(delivery numbers) int64 {
	delivery.take()
	delivery.take()
	return delivery.take()
}

// deleteRows deletes a section's rows at some IDs, which are in order, and returns those that it had.
// A consumer mostly acknowledges what it has just read, and that takes one edit.
func (s *stream) deleteRows(c section, ids []streamID) (deleted []entry) {
	if len(ids) == 0 || !s.r.step() {
		return nil
	}
	w := s.between(c, ids[0], ids[len(ids)-1])
	if half := len(ids) / 2; w.count() > 2*len(ids) && half > 0 {
		return append(s.deleteRows(c, ids[:half]), s.deleteRows(c, ids[half:])...)
	}
	var kept, gone page
	s.each(w, func(e entry) {
		if _, found := slices.BinarySearchFunc(ids, idOf(e.name), streamID.compare); found {
			gone = gone.append(e)
		} else {
			kept = kept.append(e)
		}
	})
	if len(gone) > 0 {
		s.edit(w, kept)
	}
	return slices.AppendSeq(make([]entry, 0, len(ids)), gone.all)
}
