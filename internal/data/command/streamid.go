package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

const errStreamID engine.Error = "ERR Invalid stream ID specified as stream command argument"

func (r *Runner) addID(id layout.StreamID) {
	var text [41]byte
	r.addBulk(id.AppendText(text[:0]))
}

// parseID reads "millis-sequence", or "millis", which gets the given sequence.
func parseID(word []byte, sequence uint64) (layout.StreamID, error) {
	millis, rest, full := bytes.Cut(word, []byte("-"))
	id, ok := layout.StreamID{Sequence: sequence}, false
	if id.Millis, ok = parseIDPart(millis); ok && full {
		id.Sequence, ok = parseIDPart(rest)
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
func parseEdge(word []byte, sequence uint64) (layout.StreamID, error) {
	switch string(word) {
	case "-":
		return layout.StreamID{}, nil
	case "+":
		return layout.MaxStreamID, nil
	}
	return parseID(word, sequence)
}

// parseStart and parseStop read the ends of a range, which ( makes exclusive.
func parseStart(word []byte) (layout.StreamID, error) {
	if len(word) < 2 || word[0] != '(' {
		return parseEdge(word, 0)
	}
	id, err := parseID(word[1:], 0)
	if err == nil && id == layout.MaxStreamID {
		err = engine.Error("ERR invalid start ID for the interval")
	}
	return id.Next(), err
}

func parseStop(word []byte) (layout.StreamID, error) {
	if len(word) < 2 || word[0] != '(' {
		return parseEdge(word, math.MaxUint64)
	}
	id, err := parseID(word[1:], math.MaxUint64)
	if err == nil && id.Zero() {
		err = engine.Error("ERR invalid end ID for the interval")
	}
	return id.Previous(), err
}

func parseIDRange(start, stop []byte) (from, to layout.StreamID, err error) {
	if from, err = parseStart(start); err == nil {
		to, err = parseStop(stop)
	}
	return from, to, err
}

func parseIDs(words [][]byte) (ids []layout.StreamID, err error) {
	ids = make([]layout.StreamID, len(words))
	for i := 0; i < len(words) && err == nil; i++ {
		ids[i], err = parseID(words[i], 0)
	}
	return ids, err
}
