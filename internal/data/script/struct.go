package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// This file is the struct library, with the sizes of a little-endian machine of 64 bits.

// A layout reads a format, one field at a time.
type layout struct {
	f         lua.Frame
	function  string
	rest      string
	bigEndian bool
	alignment int

	// These describe the current field.
	code byte
	size int
}

var fieldSizes = [256]int{'b': 1, 'B': 1, 'x': 1, 'h': 2, 'H': 2, 'f': 4, 'l': 8, 'L': 8, 'T': 8, 'd': 8}

func (m *machine) newLayout(f lua.Frame, function string) *layout {
	format := stringArg(f, 0)
	m.reserve(f, float64(len(format)*cellBytes))
	return &layout{f: f, function: function, rest: format, alignment: 1}
}

func (l *layout) refuse(arg int, reason string) {
	raise(l.f, "bad argument #%d to '%s' (%s)", arg+1, l.function, reason)
}

// next moves to the next field, and reports whether there is one.
func (l *layout) next() bool {
	const maxIntegerBytes = 32
	for l.rest != "" {
		l.code, l.rest = l.rest[0], l.rest[1:]
		switch l.size = fieldSizes[l.code]; l.code {
		case ' ':
		case '<', '>', '=':
			l.bigEndian = l.code == '>'
		case '!':
			if l.alignment = l.number(8); l.alignment&(l.alignment-1) != 0 || l.alignment == 0 {
				raise(l.f, "alignment %d is not a power of 2", l.alignment)
			}
		case 'c':
			l.size = l.number(1)
			return true
		case 'i', 'I':
			if l.size = l.number(4); l.size > maxIntegerBytes {
				raise(l.f, "integral size %d is larger than limit of %d", l.size, maxIntegerBytes)
			}
			return true
		default:
			if l.size == 0 && l.code != 's' {
				l.refuse(0, "invalid format option '"+string(l.code)+"'")
			}
			return true
		}
	}
	return false
}

func (l *layout) number(otherwise int) int {
	end := span(l.rest, 0, isDigit)
	if end == 0 {
		return otherwise
	}
	n, err := strconv.ParseInt(l.rest[:end], 10, 32)
	if l.rest = l.rest[end:]; err != nil {
		raise(l.f, "integral size overflow")
	}
	return int(n)
}

// padding returns the bytes that precede the field, if it would start at an offset.
func (l *layout) padding(offset int) int {
	if l.size == 0 || l.code == 'c' {
		return 0
	}
	unit := min(l.size, l.alignment)
	return (unit - offset&(unit-1)) & (unit - 1)
}

// shift returns the place in a number of the field's i'th byte.
func (l *layout) shift(i int) int {
	if l.bigEndian {
		i = l.size - 1 - i
	}
	return 8 * i
}

func (m *machine) structLibrary() functions {
	return functions{"pack": m.packStruct, "unpack": m.unpackStruct, "size": func(f lua.Frame) lua.Outcome {
		size := 0
		for l := m.newLayout(f, "size"); l.next(); size += l.padding(size) + l.size {
			if l.code == 's' {
				l.refuse(0, "option 's' has no fixed size")
			} else if l.code == 'c' && l.size == 0 {
				l.refuse(0, "option 'c0' has no fixed size")
			}
		}
		return f.ReturnNumber(float64(size))
	}}
}

func (m *machine) packStruct(f lua.Frame) lua.Outcome {
	e := encoder{machine: m, f: f}
	for l, arg := m.newLayout(f, "pack"), 1; l.next(); arg++ {
		e.out = append(e.out, make([]byte, l.padding(len(e.out)))...)
		var bits uint64
		switch l.code {
		case 'x':
			arg--
		case 'c', 's':
			text := stringArg(f, arg)
			if len(text) < l.size {
				l.refuse(arg, "string too short")
			} else if l.size > 0 {
				text = text[:l.size]
			}
			e.grow(len(text))
			if e.out = append(e.out, text...); l.code == 's' {
				e.out = append(e.out, 0)
			}
			continue
		case 'f':
			bits = uint64(math.Float32bits(float32(numberArg(f, arg))))
		case 'd':
			bits = math.Float64bits(numberArg(f, arg))
		default:
			if n := numberArg(f, arg); n >= 1<<63 && n < 1<<64 {
				bits = uint64(n)
			} else {
				bits = uint64(truncate(n))
			}
		}
		for i := range l.size {
			e.out = append(e.out, byte(bits>>l.shift(i)))
		}
	}
	return e.result()
}

func (m *machine) unpackStruct(f lua.Frame) lua.Outcome {
	l, data, at := m.newLayout(f, "unpack"), stringArg(f, 1), intArg(f, 2, 1)-1
	if at < 0 {
		l.refuse(2, "offset must be 1 or greater")
	}
	var values []lua.Value // whose strings are copies, as the heap counts only the part of one that is in view
	for ; l.next(); at += l.size {
		if l.code == 'c' && l.size == 0 { // the number before it is its size
			n, ok := 0.0, false
			if last := len(values) - 1; last >= 0 {
				if n, ok = values[last].AsNumber(); !ok {
					text, _ := values[last].AsString()
					size, err := strconv.Atoi(strings.TrimSpace(text))
					n, ok = float64(size), err == nil
				}
				values = values[:last]
			}
			if !ok {
				raise(f, "format 'c0' needs a previous size")
			}
			l.size = int(truncate(n))
		}
		if at += l.padding(at); l.size < 0 || at < 0 || at > len(data) || l.size > len(data)-at {
			l.refuse(1, "data string too short")
		}
		switch l.code {
		case 'x':
		case 'c':
			values = append(values, lua.String(strings.Clone(data[at:at+l.size])))
		case 's':
			text, _, ended := strings.Cut(data[at:], "\x00")
			if !ended {
				raise(f, "unfinished string in data")
			}
			values, l.size = append(values, lua.String(strings.Clone(text))), len(text)+1
		default:
			values = append(values, lua.Number(l.decode(data[at:])))
		}
	}
	return f.ReturnValues(append(values, lua.Number(float64(at+1)))...)
}

// decode reads a field that is a number.
func (l *layout) decode(data string) float64 {
	var bits uint64
	for i := range l.size {
		bits |= uint64(data[i]) << l.shift(i)
	}
	switch spare := 64 - 8*min(l.size, 8); {
	case l.code == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case l.code == 'd':
		return math.Float64frombits(bits)
	case l.code >= 'a':
		return float64(int64(bits<<spare) >> spare)
	}
	return float64(bits)
}
