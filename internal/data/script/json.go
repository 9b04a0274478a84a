package script

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/mmcdole/lunar"
)

// This file is cjson. Go's own package would not do: it mends bytes that are not UTF-8,
// and scripts store what cjson prints, down to its escapes and digits.

type jsonOptions struct {
	encodeDepth, decodeDepth, precision    int
	sparseConvert, sparseRatio, sparseSafe int
	encodeInvalid, decodeInvalid           int
	keepBuffer                             int
}

func (o *jsonOptions) all() []*int {
	return []*int{&o.encodeDepth, &o.decodeDepth, &o.precision, &o.sparseConvert, &o.sparseRatio, &o.sparseSafe, &o.encodeInvalid, &o.decodeInvalid, &o.keepBuffer}
}

const maxJSONDepth = 1000

var defaultJSON = jsonOptions{encodeDepth: maxJSONDepth, decodeDepth: maxJSONDepth, precision: 14, sparseRatio: 2, sparseSafe: 10, decodeInvalid: 1, keepBuffer: 1}

// The values of a switch.
const (
	off = iota
	on
	asNull
)

// jsonSettings last until the script ends. Each sets what it is given, and returns what then holds.
func (m *machine) jsonSettings() functions {
	number := func(f lua.Frame, i int, setting *int, low, high int) lua.Value {
		n := intArg(f, i, *setting)
		if n < low || n > high {
			f.ThrowArgError(i, fmt.Sprintf("expected integer between %d and %d", low, high))
		}
		*setting = n
		return lua.Number(float64(n))
	}
	toggle := func(f lua.Frame, setting *int) lua.Value {
		if truth, ok := f.Bool(0); ok {
			*setting = map[bool]int{true: on}[truth]
		} else if !f.IsMissingOrNil(0) {
			if *setting, ok = map[string]int{"off": off, "on": on, "null": asNull}[stringArg(f, 0)]; !ok {
				f.ThrowArgError(0, "invalid option")
			}
		}
		if *setting == asNull {
			return lua.String("null")
		}
		return lua.Bool(*setting == on)
	}
	ranged := func(setting *int, high int) lua.NativeFunc {
		return func(f lua.Frame) lua.Outcome { return f.ReturnValue(number(f, 0, setting, 1, high)) }
	}
	switched := func(setting *int) lua.NativeFunc {
		return func(f lua.Frame) lua.Outcome { return f.ReturnValue(toggle(f, setting)) }
	}
	o := &m.json
	return functions{
		"encode_max_depth": ranged(&o.encodeDepth, math.MaxInt32), "decode_max_depth": ranged(&o.decodeDepth, math.MaxInt32),
		"encode_number_precision": ranged(&o.precision, 14), "encode_keep_buffer": switched(&o.keepBuffer),
		"encode_invalid_numbers": switched(&o.encodeInvalid), "decode_invalid_numbers": switched(&o.decodeInvalid),
		"encode_sparse_array": func(f lua.Frame) lua.Outcome {
			return f.ReturnValues(toggle(f, &o.sparseConvert), number(f, 1, &o.sparseRatio, 0, math.MaxInt32), number(f, 2, &o.sparseSafe, 0, math.MaxInt32))
		},
	}
}

func (m *machine) jsonFunctions() functions {
	oneArgument := func(f lua.Frame, name string) {
		if f.ArgumentCount() != 1 {
			raise(f, "bad argument #1 to '%s' (expected 1 argument)", name)
		}
	}
	return functions{
		// json_swap puts some settings in force, or else the defaults, and returns those that were.
		"json_swap": func(f lua.Frame) lua.Outcome {
			var old []byte
			for _, setting := range m.json.all() {
				old = binary.BigEndian.AppendUint32(old, uint32(*setting))
			}
			m.json = defaultJSON
			if given, ok := f.String(0); ok {
				for i, setting := range m.json.all() {
					*setting = int(binary.BigEndian.Uint32([]byte(given[4*i:])))
				}
			}
			return f.ReturnString(string(old))
		},
		"json_begin": func(f lua.Frame) lua.Outcome {
			oneArgument(f, "encode")
			return m.beginWalk(f, min(m.json.encodeDepth, maxJSONDepth), true)
		},
		"json_encode": func(f lua.Frame) lua.Outcome {
			e := encoder{machine: m, f: f}
			e.jsonValue(0)
			return e.result()
		},
		"json_decode": func(f lua.Frame) lua.Outcome {
			oneArgument(f, "decode")
			d := jsonDecoder{machine: m, f: f, text: stringArg(f, 0)}
			m.reserve(f, float64(len(d.text)))
			m.toLua.reset()
			if d.value(0); d.peek() != 0 || d.at < len(d.text) {
				d.expected("the end")
			}
			return m.pull(f)
		},
	}
}

func (e *encoder) jsonValue(i int) {
	e.grow(0)
	switch n := e.fromLua.nodes[i]; n.kind {
	case lua.NilKind, lua.UserDataKind: // the only userdata is cjson.null
		e.out = append(e.out, "null"...)
	case lua.BoolKind:
		e.out = strconv.AppendBool(e.out, n.scalar.Truth())
	case lua.NumberKind:
		e.jsonNumber(n.scalar)
	case lua.StringKind:
		e.jsonString(n.scalar)
	case lua.TableKind:
		e.jsonTable(i)
	default:
		raise(e.f, "Cannot serialise %s: type not supported", n.kind)
	}
}

func (e *encoder) jsonNumber(v lua.Value) {
	switch n, _ := v.AsNumber(); {
	case !math.IsNaN(n) && !math.IsInf(n, 0):
		e.out = strconv.AppendFloat(e.out, n, 'g', e.json.precision, 64)
	case e.json.encodeInvalid == off:
		raise(e.f, "Cannot serialise number: must not be NaN or Inf")
	case e.json.encodeInvalid == asNull:
		e.out = append(e.out, "null"...)
	default:
		e.out = appendNumber(e.out, n)
	}
}

// These bytes have escapes of one letter.
const jsonEscaped, jsonEscapes = "\"\\/\b\f\n\r\t", `"\/bfnrt`

func (e *encoder) jsonString(v lua.Value) {
	const hex = "0123456789abcdef"
	text, _ := v.AsString()
	e.grow(len(text))
	e.out = append(e.out, '"')
	for {
		plain := span(text, 0, func(c byte) bool { return c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f })
		if e.out = append(e.out, text[:plain]...); plain == len(text) {
			break
		}
		c := text[plain]
		if i := strings.IndexByte(jsonEscaped, c); i >= 0 {
			e.out = append(e.out, '\\', jsonEscapes[i])
		} else {
			e.out = append(e.out, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
		text = text[plain+1:]
		e.grow(0)
	}
	e.out = append(e.out, '"')
}

func (e *encoder) jsonTable(table int) {
	w, o := &e.fromLua, &e.json
	count, length := w.shape(table)
	if o.sparseRatio > 0 && length > count*o.sparseRatio && length > o.sparseSafe {
		if length = -1; o.sparseConvert == off {
			raise(e.f, "Cannot serialise table: excessively sparse array")
		}
	}
	if length > 0 {
		e.grow(8 * length)
		separator := byte('[')
		for _, element := range w.elements(table, length) {
			if e.out, separator = append(e.out, separator), ','; element == 0 {
				e.out = append(e.out, "null"...)
			} else {
				e.jsonValue(element)
			}
		}
		e.out = append(e.out, ']')
		return
	}
	e.out = append(e.out, '{')
	for key, value := range w.pairs(table) {
		if key != table+1 {
			e.out = append(e.out, ',')
		}
		switch k := w.nodes[key]; k.kind {
		case lua.StringKind:
			e.jsonString(k.scalar)
		case lua.NumberKind:
			e.out = append(e.out, '"')
			e.jsonNumber(k.scalar)
			e.out = append(e.out, '"')
		default:
			raise(e.f, "Cannot serialise %s: table key must be a number or string", k.kind)
		}
		e.out = append(e.out, ':')
		e.jsonValue(value)
	}
	e.out = append(e.out, '}')
}

type jsonDecoder struct {
	*machine
	f    lua.Frame
	text string
	at   int
}

// peek skips blanks, and returns the next byte, or zero at the end.
func (d *jsonDecoder) peek() byte {
	d.at = span(d.text, d.at, func(c byte) bool { return c == ' ' || c == '\t' || c == '\n' || c == '\r' })
	if d.at == len(d.text) {
		return 0
	}
	return d.text[d.at]
}

func (d *jsonDecoder) take(c byte) bool {
	if d.peek() != c {
		return false
	}
	d.at++
	return true
}

var jsonTokens = map[byte]string{
	0: "T_END", '{': "T_OBJ_BEGIN", '}': "T_OBJ_END", '[': "T_ARR_BEGIN", ']': "T_ARR_END", '"': "T_STRING", ':': "T_COLON", ',': "T_COMMA",
}

func (d *jsonDecoder) expected(what string) {
	found := cmp.Or(jsonTokens[d.peek()], "invalid token")
	if c := d.peek(); isDigit(c) || c == '-' {
		found = "T_NUMBER"
	}
	d.fail(what, found)
}

func (d *jsonDecoder) fail(expected, found string) {
	raise(d.f, "Expected %s but found %s at character %d", expected, found, d.at+1)
}

func (d *jsonDecoder) value(depth int) {
	b := &d.toLua
	d.checkCells(d.f, len(b.cells))
	switch c := d.peek(); c {
	case '"':
		b.text(d.string())
	case '[', '{':
		if d.at++; depth >= min(d.json.decodeDepth, maxJSONDepth) {
			raise(d.f, "Found too many nested data structures (%d) at character %d", depth+1, d.at)
		}
		d.table(c == '{', depth+1)
	default:
		d.literal()
	}
}

func (d *jsonDecoder) table(object bool, depth int) {
	b, end, what := &d.toLua, byte(']'), "comma or array end"
	if object {
		end, what = '}', "comma or object end"
	}
	for table, first := b.table(0, 0), true; !d.take(end); first = false {
		if !first && !d.take(',') {
			d.expected(what)
		}
		if object {
			if d.peek() != '"' {
				d.expected("object key string")
			}
			if d.value(depth); !d.take(':') {
				d.expected("colon")
			}
			b.cells[table].pairs++
		} else {
			b.cells[table].length++
		}
		d.value(depth)
	}
}

func (d *jsonDecoder) literal() {
	end := span(d.text, d.at, func(c byte) bool { return isWordByte(c) || c == '-' || c == '+' || c == '.' })
	switch word := d.text[d.at:end]; word {
	case "true", "false":
		d.toLua.add(lua.Bool(word == "true"))
	case "null":
		d.toLua.add(d.null)
	default:
		if strings.ContainsAny(word, "xX") { // Go's hexadecimal needs an exponent
			word += "p0"
		}
		n, err := strconv.ParseFloat(word, 64)
		if err != nil && !math.IsInf(n, 0) || word[0] == '.' || strings.Contains(word, "_") {
			d.expected("value")
		}
		digits := strings.TrimPrefix(word, "-")
		if d.json.decodeInvalid == off && (!isDigit(digits[0]) || len(digits) > 1 && digits[0] == '0' && digits[1] != '.' && digits[1]|0x20 != 'e') {
			d.fail("value", "invalid number")
		}
		d.toLua.number(n)
	}
	d.at = end
}

func (d *jsonDecoder) string() string {
	var out []byte
	for d.at++; ; {
		start := d.at
		d.at = span(d.text, start, func(c byte) bool { return c != '"' && c != '\\' && c != 0 })
		if d.at == len(d.text) || d.text[d.at] == 0 {
			d.fail("value", "unexpected end of string")
		}
		if out = append(out, d.text[start:d.at]...); d.take('"') {
			return string(out)
		}
		if strings.HasPrefix(d.text[d.at:], `\u`) {
			out = utf8.AppendRune(out, d.unicodeEscape())
		} else if i := strings.IndexAny(jsonEscapes, d.text[d.at+1:min(d.at+2, len(d.text))]); i >= 0 {
			out, d.at = append(out, jsonEscaped[i]), d.at+2
		} else {
			d.fail("value", "invalid escape code")
		}
	}
}

func (d *jsonDecoder) unicodeEscape() rune {
	const size = len(`\u0000`)
	unit := func(at int) rune {
		if at+size <= len(d.text) && d.text[at:at+2] == `\u` {
			if n, err := strconv.ParseUint(d.text[at+2:at+size], 16, 16); err == nil {
				return rune(n)
			}
		}
		return -1
	}
	r, units := unit(d.at), 1
	if utf16.IsSurrogate(r) {
		r, units = utf16.DecodeRune(r, unit(d.at+size)), 2
	}
	if r < 0 || units == 2 && r == utf8.RuneError {
		d.fail("value", "invalid unicode escape code")
	}
	d.at += units * size
	return r
}
