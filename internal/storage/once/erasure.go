package once

import (
	"encoding/binary"
	"time"
)

// Outcomes cannot be listed by partition, so erasing one deletes none of them. It stores a marker instead: an outcome
// with an empty id, whose deadline is after theirs. The partition's later outcomes are given deadlines after the marker's.

// markerLead is far more than the dates of a partition's successive homes differ by.
const markerLead = time.Hour

// Each marker is at least a minute after the last. Without a limit, the outcomes in between would spread over more
// files than a set can have, and no checkpoint could be written.
const longestRetention = Retention + 8*24*time.Hour

// Marker returns the one that erases a partition's outcomes so far, given the deadline of its last marker, or zero.
// There is none for now if the partition has had over ten thousand more erasures than minutes have passed.
func Marker(erasedUpTo, nowMillis int64) (marker Outcome, ok bool) {
	deadline := Deadline(erasedUpTo, nowMillis+markerLead.Milliseconds())
	return Outcome{Deadline: deadline, RESP2: []byte{0}}, deadline <= nowMillis+longestRetention.Milliseconds()
}

// Deadline returns that of a new outcome, given the deadline of its partition's marker, or zero.
func Deadline(erasedUpTo, nowMillis int64) int64 {
	return max(nowMillis+Retention.Milliseconds(), erasedUpTo+millisPerMinute)
}

// ErasedReply is what a repeat of an erased outcome's id gets.
const ErasedReply = "-ERASED the write with this ONCE id has run, and its reply was erased\r\n"

// Redacted returns a stored outcome without its replies, and without the digest of its commands.
func Redacted(stored []byte) []byte {
	o, _ := Parse(stored)
	return (&Outcome{Deadline: o.Deadline, RESP2: []byte(ErasedReply)}).Append(nil)
}

// Erased reports whether an outcome has been redacted, or is due to be by its partition's marker.
func (o *Outcome) Erased(erasedUpTo int64) bool {
	return o.Deadline <= erasedUpTo || o.Digest == 0 && string(o.RESP2) == ErasedReply
}

// markerOf returns the part of an outcome's key that is its marker's: the partition's name, after its length.
func markerOf(key []byte) []byte {
	length, size := binary.Uvarint(key)
	if size <= 0 || length > uint64(len(key)-size) {
		return nil
	}
	return key[:size+int(length)]
}

// IsMarker reports whether an outcome's key is a marker's.
func IsMarker(key []byte) bool { return len(key) > 0 && len(markerOf(key)) == len(key) }

// Markers has the latest deadline among each partition's markers so far. Its zero value has none.
type Markers struct{ latest map[string]int64 }

// Note takes any outcome, and reports whether it still counts: a marker does not once a later one has been noted.
func (m *Markers) Note(key, stored []byte) bool {
	if !IsMarker(key) {
		return true
	}
	o, _ := Parse(stored)
	if o.Deadline < m.latest[string(key)] {
		return false
	} else if m.latest == nil {
		m.latest = map[string]int64{}
	}
	m.latest[string(key)] = o.Deadline
	return true
}

// MarkerForAll returns a stored marker, with its key, that erases every outcome which an outcome's partition can have so far.
func MarkerForAll(key []byte, nowMillis int64) (markerKey, stored []byte) {
	return markerOf(key), (&Outcome{Deadline: nowMillis + longestRetention.Milliseconds() + 2*millisPerMinute, RESP2: []byte{0}}).Append(nil)
}
