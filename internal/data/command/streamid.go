package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
)

// A streamID names an entry of a stream: Unix milliseconds, and a sequence within those.
type streamID struct{ millis, sequence uint64 }

var maxStreamID = streamID{math.MaxUint64, math.MaxUint64}

const (
	streamIDBytes            = 16
	errStreamID   replyError = "ERR Invalid stream ID specified as stream command argument"
)

func (a streamID) compare(b streamID) int {
	return cmp.Or(cmp.Compare(a.millis, b.millis), cmp.Compare(a.sequence, b.sequence))
}

func (a streamID) before(b streamID) bool { return a.compare(b) < 0 }
func (a streamID) zero() bool             { return a == streamID{} }

// next and previous wrap around at the ends.
func (a streamID) next() streamID {
	if a.sequence++; a.sequence == 0 {
		a.millis++
	}
	return a
}

func (a streamID) previous() streamID {
	if a.sequence--; a.sequence == math.MaxUint64 {
		a.millis--
	}
	return a
}

// appendTo appends the form that sorts as IDs do.
func (a streamID) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, a.millis), a.sequence)
}

// idOf returns the ID that ends a row's name.
func idOf(name []byte) streamID {
	if len(name) < streamIDBytes {
		return streamID{}
	}
	name = name[len(name)-streamIDBytes:]
	return streamID{binary.BigEndian.Uint64(name), binary.BigEndian.Uint64(name[8:])}
}

func (a streamID) appendText(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, a.millis, 10), '-'), a.sequence, 10)
}

func (r *Runner) addID(id streamID) {
	var text [41]byte
	r.addBulk(id.appendText(text[:0]))
}

// parseID reads "millis-sequence", or "millis", which gets the given sequence.
func parseID(word []byte, sequence uint64) (streamID, error) {
	millis, rest, full := bytes.Cut(word, []byte("-"))
	id, ok := streamID{sequence: sequence}, false
	if id.millis, ok = parseIDPart(millis); ok && full {
		id.sequence, ok = parseIDPart(rest)
	}
	if !ok {
		return id, errStreamID
	}
	return id, nil
}

func parseIDPart(b []byte) (uint64, bool) {
	const maxDigits = 127
	n, err := strconv.ParseUint(string(bytes.TrimPrefix(b[:min(len(b), maxDigits)], []byte("+"))), 10, 64)
	return n, err == nil && len(b) < maxDigits
}

// parseEdge is parseID, but also takes - and +.
func parseEdge(word []byte, sequence uint64) (streamID, error) {
	switch string(word) {
	case "-":
		return streamID{}, nil
	case "+":
		return maxStreamID, nil
	}
	return parseID(word, sequence)
}

// parseStart and parseStop read the ends of a range, which ( makes exclusive.
func parseStart(word []byte) (streamID, error) {
	if len(word) < 2 || word[0] != '(' {
		return parseEdge(word, 0)
	}
	id, err := parseID(word[1:], 0)
	if err == nil && id == maxStreamID {
		err = replyError("ERR invalid start ID for the interval")
	}
	return id.next(), err
}

func parseStop(word []byte) (streamID, error) {
	if len(word) < 2 || word[0] != '(' {
		return parseEdge(word, math.MaxUint64)
	}
	id, err := parseID(word[1:], math.MaxUint64)
	if err == nil && id.zero() {
		err = replyError("ERR invalid end ID for the interval")
	}
	return id.previous(), err
}

func parseIDRange(start, stop []byte) (from, to streamID, err error) {
	if from, err = parseStart(start); err == nil {
		to, err = parseStop(stop)
	}
	return from, to, err
}

func parseIDs(words [][]byte) (ids []streamID, err error) {
	ids = make([]streamID, len(words))
	for i := 0; i < len(words) && err == nil; i++ {
		ids[i], err = parseID(words[i], 0)
	}
	return ids, err
}
