package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/data/command"
)

// A request is one command, or the several of a MULTI.
type request [][]string

// A generator makes commands from the syntax in the command table, so a new
// command is tested as soon as it is documented.
type generator struct {
	*rand.Rand
	tag string
	// names is how many different members there are. With many, collections
	// outgrow their packed form.
	names int
	spec  *command.Spec
	// lexical makes the current command's ranges ones of names.
	lexical bool
	// operands is the number of keys that the current command has counted.
	operands int
	// symbols, unless nil, takes the place of terminal.
	symbols func(name string) []string
}

// tested lists the commands that Valkey has too, and that one partition answers. Streams,
// scripts and pub/sub have tests of their own.
var tested = slices.DeleteFunc(slices.Clone(command.All()), func(s *command.Spec) bool {
	return !s.Transactional() || s.Flags&(command.Guard|command.Scripted) != 0 || s.Group == "stream" || s.Group == "pubsub" || s.Group == "homestead" ||
		s.Name == "memory" || // each store counts its own bytes
		s.Name == "dump" || strings.HasPrefix(s.Name, "restore") // one value has many payloads: see package rdb
})

// prefixes names each group's keys. Members of the lexical sorted sets all have
// one score, since otherwise a range of names has no defined answer.
var prefixes = map[string]string{"string": "s", "hash": "h", "list": "l", "set": "e", "sorted-set": "z"}

const lexicalKey = "x"

func (g *generator) pick(words ...string) string { return words[g.IntN(len(words))] }
func (g *generator) oneIn(n int) bool            { return g.IntN(n) == 0 }

func (g *generator) request() request {
	if g.oneIn(25) {
		return request{g.filler()}
	}
	if !g.oneIn(20) {
		words := g.command()
		if g.spec.Flags&command.Blocks != 0 {
			return g.withoutBlocking(words)
		}
		return request{words}
	}
	var multi request
	for n := 2 + g.IntN(4); len(multi) < n; {
		if words := g.command(); g.spec.CheckArity(len(words)) && !drawsAtRandom(words) && g.spec.FirstKey > 0 {
			multi = append(multi, words)
		}
	}
	return multi
}

// withoutBlocking puts a command in a transaction, unless its arity is wrong.
func (g *generator) withoutBlocking(words []string) request {
	if !g.spec.CheckArity(len(words)) {
		return request{words}
	}
	return request{words, {"exists", g.tag}}
}

// filler adds many members at once, to outweigh the commands that remove them.
func (g *generator) filler() []string {
	name, prefix := "zadd", lexicalKey
	if !g.oneIn(5) {
		name = g.pick("hset", "rpush", "lpush", "sadd", "zadd")
		g.spec = command.Lookup([]byte(name))
		prefix = prefixes[g.spec.Group] + g.pick("0", "1", "2")
	}
	words := []string{name, g.tag + prefix}
	for range 1 + g.IntN(g.names) {
		switch {
		case prefix == lexicalKey:
			words = append(words, "0")
		case name == "zadd":
			words = append(words, g.score())
		case name == "hset":
			words = append(words, g.member())
		}
		words = append(words, g.member())
	}
	return words
}

func (g *generator) command() []string {
	for {
		g.spec = tested[g.IntN(len(tested))]
		g.lexical, g.operands = strings.Contains(g.spec.Name, "lex"), 0
		syntax := g.spec.Syntax
		if strings.Contains(syntax, "[BYSCORE|BYLEX]") {
			by := g.pick("", "BYSCORE", "BYLEX")
			g.lexical = by == "BYLEX"
			syntax = strings.Replace(syntax, "[BYSCORE|BYLEX]", by, 1)
			if by != "" {
				syntax = strings.Replace(syntax, "start stop", "min max", 1)
			}
		}
		words := g.expand([]string{g.spec.Name}, strings.Fields(toGrammar.Replace(syntax)))
		if g.oneIn(10) && !g.lexical {
			words = g.spoil(words)
		}
		if g.staysInPartition(words) && (g.names < 128 || !hasNegativeOffset(words)) {
			return words
		}
	}
}

// toGrammar sets brackets apart, and names the phrases that expand cannot make.
var toGrammar = strings.NewReplacer(
	"numkeys key [key ...]", "counted-keys", "numfields field [field ...]", "counted-fields", "numfields field value [field value ...]", "counted-pairs", "weight ...", "weights", "SUM|MIN|MAX", "aggregate", "[", " [ ", "]", " ] ")

// expand appends one sentence of a grammar. Outside brackets, | separates
// words; inside, phrases.
func (g *generator) expand(words, grammar []string) []string {
	for i := 0; i < len(grammar); i++ {
		if grammar[i] != "[" {
			words = append(words, g.terminal(g.pick(strings.Split(grammar[i], "|")...))...)
			continue
		}
		start := i + 1
		for depth := 1; depth > 0; {
			i++
			depth += strings.Count(grammar[i], "[") - strings.Count(grammar[i], "]")
		}
		phrase, repeats := strings.CutSuffix(strings.Join(grammar[start:i], " "), "...")
		for g.IntN(5) < 2 {
			if words = g.expand(words, strings.Fields(g.pick(strings.Split(phrase, "|")...))); !repeats {
				break
			}
		}
	}
	return words
}

func (g *generator) terminal(symbol string) []string {
	if g.symbols != nil {
		return g.symbols(symbol)
	}
	switch symbol {
	case "counted-keys":
		g.operands = 1 + g.IntN(3)
		words := []string{strconv.Itoa(g.operands)}
		for range g.operands {
			words = append(words, g.key())
		}
		return words
	case "counted-fields", "counted-pairs":
		n := 1 + g.IntN([]int{3, 20}[g.IntN(2)])
		words := []string{strconv.Itoa(n)}
		for range n {
			if words = append(words, g.member()); symbol == "counted-pairs" {
				words = append(words, g.word("value"))
			}
		}
		return words
	case "weights":
		var words []string
		for range g.operands {
			words = append(words, g.score())
		}
		return words
	}
	return []string{g.word(symbol)}
}

func (g *generator) word(symbol string) string {
	// Times are far apart, so that no outcome depends on when a command runs.
	future := 1_000_000 + g.Int64N(1_000_000_000)
	switch symbol {
	case "key", "source":
		if g.lexical {
			return g.tag + lexicalKey
		}
		return g.key()
	case "newkey", "destination":
		return g.key()
	case "member", "field", "element", "pivot", "message":
		return g.member()
	case "value":
		if g.oneIn(8) { // long enough to be kept in chunks
			return strings.Repeat("0123456789x", 1000*(1+g.IntN(2)))
		}
		return g.pick(g.member(), g.integer(), g.decimal())
	case "increment", "decrement":
		if strings.HasSuffix(g.spec.Name, "float") || g.spec.Group == "sorted-set" {
			return g.score()
		}
		return g.integer()
	case "score":
		return g.score()
	case "min", "max":
		if g.lexical {
			return g.pick("-", "+", "["+g.member(), "("+g.member(), "["+g.member(), g.pick("", "(", "[", "m", "+x"))
		}
		return g.pick("", "(") + g.pick(g.score(), g.score(), "-inf", "+inf")
	case "start", "stop", "end", "index":
		return strconv.Itoa(g.IntN(2*g.names) - g.names)
	case "count", "offset", "limit", "rank", "length":
		return strconv.Itoa(g.IntN([]int{4, 12, g.names}[g.IntN(3)]) - g.IntN(3))
	case "seconds", "milliseconds", "unix-seconds", "unix-milliseconds":
		if g.oneIn(8) {
			return g.pick("0", "-1", "9223372036854775807", "-9223372036854775808")
		}
		if strings.HasPrefix(symbol, "unix") {
			future += 5_000_000_000
		}
		if strings.HasSuffix(symbol, "milliseconds") {
			future *= 1000
		}
		return strconv.FormatInt(future, 10)
	case "timeout":
		return g.pick("0", "1", "0.5", "1e3")
	case "aggregate":
		return g.pick("sum", "MIN", "max")
	case "cursor":
		return "0"
	case "pattern":
		return g.pattern()
	}
	if symbol != strings.ToUpper(symbol) {
		panic(fmt.Sprintf("no generator for %q in %s", symbol, g.spec.Name))
	}
	return g.pick(symbol, strings.ToLower(symbol))
}

func (g *generator) key() string {
	prefix, ok := prefixes[g.spec.Group]
	if !ok || g.oneIn(15) {
		prefix = g.pick("s", "s", "h", "l", "e", "z")
	}
	return g.tag + prefix + g.pick("0", "1", "2")
}

func (g *generator) member() string {
	switch n := g.IntN(g.names); {
	case n == 0:
		return g.pick("", "\x00\r\n\xff")
	case n%97 == 96:
		return strings.Repeat("long", n*2)
	case n%3 == 0:
		return strconv.Itoa(n)
	default:
		return "m" + strconv.Itoa(n)
	}
}

func (g *generator) integer() string {
	if g.oneIn(10) {
		return g.pick("9223372036854775807", "-9223372036854775808", "9223372036854775808", "-0", "+1", "01", " 1")
	}
	return strconv.Itoa(g.IntN(200) - 100)
}

func (g *generator) decimal() string { return fmt.Sprintf("%.*f", g.IntN(4), g.NormFloat64()*50) }

func (g *generator) score() string {
	if g.oneIn(15) {
		return g.pick("inf", "-inf", "1e3", "1e-7", "0.00001", "2.5e20", "1e300", ".5", "5.", "1e18")
	}
	if g.oneIn(3) {
		return strconv.FormatFloat(float64(g.IntN(400)-200)/8, 'f', -1, 64)
	}
	return strconv.Itoa(g.IntN(40) - 20)
}

func (g *generator) pattern() string {
	var pattern string
	for range 1 + g.IntN(3) {
		pattern += g.pick("*", "*", "?", "m", "1", "[1-5]", "[^m]", "[z-a]", `\m`, `[\]1]`, "[", "[1-", `\`)
	}
	return pattern
}

// spoil drops, repeats, adds or replaces one argument.
func (g *generator) spoil(words []string) []string {
	junk := g.pick("junk", "", "-1", "nan", "1e999", "1e-999", "1.5", "nx", "xx", "gt", "withscores", "limit", "count", "keepttl", "persist", "novalues", "noscores")
	if len(words) == 1 || g.oneIn(4) {
		return append(words, junk)
	}
	switch i := 1 + g.IntN(len(words)-1); g.IntN(3) {
	case 0:
		return slices.Delete(words, i, i+1)
	case 1:
		return slices.Insert(words, i, words[i])
	default:
		words[i] = junk
		return words
	}
}

func (g *generator) staysInPartition(words []string) bool {
	return !slices.ContainsFunc(g.spec.Keys(toBytes(words), nil), func(key []byte) bool {
		return !strings.HasPrefix(string(key), g.tag)
	})
}

// hasNegativeOffset finds a LIMIT whose meaning in Valkey depends on how large
// the sorted set is. Homestead always gives the small one's answer.
func hasNegativeOffset(words []string) bool {
	return strings.Contains(strings.ToLower(strings.Join(words, " ")), " limit -")
}

func toBytes(words []string) [][]byte {
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	return args
}
