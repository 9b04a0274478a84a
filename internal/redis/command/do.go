package command

import (
	"fmt"
	"slices"
	"strconv"
)

// maxOnceBytes bounds a ONCE id.
const maxOnceBytes = 256

// FirstOfDo returns the words of an HS.DO from its first command on, and reports whether that is all of a local read.
func FirstOfDo(args [][]byte) (o DoOptions, first [][]byte, alone bool) {
	o, rest, err := ParseDoOptions(args[min(2, len(args)):])
	if err != nil || len(rest) < 2 {
		return o, args[:1], false
	}
	n, _ := strconv.Atoi(string(rest[0]))
	return o, rest[1:], n == len(rest)-1 && o.Once == nil && !o.Strong
}

// DoOptions are those of an HS.DO.
type DoOptions struct {
	Token, Once []byte
	// Bounded and Strong are levels of READ.
	Bounded, Strong bool
	NoWrite         bool
}

// ParseDoOptions reads up to RUN, and returns the words after it.
func ParseDoOptions(words [][]byte) (o DoOptions, rest [][]byte, err error) {
	var hasToken, hasLevel bool
	for ; len(words) >= 2; words = rest {
		rest = words[2:]
		switch option, value := words[0], words[1]; {
		case is(option, "run"):
			return o, words[1:], nil
		case is(option, "nowrite") && !o.NoWrite:
			o.NoWrite, rest = true, words[1:]
		case is(option, "session") && !hasToken:
			o.Token, hasToken = value, true
		case is(option, "once") && o.Once == nil:
			if len(value) == 0 || len(value) > maxOnceBytes {
				return o, nil, fmt.Errorf("ERR a ONCE id must have 1 to %d bytes", maxOnceBytes)
			}
			o.Once = value
		case is(option, "read") && !hasLevel:
			switch hasLevel = true; {
			case is(value, "bounded"):
				o.Bounded = true
			case is(value, "strong"):
				o.Strong = true
			case !is(value, "session"):
				return o, nil, replyError("ERR READ takes session, bounded or strong")
			}
		default:
			return o, nil, fmt.Errorf("ERR syntax error at '%s': HS.DO takes SESSION, ONCE, READ and NOWRITE, once each, and then RUN", quote(option))
		}
	}
	return o, nil, replyError("ERR syntax error: HS.DO needs RUN and a command")
}

// DoMayWrite reports whether any word of an HS.DO names a command that writes.
func DoMayWrite(args [][]byte) bool {
	return slices.ContainsFunc(args[2:], func(word []byte) bool {
		spec := Lookup(word)
		return spec != nil && spec.Flags&Write != 0
	})
}
