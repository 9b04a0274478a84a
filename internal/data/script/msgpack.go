package script

import (
	"encoding/binary"
	"math"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// This file is cmsgpack, which writes each value in its shortest form.

const (
	// A table that is nested deeper is packed as nil, so that a cycle ends.
	packedDepth   = 16
	unpackedDepth = 1000
)

func (m *machine) msgpackFunctions() functions {
	// unpack returns an array of up to some values, after the offset of the next if that is wanted.
	unpack := func(f lua.Frame, most, offset int, withOffset bool) lua.Outcome {
		d := msgpackDecoder{m, f, stringArg(f, 0)}
		size, b := len(d.rest), &m.toLua
		if offset < 0 || most < 0 {
			raise(f, "Invalid request to unpack with offset of %d and limit of %d.", offset, most)
		} else if offset > size {
			raise(f, "Start offset %d greater than input length %d.", offset, size)
		}
		m.reserve(f, float64(size))
		b.reset()
		if d.rest = d.rest[offset:]; most == 0 && offset == 0 {
			most, withOffset = math.MaxInt, false
		}
		if b.table(0, 0); withOffset {
			b.cells[0].length++
			b.number(-1)
		}
		for ; d.rest != "" && most > 0; most-- {
			b.cells[0].length++
			d.value(0)
		}
		if withOffset && d.rest != "" {
			b.cells[1].scalar = lua.Number(float64(size - len(d.rest)))
		}
		return m.pull(f)
	}
	return functions{
		"msgpack_begin": func(f lua.Frame) lua.Outcome {
			if f.ArgumentCount() == 0 {
				raise(f, "bad argument #0 to 'pack' (MessagePack pack needs input.)")
			}
			return m.beginWalk(f, packedDepth, false)
		},
		"msgpack_encode": func(f lua.Frame) lua.Outcome {
			e := encoder{machine: m, f: f}
			for i := 0; i < len(m.fromLua.nodes); i = m.fromLua.nodes[i].end {
				e.packValue(i)
			}
			return e.result()
		},
		"msgpack_unpack":       func(f lua.Frame) lua.Outcome { return unpack(f, 0, 0, false) },
		"msgpack_unpack_one":   func(f lua.Frame) lua.Outcome { return unpack(f, 1, intArg(f, 1, 0), true) },
		"msgpack_unpack_limit": func(f lua.Frame) lua.Outcome { return unpack(f, int(truncate(numberArg(f, 1))), intArg(f, 2, 0), true) },
	}
}

func (e *encoder) packValue(i int) {
	w := &e.fromLua
	n := w.nodes[i]
	text, _ := n.scalar.AsString()
	switch e.grow(len(text)); {
	case n.kind == lua.BoolKind && n.scalar.Truth():
		e.out = append(e.out, 0xc3)
	case n.kind == lua.BoolKind:
		e.out = append(e.out, 0xc2)
	case n.kind == lua.NumberKind:
		number, _ := n.scalar.AsNumber()
		e.packNumber(number)
	case n.kind == lua.StringKind:
		if len(text) >= 32 && len(text) <= math.MaxUint8 {
			e.packSized(0xd9, 1, uint64(len(text)))
		} else {
			e.packLength(len(text), 0xa0, 32, 0xda)
		}
		e.out = append(e.out, text...)
	case n.kind != lua.TableKind:
		e.out = append(e.out, 0xc0)
	default:
		if count, highest := w.shape(i); count == highest {
			e.packLength(count, 0x90, 16, 0xdc)
			for _, element := range w.elements(i, count) {
				e.packValue(element)
			}
		} else {
			e.packLength(count, 0x80, 16, 0xde)
			for key, value := range w.pairs(i) {
				e.packValue(key)
				e.packValue(value)
			}
		}
	}
}

// packLength puts a length below some bound into the short tag, and any other after the long one or the next.
func (e *encoder) packLength(n int, short byte, bound int, long byte) {
	switch {
	case n < bound:
		e.out = append(e.out, short|byte(n))
	case n <= math.MaxUint16:
		e.packSized(long, 2, uint64(n))
	default:
		e.packSized(long+1, 4, uint64(n))
	}
}

func (e *encoder) packSized(tag byte, size int, n uint64) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], n)
	e.out = append(append(e.out, tag), word[8-size:]...)
}

func (e *encoder) packNumber(number float64) {
	n := truncate(number)
	switch {
	case float64(n) != number && float64(float32(number)) == number:
		e.packSized(0xca, 4, uint64(math.Float32bits(float32(number))))
	case float64(n) != number:
		e.packSized(0xcb, 8, math.Float64bits(number))
	case -32 <= n && n <= 127:
		e.out = append(e.out, byte(n))
	default:
		tag, magnitude, size := byte(0xcc), uint64(n), 1
		if n < 0 {
			tag, magnitude = 0xd0, uint64(^n)<<1
		}
		for ; size < 8 && magnitude>>(8*size) != 0; size *= 2 {
			tag++
		}
		e.packSized(tag, size, uint64(n))
	}
}

type msgpackDecoder struct {
	*machine
	f    lua.Frame
	rest string
}

func (d *msgpackDecoder) take(n uint64) (taken string) {
	if n > uint64(len(d.rest)) {
		raise(d.f, "Missing bytes in input.")
	}
	taken, d.rest = d.rest[:n], d.rest[n:]
	return taken
}

// text adds a copy. A part of the input would keep all of it alive, and the heap would count only the part.
func (d *msgpackDecoder) text(n uint64) { d.toLua.text(strings.Clone(d.take(n))) }

func (d *msgpackDecoder) unsigned(size uint64) (n uint64) {
	for _, c := range []byte(d.take(size)) {
		n = n<<8 | uint64(c)
	}
	return n
}

func (d *msgpackDecoder) value(depth int) {
	b := &d.toLua
	d.checkCells(d.f, len(b.cells))
	switch tag := d.unsigned(1); {
	case tag < 0x80 || tag >= 0xe0:
		b.number(float64(int8(tag)))
	case tag < 0x90:
		d.table(0, tag&15, depth)
	case tag < 0xa0:
		d.table(tag&15, 0, depth)
	case tag < 0xc0:
		d.text(tag & 31)
	case tag == 0xc0:
		b.add(lua.Nil())
	case tag == 0xc2 || tag == 0xc3:
		b.add(lua.Bool(tag == 0xc3))
	case tag == 0xca:
		b.number(float64(math.Float32frombits(uint32(d.unsigned(4)))))
	case tag == 0xcb:
		b.number(math.Float64frombits(d.unsigned(8)))
	case 0xcc <= tag && tag <= 0xcf:
		b.number(float64(d.unsigned(1 << (tag - 0xcc))))
	case 0xd0 <= tag && tag <= 0xd3:
		size := uint64(1) << (tag - 0xd0)
		b.number(float64(int64(d.unsigned(size)<<(64-8*size)) >> (64 - 8*size)))
	case 0xd9 <= tag && tag <= 0xdb:
		d.text(d.unsigned(1 << (tag - 0xd9)))
	case tag == 0xdc || tag == 0xdd:
		d.table(d.unsigned(2<<(tag-0xdc)), 0, depth)
	case tag == 0xde || tag == 0xdf:
		d.table(0, d.unsigned(2<<(tag-0xde)), depth)
	default:
		raise(d.f, "Bad data format in input.")
	}
}

func (d *msgpackDecoder) table(length, pairs uint64, depth int) {
	if depth == unpackedDepth {
		raise(d.f, "Found too many nested data structures (%d)", depth+1)
	}
	d.toLua.table(int(length), int(pairs))
	for range length + 2*pairs {
		d.value(depth + 1)
	}
}
