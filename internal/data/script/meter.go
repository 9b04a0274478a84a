package script

import (
	"fmt"
	"strconv"
	"strings"
)

// The interpreter can only be stopped by a timer, which fires late on a busy machine. It looks at that
// around calls and once in 256 turns of a loop, but one operator on long strings can take milliseconds.
// So a script is given checks of its own, a few operators apart on every path:
//
//   - Each label, and the body of each loop and function, starts with a call of tick, which reads the clock.
//     A body with few operators skips that in most turns.
//   - Some operators get an extra operand, pass, whose metamethod ticks and returns the other one.
//     That also splits a long a..b..c, which would be allocated whole before the heap is measured.
//
// A return also notes its line in pass, for errors: "return redis.call()" leaves no frame that has it.
// And a ^ b becomes pass(a) ^ b, which is the only way to replace the interpreter's own power.
// Likewise a loop's bound becomes pass((a)), as it may be a numeral that the interpreter does not know.
const (
	costPerCheck = 32
	concatCost   = 8 // any other operator costs 1
	// concatsPerCheck makes one allocation at most three times the small heap's limit.
	concatsPerCheck = 2
)

// metered returns a chunk that takes tick and pass, and returns a well-formed source as a function.
// Lines keep their numbers. For the large heap, a .. b also becomes pass(a) .. b, which checks the size of a long result first.
func metered(source string, large bool) string {
	tick := "_hs"
	for strings.Contains(source, tick) { // no script may shadow these names
		tick = "_" + sha1Hex(tick + source)[:8]
	}
	m := meter{tick: tick, pass: tick + "p", turns: tick + "n", large: large, line: 1, scopes: make([]scope, 1)}
	m.add("local " + m.tick + "," + m.pass + "=... local " + m.turns + "=0 return function(...) ")
	for source != "" {
		token := source[:tokenSize(source)]
		source = source[len(token):]
		m.take(token, source)
	}
	return strings.Join(m.out, "") + "\nend"
}

// A meter copies a source, and adds the checks.
type meter struct {
	tick, pass, turns string // their names
	out               []string
	scopes            []scope
	line, colons      int
	large             bool
	last              string // of the tokens
	// cost is that of all operators so far, and unchecked the most that any path has had since its last check.
	cost, unchecked int
	// These describe what has just been read.
	operand, inParameters, inFor bool
}

// A scope is an open block or bracket.
type scope struct {
	// check is the index in out of the check that starts a body, or zero. began is the cost by then.
	check, began int
	// head is the cost where the scope's latest loop began, with its condition.
	head int
	// A check is no use to a path that jumps over it. These are what is unchecked on the paths
	// that jump ahead in the current expression, and in the block.
	pastOperands, pastStatements int
	concats                      int // in the current expression
	// operand is the index in out at which the latest one began. It is numeric if an operator makes a number of it.
	operand int
	numeric bool
	// inBounds says that those of a numeric loop are being read.
	inBounds bool
}

func (m *meter) add(text string) { m.out = append(m.out, text) }

func (m *meter) scope() *scope { return &m.scopes[len(m.scopes)-1] }

func (m *meter) take(token, rest string) {
	if m.line += strings.Count(token, "\n"); token[0] <= ' ' || strings.HasPrefix(token, "--") {
		m.add(token)
		return
	}
	switch s := m.scope(); {
	case token == "and" || token == "or":
		m.join(&s.pastOperands)
	case m.operand && isWordByte(token[0]), len(token) == 1 && strings.Contains(",;)]}", token):
		m.unchecked, s.pastOperands, s.concats = max(m.unchecked, s.pastOperands), 0, 0
	case token == "{" && !m.operand:
		m.charge(0, "^")
	}
	if s := m.scope(); s.inBounds && (token == "," || token == "do") {
		m.add("))")
		s.inBounds = token == ","
	}
	if token == "return" {
		m.add(" " + m.pass + "[1]=" + strconv.Itoa(m.line) + " ")
	}
	if s := m.scope(); token == "^" || token == ".." && m.large && !s.numeric {
		m.out[s.operand] = " " + m.pass + "(" + m.out[s.operand]
		m.add("," + strconv.FormatBool(token == "^") + ")")
	} else if m.last != "." && m.last != ":" && m.last != "function" && (!m.operand || isWordByte(token[0])) {
		s.operand, s.numeric = len(m.out), len(m.last) == 1 && strings.Contains("#+-*/%^", m.last)
	}
	m.add(token)
	m.follow(token, rest)
	m.operand, m.last = endsOperand(token), token
}

// follow adds what comes after a token.
func (m *meter) follow(token, rest string) {
	switch s := m.scope(); token {
	case "while", "for":
		s.head, m.inFor = m.cost, token == "for"
	case "=", "in":
		if m.inFor && token == "=" { // its bounds may be strings
			m.add(" " + m.pass + "((")
			m.charge(3, "^")
			s.inBounds = true
		}
		m.inFor = false
	case ",":
		if s.inBounds {
			m.add(" " + m.pass + "((")
		}
	case "do":
		m.openBody(s.head, rest)
	case "repeat": // whose condition lies outside its block
		m.openBody(m.cost-costPerCheck, rest)
	case "then", "else", "elseif":
		m.join(&s.pastStatements)
	case "break":
		for i := range m.scopes {
			m.scopes[i].pastStatements = max(m.scopes[i].pastStatements, m.unchecked)
		}
	case "::":
		if m.colons++; m.colons%2 == 0 {
			m.add(" " + m.tick + "()")
			m.endStatement(rest)
		}
	case "function":
		m.inParameters = true
	case "if", "(", "{", "[":
		if m.scopes = append(m.scopes, scope{head: m.cost}); token == "[" {
			m.charge(1, "^")
		}
	case "end", "until", ")", "}", "]":
		m.close()
		if token == "until" { // a break jumps over the condition
			m.join(&m.scope().pastOperands)
		} else if m.inParameters {
			m.inParameters = false
			m.openBody(m.cost, rest)
		}
	case "..":
		if s.concats++; s.concats%concatsPerCheck == 0 {
			m.unchecked = costPerCheck
		}
		m.charge(concatCost, " .. ")
	case "...": // which may be thousands of values
		m.cost, m.unchecked = m.cost+1, m.unchecked+1
	case "+", "-", "*", "/", "%", "^", "<", ">", "<=", ">=", "==", "~=":
		m.charge(1, "^")
	}
}

// charge counts an operator. If a check is due, it adds pass and one of pass's own operators.
func (m *meter) charge(cost int, operator string) {
	if m.cost, m.unchecked = m.cost+cost, m.unchecked+cost; m.unchecked >= costPerCheck {
		m.add(" " + m.pass + operator)
		m.unchecked = 0
	}
}

// join is for a place where some paths may jump ahead, and those that have may land.
func (m *meter) join(jumped *int) {
	m.unchecked = max(m.unchecked, *jumped)
	*jumped = m.unchecked
}

// openBody starts a block that can be run again and again, or never.
func (m *meter) openBody(began int, rest string) {
	m.scopes = append(m.scopes, scope{check: len(m.out), began: began, head: m.cost, pastStatements: m.unchecked})
	m.add("")
	m.endStatement(rest)
}

// close ends a scope. Only now is it known what a turn of its body costs.
func (m *meter) close() {
	s := m.scope()
	if m.join(&s.pastStatements); s.check != 0 {
		m.out[s.check] = " " + m.tick + "()"
		if cost := 1 + m.cost - s.began; cost < costPerCheck {
			m.out[s.check] = fmt.Sprintf(" %[1]s=%[1]s-%[2]d if %[1]s<0 then %[1]s=%[3]d %[4]s() end", m.turns, cost, costPerCheck, m.tick)
		}
	}
	m.scopes = m.scopes[:max(len(m.scopes)-1, 1)]
}

// endStatement follows an added one. That may have one semicolon, and must if a parenthesis comes next.
func (m *meter) endStatement(rest string) {
	if !strings.HasPrefix(skipBlanks(rest), ";") {
		m.add(";")
	}
}

// endsOperand reports whether an expression could end with a token.
func endsOperand(token string) bool {
	switch token {
	case "and", "or", "not", "if", "elseif", "then", "else", "while", "do", "repeat", "until", "for", "in", "local", "function", "return":
		return false
	case ")", "]", "}", "...":
		return true
	}
	return isWordByte(token[0]) || len(token) > 1 && token != ".." && strings.Contains(`"'[.`, token[:1])
}

func skipBlanks(source string) string {
	for source != "" && (source[0] <= ' ' || strings.HasPrefix(source, "--")) {
		source = source[tokenSize(source):]
	}
	return source
}

// countTokens counts those of a source that pass a test.
func countTokens(source string, test func(token string) bool) (n int) {
	for source != "" {
		token := source[:tokenSize(source)]
		if source = source[len(token):]; test(token) {
			n++
		}
	}
	return n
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
