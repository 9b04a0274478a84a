// Package once keeps the outcomes of ONCE ids, in files that go by date.
//
// Nearly every write leaves one, hardly any is looked up again, and all end after the same time.
// So each is appended to a file with others of its deadline, and never rewritten or deleted: every
// replica drops the whole file once that has passed. A table in memory says which ids are absent,
// and where the rest are. Once a file has stopped growing, an index beside it takes that over.
//
// An entry keeps its whole key, which names its partition, so a file can be copied without one user's.
package once

import (
	"encoding/binary"
	"time"
)

// Retention is how long an outcome is kept at least: the promised day, and a margin for clocks.
const Retention = 27 * time.Hour

const millisPerMinute = int64(time.Minute / time.Millisecond)

// An Outcome is what an id stands for. It is stored as the digest, the deadline in minutes, the
// length of the RESP2 reply, that reply, and the RESP3 reply if it differs.
type Outcome struct {
	Digest       uint64
	Deadline     int64 // Unix milliseconds
	RESP2, RESP3 []byte
}

const digestBytes = 8

// Append appends the outcome as it is stored.
func (o *Outcome) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, o.Digest)
	b = binary.AppendUvarint(b, uint64(o.Deadline/millisPerMinute))
	b = binary.AppendUvarint(b, uint64(len(o.RESP2)))
	return append(append(b, o.RESP2...), o.RESP3...)
}

// Parse reads a stored outcome, whose replies are parts of b.
func Parse(b []byte) (o Outcome, ok bool) {
	if len(b) < digestBytes {
		return o, false
	}
	minutes, n := binary.Uvarint(b[digestBytes:])
	if n <= 0 {
		return o, false
	}
	length, m := binary.Uvarint(b[digestBytes+n:])
	replies := b[digestBytes+n+max(m, 0):]
	if length == 0 || length > uint64(len(replies)) {
		return o, false
	}
	return Outcome{binary.LittleEndian.Uint64(b), int64(minutes) * millisPerMinute, replies[:length], replies[length:]}, true
}

// Overdue reports whether a stored outcome's deadline has passed.
func Overdue(stored []byte, nowMillis int64) bool {
	o, ok := Parse(stored)
	return ok && o.Deadline < nowMillis
}
