package session

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// An entry is what a session has seen of one shard. It is used in its encoded
// form, since a request looks into one entry and only copies the others:
//
//	size (1) | shard (2) | stamp (10) | lanes present (1) | positions (varints) | marks (4 each)
//
// The marks are left out if all are zero, as in the tokens of format 4 and earlier.
type entry []byte

const (
	shardAt     = 1
	processAt   = 3
	ticksAt     = 9
	lanesAt     = 13
	positionsAt = 14
	markBytes   = 4

	// overflowShard marks a last entry that stands for all that did not fit.
	overflowShard topology.Shard = topology.Slots
	overflowBytes                = positionsAt

	// partialFlag marks a shard that was listed after an overflow. It may have
	// been among those dropped, so its entry is whole only once the overflow
	// has expired.
	partialFlag = 1 << 15
)

// A token's date has the form of a first entry, for a shard that cannot exist, so that v0.6.0 accepts the token. It is in
// place of the process, and the ticks are all ones. That release may move, change or drop it, and then it counts as unknown.
const (
	dateShard      = overflowShard + 1
	dateEntryBytes = positionsAt
	// unknownDate is before any order that gave up data.
	unknownDate lane.Date = 1
)

func appendDate(b []byte, date lane.Date) []byte {
	if date == unknownDate {
		return b
	}
	var millis [8]byte
	binary.LittleEndian.PutUint64(millis[:], uint64(date))
	return appendEntry(b, dateShard, false, stamp{processID(millis[:]), math.MaxUint32}, &lane.Cursor{})
}

func cutDate(entries []byte) (date lane.Date, rest []byte) {
	e := entry(entries)
	if len(e) < dateEntryBytes || e[0] != dateEntryBytes || e.shard() != dateShard || e.stamp().ticks != math.MaxUint32 {
		return unknownDate, entries
	}
	var millis [8]byte
	copy(millis[:], e[processAt:ticksAt])
	return lane.Date(binary.LittleEndian.Uint64(millis[:])), entries[dateEntryBytes:]
}

// A stamp is a moment by which an entry, and every entry after it, had been
// seen. Only the process that it names can tell how long ago that was.
type stamp struct {
	process processID
	ticks   uint32
}

// processID is drawn at random by every process that issues tokens.
type processID [ticksAt - processAt]byte

// tick is the unit of a stamp, which wraps after 34 years of uptime.
const tick = 250 * time.Millisecond

func appendEntry(b []byte, shard topology.Shard, partial bool, at stamp, seen *lane.Cursor) []byte {
	start := len(b)
	b = append(b, make([]byte, positionsAt)...)
	var lanes byte
	for i, position := range seen.Positions {
		if position != 0 {
			lanes |= 1 << i
			b = binary.AppendUvarint(b, uint64(position))
		}
	}
	for i, position := range seen.Positions {
		if position != 0 && seen.Marks != (lane.TenureIDs{}) {
			b = binary.LittleEndian.AppendUint32(b, uint32(seen.Marks[i]))
		}
	}
	if partial {
		shard |= partialFlag
	}
	e := entry(b[start:])
	e[0], e[lanesAt] = byte(len(e)), lanes
	binary.LittleEndian.PutUint16(e[shardAt:], uint16(shard))
	e.setStamp(at)
	return b
}

// find checks a list's framing, and returns the shard's entry if it has one.
func find(entries []byte, shard topology.Shard) (found entry, overflowed, ok bool) {
	for len(entries) > 0 {
		if size := int(entries[0]); size < positionsAt || size > len(entries) {
			return nil, false, false
		}
		var e entry
		switch e, entries = cut(entries); e.shard() {
		case overflowShard:
			overflowed = true
		case shard:
			found = e
		}
	}
	return found, overflowed, true
}

// cut takes the first entry of a list that find has checked.
func cut(entries []byte) (first entry, rest []byte) {
	return entries[:entries[0]], entries[entries[0]:]
}

func (e entry) shard() topology.Shard {
	return topology.Shard(binary.LittleEndian.Uint16(e[shardAt:]) &^ partialFlag)
}

func (e entry) partial() bool { return binary.LittleEndian.Uint16(e[shardAt:])&partialFlag != 0 }

func (e entry) stamp() stamp {
	return stamp{processID(e[processAt:]), binary.LittleEndian.Uint32(e[ticksAt:])}
}

func (e entry) setStamp(s stamp) {
	*(*processID)(e[processAt:]) = s.process
	binary.LittleEndian.PutUint32(e[ticksAt:], s.ticks)
}

func (e entry) read(v *lane.Vector, marks *lane.TenureIDs) (ok bool) {
	rest := e[positionsAt:]
	for i, lanes := 0, e[lanesAt]; lanes != 0; i, lanes = i+1, lanes>>1 {
		if lanes&1 != 0 {
			position, n := binary.Uvarint(rest)
			if n <= 0 {
				return false
			}
			v[i], rest = lane.Position(position), rest[n:]
		}
	}
	if len(rest) != markBytes*bits.OnesCount8(e[lanesAt]) {
		return len(rest) == 0
	}
	for i := range marks {
		if e[lanesAt]&(1<<i) != 0 {
			marks[i], rest = lane.TenureID(binary.LittleEndian.Uint32(rest)), rest[markBytes:]
		}
	}
	return true
}
