package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// A Reply is what a script returned, or its error, in neither protocol yet.
type Reply struct {
	parts []part
	bytes int
}

// A part is a scalar, or the head of an aggregate.
type part struct {
	kind resp.Kind
	text string
	n    int64
}

// Size bounds the bytes that Append adds.
func (r *Reply) Size() int { return r.bytes }

// Failure returns the reply's text, if it is an error.
func (r *Reply) Failure() (text string, failed bool) {
	return r.parts[0].text, r.parts[0].kind == resp.Error
}

func (r *Reply) add(p part) {
	const framingBytes = 24
	r.parts = append(r.parts, p)
	r.bytes += framingBytes + len(p.text)
}

func (r *Reply) reset() {
	clear(r.parts)
	r.parts, r.bytes = r.parts[:0], 0
}

// Append appends the reply in one of the protocols.
func (r *Reply) Append(out []byte, resp3 bool) []byte {
	for _, p := range r.parts {
		switch {
		case p.kind == resp.Null:
			out = resp.AppendNull(out, resp3)
		case p.kind == resp.Simple:
			out = resp.AppendSimple(out, p.text)
		case p.kind == resp.Error:
			out = resp.AppendError(out, p.text)
		case p.kind == resp.Array:
			out = resp.AppendArray(out, int(p.n))
		case p.kind == resp.Map:
			out = resp.AppendMap(out, int(p.n), resp3)
		case p.kind == resp.Set:
			out = resp.AppendSet(out, int(p.n), resp3)
		case p.kind == resp.Integer, p.kind == resp.Boolean && !resp3:
			out = resp.AppendInt(out, p.n)
		case p.kind == resp.Verbatim && !resp3:
			out = resp.AppendBulkString(out, p.text[len("txt:"):])
		case p.kind == resp.Bulk || !resp3:
			out = resp.AppendBulkString(out, p.text)
		default: // RESP3's own kinds are framed like a string or a status
			start := len(out)
			if p.kind == resp.Verbatim {
				out = resp.AppendBulkString(out, p.text)
			} else {
				out = resp.AppendSimple(out, p.text)
			}
			out[start] = byte(p.kind)
		}
	}
	return out
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// replyFunctions are what the prelude takes a script's result apart with.
func (m *machine) replyFunctions() functions {
	put := func(f lua.Frame, p part) lua.Outcome {
		m.checkCells(f, len(m.reply.parts))
		m.reply.add(p)
		return f.Return()
	}
	return functions{
		// put takes values up to the first table, and returns how many those were.
		"put": func(f lua.Frame) lua.Outcome {
			n := 0
			for ; n < f.ArgumentCount() && f.Kind(n) != lua.TableKind; n++ {
				m.checkCells(f, len(m.reply.parts))
				m.reply.add(m.scalarPart(scalarArg(f, n)))
			}
			return f.ReturnNumber(float64(n))
		},
		// put_as takes the first byte of a kind of reply, and its text or number.
		"put_as": func(f lua.Frame) lua.Outcome {
			switch p := (part{kind: resp.Kind(stringArg(f, 0)[0])}); p.kind {
			case resp.Array, resp.Map, resp.Set:
				p.n = int64(numberArg(f, 1))
				return put(f, p)
			case resp.Double:
				p.text = string(appendNumber(nil, numberArg(f, 1)))
				return put(f, p)
			case resp.Verbatim:
				p.text = (stringArg(f, 2) + "   ")[:3] + ":" + stringArg(f, 1)
				m.reserve(f, float64(m.reply.bytes+len(p.text)))
				return put(f, p)
			default:
				p.text = oneLine.Replace(stringArg(f, 1))
				m.reserve(f, float64(m.reply.bytes+len(p.text)))
				return put(f, p)
			}
		},
		// describe runs as the handler of an error that no script has caught, so it knows the line.
		"describe": func(f lua.Frame) lua.Outcome {
			return f.ReturnString(m.blame(f, stringArg(f, 0)) + " script: on @" + strings.TrimSuffix(m.position(f), ": ") + ".")
		},
		"blame": func(f lua.Frame) lua.Outcome { return f.ReturnString(m.blame(f, stringArg(f, 0))) },
	}
}

// blame replaces a line of the prelude, in an error, with the line that called it.
func (m *machine) blame(f lua.Frame, text string) string {
	code, rest, found := strings.Cut(text, preludeName+":")
	if _, message, positioned := strings.Cut(rest, ": "); found && positioned && (code == "" || code == "ERR ") {
		return code + m.position(f) + message
	}
	return text
}

func (m *machine) scalarPart(v lua.Value) part {
	if text, ok := v.AsString(); ok {
		return part{kind: resp.Bulk, text: text}
	}
	if n, ok := v.AsNumber(); ok {
		return part{kind: resp.Integer, n: truncate(n)}
	}
	switch truth, ok := v.AsBool(); {
	case ok && m.resp3 && truth:
		return part{resp.Boolean, "t", 1}
	case ok && m.resp3:
		return part{resp.Boolean, "f", 0}
	case truth:
		return part{kind: resp.Integer, n: 1}
	}
	return part{kind: resp.Null}
}

// appendNumber prints a number with all its digits, unlike Lua's own fourteen.
func appendNumber(b []byte, n float64) []byte {
	switch size := math.Abs(n); {
	case math.IsNaN(n):
		return append(b, "nan"...)
	case math.IsInf(n, 1):
		return append(b, "inf"...)
	case math.IsInf(n, -1):
		return append(b, "-inf"...)
	case size <= 1<<62 && n == math.Trunc(n):
		return strconv.AppendInt(b, int64(n), 10)
	case size >= 1e-6 && size < 1<<62:
		return strconv.AppendFloat(b, n, 'f', -1, 64)
	}
	return append(b, strings.Replace(strconv.FormatFloat(n, 'e', -1, 64), "e-0", "e-", 1)...)
}
