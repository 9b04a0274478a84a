package resp

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"
	"strings"
)

// Kind is the type of a reply, named by its first byte.
type Kind byte

// The kinds of reply. RESP2's missing string and missing array both parse as
// Null.
const (
	Simple    Kind = '+'
	Error     Kind = '-'
	Integer   Kind = ':'
	Bulk      Kind = '$'
	Array     Kind = '*'
	Null      Kind = '_'
	Double    Kind = ','
	Boolean   Kind = '#'
	BigNumber Kind = '('
	BulkError Kind = '!'
	Verbatim  Kind = '='
	Map       Kind = '%'
	Set       Kind = '~'
	Push      Kind = '>'
)

// A Value is one reply. It aliases the buffer that it was parsed from.
type Value struct {
	Kind Kind
	// Bytes is a scalar's content, or an aggregate's encoded elements.
	Bytes []byte
	// Int is an Integer's value.
	Int int64
	// Len counts an aggregate's elements. A map's keys and values each count.
	Len int
}

// ParseReply takes one whole reply from the start of buf, and returns it with
// its size. A size of zero means that the reply is incomplete.
func ParseReply(buf []byte) (v Value, size int, err error) {
	v, start, err := parseHead(buf)
	if start == 0 || v.Len == 0 {
		return v, start, err
	}
	size = start
	for missing := v.Len; missing > 0; missing-- {
		element, n, err := parseHead(buf[size:])
		if n == 0 || missing > len(buf) {
			return Value{}, 0, err
		}
		size += n
		missing += element.Len
	}
	v.Bytes = buf[start:size]
	return v, size, nil
}

// Next removes and returns an aggregate's first element. If there is none, it
// returns the zero Value.
func (v *Value) Next() Value {
	if v.Len == 0 {
		return Value{}
	}
	element, n, _ := ParseReply(v.Bytes) // checked when v was parsed
	v.Bytes, v.Len = v.Bytes[n:], v.Len-1
	return element
}

// Elements yields an aggregate's elements.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for rest := v; rest.Len > 0; {
			if !yield(rest.Next()) {
				return
			}
		}
	}
}

// IsError reports whether the reply is an error.
func (v Value) IsError() bool { return v.Kind == Error || v.Kind == BulkError }

// Code returns an error's first word, without the colon that may end it.
func (v Value) Code() string {
	word, _, _ := bytes.Cut(v.Bytes, []byte(" "))
	return string(bytes.TrimSuffix(word, []byte(":")))
}

// String renders the reply on one line, for people.
func (v Value) String() string { return v.render(16) }

func (v Value) render(depth int) string {
	switch v.Kind {
	case Null:
		return "nil"
	case Error, BulkError:
		return "-" + string(v.Bytes)
	case Bulk, Verbatim:
		return strconv.Quote(string(v.Bytes))
	case Array, Map, Set, Push:
		if depth == 0 {
			return "[...]"
		}
		var elements []string
		for element := range v.Elements() {
			elements = append(elements, element.render(depth-1))
		}
		return "[" + strings.Join(elements, " ") + "]"
	}
	return string(v.Bytes)
}

// parseHead takes a scalar, or the line that starts an aggregate.
func parseHead(buf []byte) (v Value, size int, err error) {
	if len(buf) == 0 {
		return Value{}, 0, nil
	}
	switch v.Kind = Kind(buf[0]); v.Kind {
	case Simple, Error, Integer, Null, Double, Boolean, BigNumber:
		return parseLine(buf)
	case Bulk, BulkError, Verbatim, Array, Map, Set, Push:
	default:
		return Value{}, 0, ProtocolError(fmt.Sprintf("unknown reply type %q", buf[0]))
	}
	length, start := parseLength(buf, 1)
	switch {
	case start == incomplete:
		return Value{}, 0, nil
	case start == malformed:
		return Value{}, 0, ProtocolError("invalid length")
	case length < 0:
		return Value{Kind: Null}, start, nil
	case v.Kind == Map:
		v.Len = 2 * length
		return v, start, nil
	case v.Kind == Array || v.Kind == Set || v.Kind == Push:
		v.Len = length
		return v, start, nil
	}
	end := start + length
	if end+2 > len(buf) {
		return Value{}, 0, nil
	}
	if buf[end] != '\r' || buf[end+1] != '\n' {
		return Value{}, 0, ProtocolError("bulk string is longer than its stated length")
	}
	v.Bytes = buf[start:end:end]
	return v, end + 2, nil
}

func parseLine(buf []byte) (v Value, size int, err error) {
	end := bytes.IndexByte(buf, '\n')
	if end < 0 {
		return Value{}, 0, nil
	}
	if buf[end-1] != '\r' {
		return Value{}, 0, ProtocolError("line does not end in CRLF")
	}
	v = Value{Kind: Kind(buf[0]), Bytes: buf[1 : end-1 : end-1]}
	if v.Kind == Integer {
		if v.Int, err = strconv.ParseInt(string(v.Bytes), 10, 64); err != nil {
			return Value{}, 0, ProtocolError("invalid integer")
		}
	}
	return v, end + 1, nil
}
