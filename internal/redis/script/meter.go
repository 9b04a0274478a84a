package script

import (
	"errors"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// The interpreter can only be stopped by a timer, which fires late on a busy machine, and it looks
// at that once in 256 turns of a loop, whatever those cost. So a script is given checks of its own:
//
//   - Each loop, label and function starts with a call of tick, which reads the clock.
//   - Some operators get an extra operand, pass, whose metamethod ticks and returns the other one.
//     That splits a long a..b..c, which would be allocated whole before the heap is measured,
//     and code that is long without any loop.
//
// A return also notes its line in pass, for errors: "return redis.call()" leaves no frame that has it.
const (
	concatsPerCheck   = 3
	operatorsPerCheck = 32
)

// metered returns a chunk that takes tick and pass, and returns the source as a function.
// Lines keep their numbers.
func metered(name, source string) (string, error) {
	if strings.HasPrefix(source, "\x1b") {
		return "", errors.New("binary chunks are not allowed")
	}
	if _, err := lua.Compile(name, source); err != nil { // so the rest may take its syntax for granted
		return "", err
	}
	tick := "_hs"
	for strings.Contains(source, tick) { // no script may shadow these names
		tick = "_" + sha1Hex(tick + source)[:8]
	}
	pass := tick + "p"

	var out strings.Builder
	out.WriteString("local " + tick + "," + pass + "=... return function(...) ")
	var concats, operators, colons int
	inParameters, line := false, 1
	for source != "" {
		token := source[:tokenSize(source)]
		source = source[len(token):]
		if line += strings.Count(token, "\n"); token == "return" {
			out.WriteString(" " + pass + "[1]=" + strconv.Itoa(line) + " ")
		}
		out.WriteString(token)
		ticks := false
		switch token {
		case "do", "repeat":
			ticks = true
		case "::":
			colons++
			ticks = colons%2 == 0
		case "function":
			inParameters = true
		case ")":
			ticks, inParameters = inParameters, false
		case "..":
			if concats++; concats%concatsPerCheck == 0 {
				out.WriteString(" " + pass + " .. ")
			}
		case "+", "-", "*", "/", "%", "^", "<", ">", "<=", ">=", "==", "~=", "[":
			if operators++; operators%operatorsPerCheck == 0 {
				out.WriteString(" " + pass + "^")
			}
		}
		if ticks {
			// A statement may be followed by one semicolon, and must be if a parenthesis comes next.
			out.WriteString(" " + tick + "()")
			if !strings.HasPrefix(skipBlanks(source), ";") {
				out.WriteByte(';')
			}
		}
	}
	out.WriteString("\nend")
	return out.String(), nil
}

func skipBlanks(source string) string {
	for source = strings.TrimSpace(source); strings.HasPrefix(source, "--"); source = strings.TrimSpace(source) {
		source = source[tokenSize(source):]
	}
	return source
}

// tokenSize measures the first token, comment or blank of well-formed Lua.
func tokenSize(s string) int {
	switch c := s[0]; {
	case strings.HasPrefix(s, "--"):
		if n := longStringSize(s[2:]); n > 0 {
			return 2 + n
		}
		return span(s, 2, func(c byte) bool { return c != '\n' && c != '\r' })
	case c == '"' || c == '\'':
		n := 1
		for ; n < len(s)-1 && s[n] != c; n++ {
			if s[n] == '\\' {
				n++
			}
		}
		return min(n+1, len(s))
	case c == '[':
		return max(longStringSize(s), 1)
	case isDigit(c) || c == '.' && len(s) > 1 && isDigit(s[1]):
		n := span(s, 0, func(c byte) bool { return isDigit(c) || c == '.' })
		if n+1 < len(s) && s[n]|0x20 == 'e' && (s[n+1] == '+' || s[n+1] == '-') {
			n += 2
		}
		return span(s, n, isWordByte)
	case isWordByte(c):
		return span(s, 0, isWordByte)
	}
	for _, symbol := range [...]string{"...", "..", "::", "<=", ">=", "==", "~="} {
		if strings.HasPrefix(s, symbol) {
			return len(symbol)
		}
	}
	return 1
}

// longStringSize measures [==[ this ]==], or returns zero if s starts otherwise.
func longStringSize(s string) int {
	n := span(s, 1, func(c byte) bool { return c == '=' })
	if n >= len(s) || s[0] != '[' || s[n] != '[' {
		return 0
	}
	_, rest, _ := strings.Cut(s[n:], "]"+s[1:n]+"]")
	return len(s) - len(rest)
}

// span returns the index of the first byte from i on that fails a test.
func span(s string, i int, test func(byte) bool) int {
	for i < len(s) && test(s[i]) {
		i++
	}
	return i
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isWordByte(c byte) bool { return isDigit(c) || c == '_' || 'a' <= c|0x20 && c|0x20 <= 'z' }
