package rdb

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
)

// A stream is a run of nodes, each a listpack under an id. A node begins with the numbers of its live and deleted
// entries, and with names of fields. Each entry has flags, its id's distance from the node's, its fields
// or just values for those names, and the number of its own items.
const (
	entryDeleted, entrySameFields = 1, 2
	nodeEntries                   = 100
)

const errReleasedEntries UnsupportedError = "a stream with pending entries that XNACK has released"

func (in *input) id() ID    { return ID{in.length(), in.length()} }
func (in *input) rawID() ID { return ID{in.bigEndian(8), in.bigEndian(8)} }

func (d *decoder) stream(how encoding) *StreamValue {
	s := new(StreamValue)
	for range d.each {
		key := d.nested()
		base := key.rawID()
		d.require(key.left() == 0)
		d.streamNode(s, base, d.nested().listpack())
	}
	d.length() // of the stream, which some servers have miscounted, and others load all the same
	if s.LastID, s.EntriesAdded = d.id(), uint64(len(s.Entries)); how != stream1 {
		d.id() // the first entry's
		s.MaxDeletedID, s.EntriesAdded = d.id(), max(d.length(), s.EntriesAdded)
	}
	d.require(len(s.Entries) == 0 || s.Entries[len(s.Entries)-1].ID.Compare(s.LastID) <= 0)
	for range d.each {
		g := d.group(how)
		d.require(len(s.Groups) == 0 || bytes.Compare(s.Groups[len(s.Groups)-1].Name, g.Name) < 0)
		s.Groups = append(s.Groups, g)
		d.spend(2 * itemBytes)
	}
	if how >= redisStream4 {
		d.skipProducers()
	}
	return s
}

func (d *decoder) streamNode(s *StreamValue, base ID, items [][]byte) {
	take := func(n int64) (taken [][]byte) {
		if d.require(n >= 0 && n <= int64(len(items))); d.err == nil {
			taken, items = items[:n:n], items[n:]
		}
		return taken
	}
	number := func() (n int64) {
		for _, item := range take(1) {
			var err error
			n, err = strconv.ParseInt(string(item), 10, 64)
			d.require(err == nil)
		}
		return n
	}
	take(2)
	names := take(number())
	d.require(number() == 0)
	for len(items) > 0 && d.err == nil {
		flags := number()
		e := StreamEntry{ID: ID{base.Millis + uint64(number()), base.Sequence + uint64(number())}}
		if flags&entrySameFields == 0 {
			e.Fields = take(2 * number())
		} else {
			for i, value := range take(int64(len(names))) {
				e.Fields = append(e.Fields, names[i], value)
				d.spend(uint64(itemBytes + len(names[i])))
			}
		}
		if take(1); flags&entryDeleted == 0 {
			d.require(len(e.Fields) > 0 && (len(s.Entries) == 0 || s.Entries[len(s.Entries)-1].ID.Compare(e.ID) < 0))
			s.Entries = append(s.Entries, e)
			d.room += 2 * itemBytes // an entry takes less than was spent on its four numbers
		}
	}
}

func (d *decoder) group(how encoding) Group {
	const nobody = -1
	g := Group{Name: d.text(), LastID: d.id(), EntriesRead: -1}
	if how != stream1 {
		g.EntriesRead = max(int64(d.length()), -1)
	}
	for range d.each {
		p := Pending{ID: d.rawID(), Consumer: nobody, DeliveredAt: d.signed(8), Deliveries: d.length()}
		d.require(len(g.Pending) == 0 || g.Pending[len(g.Pending)-1].ID.Compare(p.ID) < 0)
		g.Pending = append(g.Pending, p)
		d.spend(itemBytes)
	}
	owned := 0
	for range d.each {
		c := Consumer{Name: d.text(), SeenAt: d.signed(8)}
		if c.ActiveAt = c.SeenAt; how >= stream3 {
			c.ActiveAt = d.signed(8)
		}
		for range d.each {
			i, found := slices.BinarySearchFunc(g.Pending, d.rawID(), func(p Pending, id ID) int { return p.ID.Compare(id) })
			if d.require(found && g.Pending[i].Consumer == nobody); d.err == nil {
				g.Pending[i].Consumer, owned = len(g.Consumers), owned+1
			}
		}
		d.require(len(g.Consumers) == 0 || bytes.Compare(g.Consumers[len(g.Consumers)-1].Name, c.Name) < 0)
		g.Consumers = append(g.Consumers, c)
		d.spend(itemBytes)
	}
	if how >= redisStream5 {
		for range d.each {
			d.rawID()
			d.lacks, owned = errReleasedEntries, owned+1
		}
	}
	d.require(owned == len(g.Pending))
	return g
}

// skipProducers passes over the ids by which Redis 8.6 recognizes a repeated XADD, for some minutes.
func (d *decoder) skipProducers() {
	d.skipLengths(2) // limits
	for range d.each {
		d.text()
		for range d.each {
			d.text()
			d.id()
		}
	}
	d.skipLengths(2) // counters
}

func appendID(b []byte, id ID) []byte { return appendLength(appendLength(b, id.Millis), id.Sequence) }

func appendRawID(b []byte, id ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Millis), id.Sequence)
}

func appendMillis(b []byte, at int64) []byte { return binary.LittleEndian.AppendUint64(b, uint64(at)) }

func appendStream(b []byte, s *StreamValue) []byte {
	b = appendLength(b, uint64(len(s.Entries)+nodeEntries-1)/nodeEntries)
	for node := range slices.Chunk(s.Entries, nodeEntries) {
		b = appendNode(b, node)
	}
	var first ID
	if len(s.Entries) > 0 {
		first = s.Entries[0].ID
	}
	b = appendID(appendLength(b, uint64(len(s.Entries))), s.LastID)
	b = appendLength(appendID(appendID(b, first), s.MaxDeletedID), s.EntriesAdded)
	b = appendLength(b, uint64(len(s.Groups)))
	for i := range s.Groups {
		b = appendGroup(b, &s.Groups[i])
	}
	return b
}

func appendNode(b []byte, entries []StreamEntry) []byte {
	var w listpackWriter
	first := entries[0]
	w.number(int64(len(entries)))
	w.number(0)
	w.number(int64(len(first.Fields) / 2))
	for pair := range slices.Chunk(first.Fields, 2) {
		w.text(pair[0])
	}
	w.number(0)
	for _, e := range entries {
		same, before := len(e.Fields) == len(first.Fields), w.count
		for i := 0; same && i < len(e.Fields); i += 2 {
			same = bytes.Equal(e.Fields[i], first.Fields[i])
		}
		if same {
			w.number(entrySameFields)
		} else {
			w.number(0)
		}
		w.number(int64(e.ID.Millis - first.ID.Millis))
		if w.number(int64(e.ID.Sequence - first.ID.Sequence)); !same {
			w.number(int64(len(e.Fields) / 2))
		}
		for i, word := range e.Fields {
			if !same || i%2 == 1 {
				w.text(word)
			}
		}
		w.number(int64(w.count - before))
	}
	return w.appendTo(appendText(b, appendRawID(nil, first.ID)))
}

func appendGroup(b []byte, g *Group) []byte {
	b = appendLength(appendID(appendText(b, g.Name), g.LastID), uint64(g.EntriesRead))
	b = appendLength(b, uint64(len(g.Pending)))
	owned := make([][]ID, len(g.Consumers))
	for _, p := range g.Pending {
		b = appendLength(appendMillis(appendRawID(b, p.ID), p.DeliveredAt), p.Deliveries)
		owned[p.Consumer] = append(owned[p.Consumer], p.ID)
	}
	b = appendLength(b, uint64(len(g.Consumers)))
	for i, c := range g.Consumers {
		b = appendLength(appendMillis(appendMillis(appendText(b, c.Name), c.SeenAt), c.ActiveAt), uint64(len(owned[i])))
		for _, id := range owned[i] {
			b = appendRawID(b, id)
		}
	}
	return b
}
