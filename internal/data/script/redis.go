package script

import (
	"math"
	"strconv"
	"strings"
	"time"

	lua "github.com/mmcdole/lunar"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// hostFunctions are wrapped by the prelude, or put into Lua's own libraries.
func (m *machine) hostFunctions() functions {
	return functions{
		"call": m.call,
		"error_text": func(f lua.Frame) lua.Outcome {
			text := strings.TrimPrefix(stringArg(f, 0), "-")
			code, message, hasCode := strings.Cut(text, " ")
			if !hasCode {
				code, message = "ERR", text
			}
			return f.ReturnString(code + " " + strings.Trim(message, "\r\n"))
		},
		"clock": func(f lua.Frame) lua.Outcome { return f.ReturnNumber(time.Since(m.started).Seconds()) },
		"randomseed": func(f lua.Frame) lua.Outcome {
			m.random.seed(uint32(truncate(numberArg(f, 0))))
			return f.Return()
		},
		"random": func(f lua.Frame) lua.Outcome {
			draw, low, last := m.random.draw(), 1.0, f.ArgumentCount()-1
			switch last {
			case -1:
				return f.ReturnNumber(draw)
			case 0:
			case 1:
				low = math.Trunc(numberArg(f, 0))
			default:
				raise(f, "wrong number of arguments")
			}
			high := math.Trunc(numberArg(f, last))
			if high < low {
				f.ThrowArgError(last, "interval is empty")
			}
			return f.ReturnNumber(math.Floor(draw*(high-low+1)) + low)
		},
	}
}

// words returns a function's arguments as those of a command, or an error reply.
func (m *machine) words(f lua.Frame) (words [][]byte, problem string) {
	const numberBytes = 25
	n, bytes := f.ArgumentCount(), 0
	if n == 0 {
		return nil, "ERR Please specify at least one argument for this call"
	}
	for i := range n {
		if text, ok := f.String(i); ok {
			bytes += len(text)
		} else if bytes += numberBytes; f.Kind(i) != lua.NumberKind {
			return nil, "ERR Command arguments must be strings or integers"
		}
	}
	m.reserve(f, float64(bytes))
	words, buffer := make([][]byte, n), make([]byte, 0, bytes)
	for i := range words {
		start := len(buffer)
		if text, ok := f.String(i); ok {
			buffer = append(buffer, text...)
		} else {
			buffer = appendNumber(buffer, numberArg(f, i))
		}
		words[i] = buffer[start:len(buffer):len(buffer)]
	}
	return words, ""
}

// call runs a command. It returns its reply as the arguments of build, or nil, nil and the text of its error.
func (m *machine) call(f lua.Frame) lua.Outcome {
	fail := func(text string) lua.Outcome { return f.ReturnValues(lua.Nil(), lua.Nil(), lua.String(text)) }
	words, problem := m.words(f)
	if problem != "" {
		name, _ := f.String(0)
		m.Host.Failed(name, problem)
		return fail(problem)
	}
	m.inHost = true
	reply, ok := m.Host.Call(words, m.resp3)
	if m.inHost = false; !ok {
		m.stop(f, ErrHost)
	}
	m.reserve(f, float64(len(reply)))
	v, _, err := resp.ParseReply(reply)
	if check(err); v.IsError() {
		return fail(string(v.Bytes))
	}
	m.toLua.reset()
	m.addReply(f, v)
	return m.pull(f)
}

// addReply converts a command's reply as Valkey does.
func (m *machine) addReply(f lua.Frame, v resp.Value) {
	b := &m.toLua
	m.checkCells(f, len(b.cells))
	switch v.Kind {
	case resp.Integer:
		b.number(float64(v.Int))
	case resp.Null:
		if m.resp3 {
			b.add(lua.Nil())
		} else {
			b.add(lua.Bool(false))
		}
	case resp.Simple:
		b.field("ok")
		b.text(string(v.Bytes))
	case resp.Double:
		n, _ := strconv.ParseFloat(string(v.Bytes), 64) // a command has printed it
		b.field("double")
		b.number(n)
	case resp.Array:
		b.table(v.Len, 0)
	case resp.Map:
		b.field("map")
		b.table(0, v.Len/2)
	case resp.Set:
		b.field("set")
		b.table(0, v.Len)
	default:
		b.text(string(v.Bytes))
	}
	for v.Len > 0 {
		if m.addReply(f, v.Next()); v.Kind == resp.Set {
			b.add(lua.Bool(true))
		}
	}
}

// redisLibrary has the functions of the redis table that handle no table.
func (m *machine) redisLibrary() functions {
	// choice returns the first argument, which must be a number in a range.
	choice := func(f lua.Frame, low, high float64, problem string) float64 {
		n, ok := f.CoerceNumber(0)
		if !ok || n < low || n > high {
			f.ThrowString(problem)
		}
		return n
	}
	require := func(f lua.Frame, met bool, problem string) {
		if !met {
			f.ThrowString(problem)
		}
	}
	return functions{
		"sha1hex": func(f lua.Frame) lua.Outcome {
			require(f, f.ArgumentCount() == 1, "ERR wrong number of arguments")
			text, _ := f.CoerceString(0)
			m.reserve(f, float64(len(text)))
			return f.ReturnString(sha1Hex(text))
		},
		"setresp": func(f lua.Frame) lua.Outcome {
			require(f, f.ArgumentCount() == 1, "ERR server.setresp() requires one argument.")
			m.resp3 = choice(f, 2, 3, "ERR RESP version must be 2 or 3.") == 3
			return f.Return()
		},
		// A script may run several times for one call, so its lines would mislead. They are dropped.
		"log": func(f lua.Frame) lua.Outcome {
			require(f, f.ArgumentCount() >= 2, "ERR server.log() requires two arguments or more.")
			choice(f, math.Inf(-1), math.Inf(1), "ERR First argument must be a number (log level).")
			choice(f, 0, 3, "ERR Invalid log level.")
			return f.Return()
		},
		// All effects are replicated, whatever a script asks for.
		"replicate_commands": func(f lua.Frame) lua.Outcome { return f.ReturnBool(true) },
		"set_repl": func(f lua.Frame) lua.Outcome {
			require(f, f.ArgumentCount() == 1, "ERR server.set_repl() requires one argument.")
			choice(f, 0, 3, "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
			return f.Return()
		},
		"acl_check_cmd": func(f lua.Frame) lua.Outcome {
			words, problem := m.words(f)
			require(f, problem == "", problem)
			permitted, err := m.Host.Permits(words)
			if err != nil {
				f.ThrowString(err.Error())
			}
			return f.ReturnBool(permitted)
		},
	}
}
