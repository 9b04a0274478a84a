package engine

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// This file converts a whole value, for DUMP and RESTORE.

// rdbTypes has each kind's type.
var rdbTypes = [...]rdb.Type{layout.StringKind: rdb.String, layout.HashKind: rdb.Hash, layout.SetKind: rdb.Set, layout.ListKind: rdb.List, layout.ZsetKind: rdb.SortedSet, layout.StreamKind: rdb.Stream}

// Whole returns all of a key's value.
func (o *Object) Whole() rdb.Value {
	v := rdb.Value{Type: rdbTypes[o.Kind]}
	switch o.Kind {
	case layout.StringKind:
		v.Text = o.Text()
		return v
	case layout.StreamKind:
		v.Stream = o.StreamValue()
		return v
	}
	members, deadlines := o.Gather(), map[string]int64{}
	for name, deadline := range o.Deadlines {
		deadlines[string(name)] = deadline
	}
	v.Members = make([]rdb.Member, len(members))
	for i, e := range members {
		if v.Members[i].Name = e.Name; o.Kind == layout.ZsetKind {
			v.Members[i].Score = e.Score()
		} else {
			v.Members[i].Value, v.Members[i].ExpiresAt = e.Value, deadlines[string(e.Name)]
		}
	}
	return v
}

// SetWhole replaces a key's value with one that does not expire.
func (o *Object) SetWhole(v *rdb.Value) {
	switch v.Type {
	case rdb.String:
		o.SetText(v.Text)
		return
	case rdb.Stream:
		o.FillStream(v.Stream)
		return
	}
	if v.FieldsExpire() {
		*v = v.Outliving(o.Tx.Earliest())
	}
	members, scores := make([]layout.Entry, len(v.Members)), []byte(nil)
	for i, m := range v.Members {
		if members[i] = (layout.Entry{Name: m.Name, Value: m.Value}); v.Type == rdb.SortedSet {
			start := len(scores)
			scores = layout.AppendScore(scores, m.Score)
			members[i].Value = scores[start:]
		}
	}
	if v.Type == rdb.SortedSet {
		slices.SortFunc(members, CompareScored)
	}
	o.Become(layout.Kind(slices.Index(rdbTypes[:], v.Type)))
	o.Fill(members)
	for _, m := range v.Members {
		if m.ExpiresAt != 0 {
			o.SetDeadline(m.Name, m.ExpiresAt)
		}
	}
}

// EncodeFields returns a stream entry's names and values as they are stored.
func EncodeFields(words [][]byte) []byte {
	size := 0
	for _, word := range words {
		size += len(word) + 2
	}
	fields := make([]byte, 0, size)
	for _, word := range words {
		fields = layout.AppendField(fields, word)
	}
	return fields
}

func importedID(id rdb.ID) layout.StreamID {
	return layout.StreamID{Millis: id.Millis, Sequence: id.Sequence}
}

// StreamValue returns all of a stream, with its groups.
func (o *Object) StreamValue() *rdb.StreamValue {
	s := o.AsStream()
	v := &rdb.StreamValue{LastID: s.LastID.RDB(), MaxDeletedID: s.MaxDeleted.RDB(), EntriesAdded: uint64(s.Added)}
	all := o.Gather() // which bounds the memory of the rest too
	if len(all) != o.Count {
		return v
	}
	for _, e := range all[o.Count-s.Length:] {
		out := rdb.StreamEntry{ID: layout.IDOf(e.Name).RDB()}
		for field := range layout.Page(e.Value).All {
			out.Fields = append(out.Fields, field.Name, field.Value)
		}
		v.Entries = append(v.Entries, out)
	}
	for _, g := range s.Groups() {
		out, places := rdb.Group{Name: g.Name, LastID: g.LastDelivered.RDB(), EntriesRead: g.EntriesRead}, map[int64]int{}
		for i, c := range s.Consumers(g) {
			out.Consumers, places[c.Number] = append(out.Consumers, rdb.Consumer{Name: c.Name, SeenAt: c.Seen, ActiveAt: c.Active}), i
		}
		for _, d := range s.Deliveries(s.RowsOf(g.Pending())) {
			if _, owned := places[d.OwnerID]; !owned {
				o.Tx.Refuse(ErrDamaged)
				break
			}
			out.Pending = append(out.Pending, rdb.Pending{ID: d.ID.RDB(), Consumer: places[d.OwnerID], DeliveredAt: d.At, Deliveries: uint64(d.Count)})
		}
		v.Groups = append(v.Groups, out)
	}
	return v
}

// FillStream replaces a key's value with one that does not expire. Its names and IDs must not repeat.
func (o *Object) FillStream(v *rdb.StreamValue) {
	o.Become(layout.StreamKind)
	s := &Stream{o, layout.StreamSummary{Length: len(v.Entries), Added: int64(v.EntriesAdded), LastID: importedID(v.LastID), MaxDeleted: importedID(v.MaxDeletedID)}}
	all := make([]layout.Entry, 0, len(v.Entries))
	for _, in := range v.Groups {
		g := &Group{Name: in.Name, Number: s.Number(in.Name), LastDelivered: importedID(in.LastID), EntriesRead: in.EntriesRead}
		all = append(all, g.Row())
		consumers := make([]Consumer, len(in.Consumers))
		for i, c := range in.Consumers {
			consumers[i] = Consumer{g, c.Name, s.Number(c.Name), c.SeenAt, c.ActiveAt}
			all = append(all, consumers[i].Row())
		}
		for i := 0; i < len(in.Pending) && o.Tx.Step(); i++ {
			p, c := in.Pending[i], &consumers[in.Pending[i].Consumer]
			d := Delivery{importedID(p.ID), p.DeliveredAt, int64(p.Deliveries), c.Number, c.Name}
			all = append(all, layout.Entry{Name: g.Pending().At(d.ID), Value: d.Value()}, layout.Entry{Name: c.Owned().At(d.ID)})
		}
	}
	for _, e := range v.Entries {
		all = append(all, layout.Entry{Name: EntryRows.At(importedID(e.ID)), Value: EncodeFields(e.Fields)})
	}
	slices.SortFunc(all, func(a, b layout.Entry) int { return bytes.Compare(a.Name, b.Name) })
	s.SaveSummary()
	o.Fill(all)
}
