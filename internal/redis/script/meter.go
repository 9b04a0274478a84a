package script

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// The interpreter can only be stopped by a timer, which fires late on a busy machine, and it looks
// at that once in 256 turns of a loop, whatever those cost. So a script is given checks of its own:
//
//   - Each loop, label and function starts with a call of tick, which reads the clock. If it joins no
//     strings, that is skipped in most turns.
//   - Some operators get an extra operand, pass, whose metamethod ticks and returns the other one.
//     That splits a long a..b..c, which would be allocated whole before the heap is measured,
//     and code that is long without any loop.
//
// A return also notes its line in pass, for errors: "return redis.call()" leaves no frame that has it.
const (
	turnsPerCheck     = 16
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
	m := meter{tick: tick, pass: tick + "p", turns: tick + "n", line: 1}
	m.add("local " + m.tick + "," + m.pass + "=... local " + m.turns + "=0 return function(...) ")
	for source != "" {
		token := source[:tokenSize(source)]
		source = source[len(token):]
		m.take(token, source)
	}
	return strings.Join(m.out, "") + "\nend", nil
}

// A meter copies a source, and adds the checks.
type meter struct {
	tick, pass, turns string // their names
	out               []string
	// blocks has an index in out for each open block: that of its check, or zero.
	blocks                           []int
	line, concats, operators, colons int
	inParameters                     bool
	joined                           bool // there has been a .. since the last loop began
}

func (m *meter) add(text string) { m.out = append(m.out, text) }

func (m *meter) take(token, rest string) {
	if m.line += strings.Count(token, "\n"); token == "return" {
		m.add(" " + m.pass + "[1]=" + strconv.Itoa(m.line) + " ")
	}
	switch m.add(token); token {
	case "while", "for":
		m.joined = false
	case "do":
		m.open(m.joined, rest)
	case "repeat": // whose condition lies outside its block
		m.open(true, rest)
	case "if":
		m.blocks = append(m.blocks, 0)
	case "end", "until":
		m.blocks = m.blocks[:max(len(m.blocks)-1, 0)]
	case "::":
		if m.colons++; m.colons%2 == 0 {
			m.addCheck(m.tick+"()", rest)
		}
	case "function":
		m.inParameters = true
	case ")":
		if m.inParameters {
			m.inParameters = false
			m.open(false, rest)
		}
	case "..":
		m.joined = true
		for _, check := range m.blocks { // a few more turns could double a string many times
			if check != 0 {
				m.out[check] = " " + m.tick + "()"
			}
		}
		if m.concats++; m.concats%concatsPerCheck == 0 {
			m.add(" " + m.pass + " .. ")
		}
	case "+", "-", "*", "/", "%", "^", "<", ">", "<=", ">=", "==", "~=", "[":
		if m.operators++; m.operators%operatorsPerCheck == 0 {
			m.add(" " + m.pass + "^")
		}
	}
}

// open starts a block that can be run again and again.
func (m *meter) open(everyTurn bool, rest string) {
	check := m.tick + "()"
	if !everyTurn {
		check = fmt.Sprintf("%[1]s=%[1]s-1 if %[1]s<0 then %[1]s=%[2]d %[3]s end", m.turns, turnsPerCheck, check)
	}
	m.blocks = append(m.blocks, len(m.out))
	m.addCheck(check, rest)
}

func (m *meter) addCheck(statement, rest string) {
	// A statement may be followed by one semicolon, and must be if a parenthesis comes next.
	if m.add(" " + statement); !strings.HasPrefix(skipBlanks(rest), ";") {
		m.add(";")
	}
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
