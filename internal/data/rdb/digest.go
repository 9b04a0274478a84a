package rdb

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// Digest is the same for entries that have Equal values and one expiry. An import's state file keeps it.
// It leaves out fields that expire, as it must not change unless the key is written.
func (e *Entry) Digest() uint64 {
	var d, member digester
	d.Reset()
	d.numbers(uint64(e.Type), uint64(e.ExpiresAt))
	d.texts(e.Text)
	var sum uint64 // in which order does not count
	for i, m := range e.Members {
		if m.ExpiresAt != 0 {
			continue
		}
		member.Reset()
		if member.texts(m.Name, m.Value); e.Type == List {
			member.numbers(uint64(i))
		} else if m.Score != 0 { // of either sign
			member.numbers(math.Float64bits(m.Score))
		}
		sum += member.Sum64()
	}
	if d.numbers(sum); e.Type == Stream {
		d.stream(e.Stream)
	}
	return d.Sum64()
}

type digester struct{ xxhash.Digest }

func (d *digester) numbers(all ...uint64) {
	for _, n := range all {
		var b [8]byte
		binary.LittleEndian.PutUint64(b[:], n)
		_, _ = d.Write(b[:]) // which cannot fail
	}
}

func (d *digester) texts(all ...[]byte) {
	for _, text := range all {
		d.numbers(uint64(len(text)))
		_, _ = d.Write(text) // which cannot fail
	}
}

func (d *digester) stream(s *StreamValue) {
	d.numbers(s.LastID.Millis, s.LastID.Sequence, s.MaxDeletedID.Millis, s.MaxDeletedID.Sequence, s.EntriesAdded, uint64(len(s.Entries)))
	for _, e := range s.Entries {
		d.numbers(e.ID.Millis, e.ID.Sequence, uint64(len(e.Fields)))
		d.texts(e.Fields...)
	}
	for _, g := range s.Groups {
		d.texts(g.Name)
		d.numbers(g.LastID.Millis, g.LastID.Sequence, uint64(g.EntriesRead), uint64(len(g.Consumers)), uint64(len(g.Pending)))
		for _, c := range g.Consumers {
			d.texts(c.Name)
		}
		for _, p := range g.Pending {
			d.numbers(p.ID.Millis, p.ID.Sequence, uint64(p.Consumer), uint64(p.DeliveredAt), p.Deliveries)
		}
	}
}
