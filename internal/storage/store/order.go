package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// A loggedWrite stands for a record during sorting. It carries the start of the
// name, which settles most comparisons without a visit to the record.
type loggedWrite struct {
	high, low uint64
	place     int // in the memtable
}

func newLoggedWrite(name []byte, place int) loggedWrite {
	if len(name) < 16 {
		var start [16]byte
		copy(start[:], name)
		name = start[:]
	}
	return loggedWrite{binary.BigEndian.Uint64(name), binary.BigEndian.Uint64(name[8:]), place}
}

func (w loggedWrite) in(m *memtable) record { return m.record(w.place) }

// A sorter finds the newest write of each name, in the order of names. It reuses its memory.
//
// Most names begin with a space and four bytes of hash. So it first sorts plain integers, of those
// and each write's place, which is several times as quick as calling a comparison. What then shares
// a beginning is nearly always one name's writes, or else one collection's members.
type sorter struct {
	keys   []uint64
	sorted []loggedWrite
}

const placeBits = 24

// newest takes writes in the order of their memtable, and overwrites them with its result.
func (s *sorter) newest(m *memtable, writes []loggedWrite) []loggedWrite {
	if len(writes) >= 1<<placeBits {
		return appendNewest(writes[:0], m, writes)
	}
	s.keys, s.sorted = s.keys[:0], s.sorted[:0]
	for i, w := range writes {
		s.keys = append(s.keys, w.high>>placeBits<<placeBits|uint64(i))
	}
	slices.Sort(s.keys)
	for _, key := range s.keys {
		s.sorted = append(s.sorted, writes[key%(1<<placeBits)])
	}
	newest := writes[:0]
	for rest := s.sorted; len(rest) > 0; {
		n, alike := 1, true
		for ; n < len(rest) && (rest[n].high^rest[0].high)>>placeBits == 0; n++ {
			alike = alike && sameName(m, rest[0], rest[n])
		}
		if alike {
			newest = append(newest, rest[n-1])
		} else {
			newest = appendNewest(newest, m, rest[:n])
		}
		rest = rest[n:]
	}
	return newest
}

func sameName(m *memtable, a, b loggedWrite) bool {
	return a.high == b.high && a.low == b.low && bytes.Equal(a.in(m).name(), b.in(m).name())
}

// appendNewest is the plain way, and reorders the writes.
func appendNewest(newest []loggedWrite, m *memtable, writes []loggedWrite) []loggedWrite {
	slices.SortFunc(writes, func(a, b loggedWrite) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(compareRecords(a.in(m), b.in(m)), b.place-a.place)
	})
	return append(newest, slices.CompactFunc(writes, func(a, b loggedWrite) bool { return sameName(m, a, b) })...)
}
