package command

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// This file converts a whole stream, for DUMP and RESTORE.

func (a streamID) exported() rdb.ID { return rdb.ID{Millis: a.millis, Sequence: a.sequence} }

func importedID(id rdb.ID) streamID { return streamID{id.Millis, id.Sequence} }

func (o *object) streamValue() *rdb.StreamValue {
	s := o.asStream()
	v := &rdb.StreamValue{LastID: s.lastID.exported(), MaxDeletedID: s.maxDeleted.exported(), EntriesAdded: uint64(s.added)}
	all := o.gather() // which bounds the memory of the rest too
	if len(all) != o.count {
		return v
	}
	for _, e := range all[o.count-s.length:] {
		out := rdb.StreamEntry{ID: idOf(e.name).exported()}
		for field := range page(e.value).all {
			out.Fields = append(out.Fields, field.name, field.value)
		}
		v.Entries = append(v.Entries, out)
	}
	for _, g := range s.groups() {
		out, places := rdb.Group{Name: g.name, LastID: g.lastDelivered.exported(), EntriesRead: g.entriesRead}, map[int64]int{}
		for i, c := range s.consumers(g) {
			out.Consumers, places[c.number] = append(out.Consumers, rdb.Consumer{Name: c.name, SeenAt: c.seen, ActiveAt: c.active}), i
		}
		for _, d := range s.deliveries(s.rowsOf(g.pending())) {
			if _, owned := places[d.ownerID]; !owned {
				o.r.refuse(errDamaged)
				break
			}
			out.Pending = append(out.Pending, rdb.Pending{ID: d.id.exported(), Consumer: places[d.ownerID], DeliveredAt: d.at, Deliveries: uint64(d.count)})
		}
		v.Groups = append(v.Groups, out)
	}
	return v
}

// fillStream replaces a key's value with one that does not expire. Its names and IDs must not repeat.
func (o *object) fillStream(v *rdb.StreamValue) {
	o.become(streamKind)
	s := &stream{o, streamSummary{length: len(v.Entries), added: int64(v.EntriesAdded), lastID: importedID(v.LastID), maxDeleted: importedID(v.MaxDeletedID)}}
	all := make([]entry, 0, len(v.Entries))
	for _, in := range v.Groups {
		g := &group{name: in.Name, number: s.number(in.Name), lastDelivered: importedID(in.LastID), entriesRead: in.EntriesRead}
		all = append(all, g.row())
		consumers := make([]consumer, len(in.Consumers))
		for i, c := range in.Consumers {
			consumers[i] = consumer{g, c.Name, s.number(c.Name), c.SeenAt, c.ActiveAt}
			all = append(all, consumers[i].row())
		}
		for i := 0; i < len(in.Pending) && o.r.step(); i++ {
			p, c := in.Pending[i], &consumers[in.Pending[i].Consumer]
			d := delivery{importedID(p.ID), p.DeliveredAt, int64(p.Deliveries), c.number, c.name}
			all = append(all, entry{g.pending().at(d.id), d.value()}, entry{name: c.owned().at(d.id)})
		}
	}
	for _, e := range v.Entries {
		all = append(all, entry{entryRows.at(importedID(e.ID)), encodeFields(e.Fields)})
	}
	slices.SortFunc(all, func(a, b entry) int { return bytes.Compare(a.name, b.name) })
	s.saveSummary()
	o.fill(all)
}
