package engine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
)

// IDleFor allows for a delivery by a home whose clock was ahead.
func (d *Delivery) IDleFor(millis, now int64) bool { return max(now-d.At, 0) >= millis }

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
	EntryTag    = 'e'
)

// A Stream is an open key of that kind.
type Stream struct {
	*Object
	layout.StreamSummary
}

// AsStream returns an open key with its summary parsed.
func (o *Object) AsStream() Stream {
	s := Stream{o, layout.ParseSummary(o.Summary)}
	if s.Length < 0 || s.Length > o.Count {
		o.Tx.Refuse(ErrDamaged)
		s.Length = 0
	}
	return s
}

// SaveSummary must follow a change to it.
func (s *Stream) SaveSummary() {
	s.Summary = make(layout.Numbers, 0, 32).Add(int64(s.Length), s.Added, s.Numbered).AddID(s.LastID).AddID(s.MaxDeleted)
	if s.Changed = true; s.Feed != 0 {
		s.Summary = layout.Numbers(s.Summary).Add(int64(s.Feed), int64(s.Founding)).AddID(s.Lost).AddID(s.Erased).AddID(s.Scrubbed).AddID(s.ScrubEnd)
	}
}

// A Section is the start of some rows' names. None is the start of another.
type Section []byte

// The sections that a stream has only one of.
var (
	GroupRows = Section{groupTag}
	EntryRows = Section{EntryTag}
)

// NumberedSection returns the rows of one group, consumer or shard.
func NumberedSection(tag byte, number int64) Section { return binary.AppendVarint([]byte{tag}, number) }

// Named returns the name of one of its rows.
func (c Section) Named(name []byte) []byte { return append(c[:len(c):len(c)], name...) }

// At is Named for the row of an ID.
func (c Section) At(id layout.StreamID) []byte {
	return id.AppendTo(append(make([]byte, 0, len(c)+layout.StreamIDBytes), c...))
}

// Rows is a range of ranks. It holds until the stream changes.
type Rows struct{ From, To int }

// Count returns their number.
func (w Rows) Count() int { return max(w.To-w.From, 0) }

// First keeps at most n rows. Zero keeps all.
func (w Rows) First(n int) Rows {
	if n > 0 && n < w.Count() {
		w.To = w.From + n
	}
	return w
}

// Last is First from the other end.
func (w Rows) Last(n int) Rows {
	if n > 0 && n < w.Count() {
		w.From = w.To - n
	}
	return w
}

// rankWhere counts the rows whose names satisfy before, all of which precede the others.
func (s *Stream) rankWhere(before func(name []byte) bool) int {
	test := func(e layout.Entry) bool { return before(e.Name) }
	if n := s.Tail.Search(test); n > 0 {
		return s.Count - s.Tail.Length() + n
	}
	return s.Head.Search(test) + s.Search(test)
}

// RankBefore counts the rows that precede a name.
func (s *Stream) RankBefore(name []byte) int {
	return s.rankWhere(func(other []byte) bool { return bytes.Compare(other, name) < 0 })
}

// rankAfter also counts those that start with it.
func (s *Stream) rankAfter(start []byte) int {
	return s.rankWhere(func(other []byte) bool { return bytes.Compare(other[:min(len(other), len(start))], start) <= 0 })
}

// RowsOf returns all of a section's.
func (s *Stream) RowsOf(c Section) Rows {
	if c[0] == EntryTag {
		return Rows{s.Count - s.Length, s.Count}
	}
	return Rows{s.RankBefore(c), s.rankAfter(c)}
}

// Between returns a section's rows from one ID to another, inclusive.
func (s *Stream) Between(c Section, from, to layout.StreamID) Rows {
	if c[0] != EntryTag {
		return Rows{s.RankBefore(c.At(from)), s.rankAfter(c.At(to))}
	}
	w := s.RowsOf(c)
	if !from.Zero() {
		w.From = s.RankBefore(c.At(from))
	}
	if to != layout.MaxStreamID {
		w.To = s.rankAfter(c.At(to))
	}
	return w
}

// After returns a section's rows above an ID.
func (s *Stream) After(c Section, id layout.StreamID) Rows {
	if id == layout.MaxStreamID {
		return Rows{}
	}
	return s.Between(c, id.Next(), layout.MaxStreamID)
}

// Each visits rows, which last until the stream changes. It must not change meanwhile.
func (s *Stream) Each(w Rows, visit func(layout.Entry)) {
	s.Visit(w.From, w.Count(), layout.Ascending, visit)
}

// IDs returns those that some rows' names end in.
func (s *Stream) IDs(w Rows) (ids []layout.StreamID) {
	s.Each(w, func(e layout.Entry) { ids = append(ids, layout.IDOf(e.Name)) })
	return ids
}

// Row returns a row's value, and the rank that it has or would have.
func (s *Stream) Row(name []byte) (value []byte, rank int, found bool) {
	if rank = s.RankBefore(name); rank < s.Count {
		if e := s.At(rank); bytes.Equal(e.Name, name) {
			return e.Value, rank, true
		}
	}
	return nil, rank, false
}

// SetRow adds or replaces one.
func (s *Stream) SetRow(name, value []byte) {
	switch old, rank, found := s.Row(name); {
	case !found:
		s.Edit(Rows{rank, rank}, s.Tx.Encode(layout.Entry{Name: name, Value: value}))
	case !bytes.Equal(old, value):
		s.Edit(Rows{rank, rank + 1}, s.Tx.Encode(layout.Entry{Name: name, Value: value}))
	}
}

// DeleteRow reports whether there was one.
func (s *Stream) DeleteRow(name []byte) bool {
	_, rank, found := s.Row(name)
	if found {
		s.Edit(Rows{rank, rank + 1}, nil)
	}
	return found
}

// Edit replaces rows with others. Ranks mean nothing once a page has failed to load.
func (s *Stream) Edit(w Rows, add layout.Page) {
	if s.Tx.Refusal == nil {
		s.Splice(w.From, w.Count(), add)
	}
}

// FirstID returns that of the first entry that the stream has, or zero.
func (s *Stream) FirstID() layout.StreamID { return s.IDAt(s.Count - s.Length) }

// TopID returns that of the last entry that the stream has, or zero.
func (s *Stream) TopID() layout.StreamID { return s.IDAt(s.Count - 1) }

// IDAt returns that of the row at a rank, or zero if the stream has no entry.
func (s *Stream) IDAt(rank int) layout.StreamID {
	if s.Length == 0 {
		return layout.StreamID{}
	}
	return layout.IDOf(s.At(rank).Name)
}

// UnknownCount stands for a number of entries read that cannot be worked out.
const UnknownCount = -1

// A Group is a consumer group.
type Group struct {
	Name          []byte
	Number        int64
	LastDelivered layout.StreamID
	EntriesRead   int64
	// A Group that was placed at 0 may read the entries before a feed's gap, as long as that is the one with the ID spared.
	// If it has been told of that gap, it then goes on past it.
	Spared layout.StreamID
	Told   int64
	// PlacedAt is when that was, until it has had an entry.
	PlacedAt int64
}

func parseGroup(e layout.Entry) *Group {
	n := layout.Numbers(e.Value)
	return &Group{bytes.TrimPrefix(e.Name, GroupRows), n.Take(), n.TakeID(), n.Take(), n.TakeID(), n.Take(), n.Take()}
}

// Row returns the group as it is stored.
func (g *Group) Row() layout.Entry {
	value := layout.Numbers{}.Add(g.Number).AddID(g.LastDelivered).Add(g.EntriesRead)
	if g.LastDelivered.Before(g.Spared) || g.PlacedAt != 0 {
		value = value.AddID(g.Spared).Add(g.Told, g.PlacedAt)
	}
	return layout.Entry{Name: GroupRows.Named(g.Name), Value: value}
}

// Consumers returns the section that has the group's.
func (g *Group) Consumers() Section { return NumberedSection(consumerTag, g.Number) }

// Pending returns the section that has its deliveries.
func (g *Group) Pending() Section { return NumberedSection(pendingTag, g.Number) }

// Group returns nil if there is none such.
func (s *Stream) Group(name []byte) *Group {
	key := GroupRows.Named(name)
	if value, _, found := s.Row(key); found {
		return parseGroup(layout.Entry{Name: key, Value: value})
	}
	return nil
}

// Groups returns all, in the order of their names.
func (s *Stream) Groups() (all []*Group) {
	s.Each(s.RowsOf(GroupRows), func(e layout.Entry) {
		all = append(all, parseGroup(layout.Entry{Name: bytes.Clone(e.Name), Value: e.Value}))
	})
	return all
}

// A Consumer is one of a group's. Its times are Unix milliseconds, and active is -1 until it has had an entry.
type Consumer struct {
	Group                *Group
	Name                 []byte
	Number, Seen, Active int64
}

func (g *Group) parseConsumer(name []byte, n layout.Numbers) *Consumer {
	return &Consumer{g, name, n.Take(), n.Take(), n.Take()}
}

// Row returns the consumer as it is stored.
func (c *Consumer) Row() layout.Entry {
	return layout.Entry{Name: c.Group.Consumers().Named(c.Name), Value: layout.Numbers{}.Add(c.Number, c.Seen, c.Active)}
}

// Owned returns the section that lists its deliveries.
func (c *Consumer) Owned() Section { return NumberedSection(ownedTag, c.Number) }

// Consumer returns nil if there is none such.
func (s *Stream) Consumer(g *Group, name []byte) *Consumer {
	if value, _, found := s.Row(g.Consumers().Named(name)); found {
		return g.parseConsumer(name, value)
	}
	return nil
}

// Consumers returns all of a group's, in the order of their names.
func (s *Stream) Consumers(g *Group) (all []*Consumer) {
	c := g.Consumers()
	s.Each(s.RowsOf(c), func(e layout.Entry) {
		all = append(all, g.parseConsumer(bytes.Clone(e.Name[min(len(c), len(e.Name)):]), e.Value))
	})
	return all
}

// maxNameBytes bounds the name of a group or a consumer, which many rows repeat.
const maxNameBytes = 1024

// Number returns one for a new group or consumer.
func (s *Stream) Number(name []byte) int64 {
	if len(name) > maxNameBytes {
		s.Tx.Refuse(Error("ERR the name of a consumer or group exceeds the limit of 1024 bytes"))
	}
	s.Numbered++
	s.SaveSummary()
	return s.Numbered
}

// Store saves a group or a consumer.
func (s *Stream) Store(row layout.Entry) { s.SetRow(row.Name, row.Value) }

// A Delivery is a pending entry: one that a consumer has been given, and has not acknowledged.
type Delivery struct {
	ID                 layout.StreamID
	At, Count, OwnerID int64
	Owner              []byte
}

// ParseDelivery undoes Value.
func ParseDelivery(id layout.StreamID, n layout.Numbers) Delivery {
	d := Delivery{ID: id, At: n.Take(), Count: n.Take(), OwnerID: n.Take()}
	d.Owner = bytes.Clone(n)
	return d
}

// Value returns that of its row.
func (d *Delivery) Value() []byte {
	return append(make(layout.Numbers, 0, 16+len(d.Owner)).Add(d.At, d.Count, d.OwnerID), d.Owner...)
}

// Delivery returns a group's pending entry, if it has one such.
func (s *Stream) Delivery(g *Group, id layout.StreamID) (Delivery, bool) {
	value, _, found := s.Row(g.Pending().At(id))
	return ParseDelivery(id, value), found
}

// Deliveries returns those of some pending rows of a group.
func (s *Stream) Deliveries(w Rows) (all []Delivery) {
	s.Each(w, func(e layout.Entry) { all = append(all, ParseDelivery(layout.IDOf(e.Name), e.Value)) })
	return all
}

// Assign stores a delivery as a consumer's. It is new if it has had no owner.
func (s *Stream) Assign(d Delivery, c *Consumer) {
	if d.OwnerID != c.Number {
		s.disown(d)
		s.SetRow(c.Owned().At(d.ID), nil)
	}
	d.OwnerID, d.Owner = c.Number, c.Name
	s.SetRow(c.Group.Pending().At(d.ID), d.Value())
}

func (s *Stream) disown(d Delivery) {
	if d.OwnerID != 0 {
		s.DeleteRow(NumberedSection(ownedTag, d.OwnerID).At(d.ID))
	}
}

// Acknowledge removes a pending entry, and reports whether there was one.
func (s *Stream) Acknowledge(g *Group, id layout.StreamID) bool {
	value, rank, found := s.Row(g.Pending().At(id))
	if found {
		d := ParseDelivery(id, value)
		s.Edit(Rows{rank, rank + 1}, nil)
		s.disown(d)
	}
	return found
}

// AcknowledgeAll is Acknowledge for many, and returns their number.
func (s *Stream) AcknowledgeAll(g *Group, ids []layout.StreamID) int {
	slices.SortFunc(ids, layout.StreamID.Compare)
	removed := s.deleteRows(g.Pending(), slices.Compact(ids))
	for rest := removed; len(rest) > 0; {
		owner := ownerOf(rest[0].Value)
		for ids = ids[:0]; len(rest) > 0 && ownerOf(rest[0].Value) == owner; rest = rest[1:] {
			ids = append(ids, layout.IDOf(rest[0].Name))
		}
		s.deleteRows(NumberedSection(ownedTag, owner), ids)
	}
	return len(removed)
}

func ownerOf(delivery layout.Numbers) int64 {
	delivery.Take()
	delivery.Take()
	return delivery.Take()
}

// deleteRows deletes a section's rows at some IDs, which are in order, and returns those that it had.
// A consumer mostly acknowledges what it has just read, and that takes one edit.
func (s *Stream) deleteRows(c Section, ids []layout.StreamID) (deleted []layout.Entry) {
	if len(ids) == 0 || !s.Tx.Step() {
		return nil
	}
	w := s.Between(c, ids[0], ids[len(ids)-1])
	if half := len(ids) / 2; w.Count() > 2*len(ids) && half > 0 {
		return append(s.deleteRows(c, ids[:half]), s.deleteRows(c, ids[half:])...)
	}
	var kept, gone layout.Page
	s.Each(w, func(e layout.Entry) {
		if _, found := slices.BinarySearchFunc(ids, layout.IDOf(e.Name), layout.StreamID.Compare); found {
			gone = gone.Append(e)
		} else {
			kept = kept.Append(e)
		}
	})
	if len(gone) > 0 {
		s.Edit(w, kept)
	}
	return slices.AppendSeq(make([]layout.Entry, 0, len(ids)), gone.All)
}

// A NewID is what XADD was given: *, millis-* or all of one.
type NewID struct {
	layout.StreamID
	AnyMillis, AnySequence bool
}

// NextID returns the one that an entry would get, which must be after the last.
func (s *Stream) NextID(n NewID) (layout.StreamID, error) {
	id := n.StreamID
	switch {
	case s.LastID == layout.MaxStreamID:
		return id, Error("ERR The stream has exhausted the last possible ID, unable to add more items")
	case n.AnyMillis:
		if id.Millis = uint64(s.Tx.Earliest()); !s.LastID.Before(id) { // another home's clock may have been ahead
			id = s.LastID.Next()
		}
	case n.AnySequence && id.Millis == s.LastID.Millis:
		id.Sequence = s.LastID.Sequence + 1
	}
	if !s.LastID.Before(id) {
		return id, Error("ERR The ID specified in XADD is equal or smaller than the target stream top item")
	}
	return id, nil
}
