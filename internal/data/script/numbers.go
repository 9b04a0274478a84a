package script

import (
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	lua "github.com/mmcdole/lunar"
)

// mathLibrary has the functions in which the interpreter's own differ from C's.
var mathLibrary = functions{
	"abs":   ofNumber(math.Abs),
	"floor": ofNumber(math.Floor),
	"ceil":  ofNumber(math.Ceil),
	"sqrt":  ofNumber(math.Sqrt),
	"max":   choosing(func(best, x float64) bool { return x > best }),
	"min":   choosing(func(best, x float64) bool { return x < best }),
	"exp":   ofNumber(exp),
	"log":   ofNumber(logTo(widen(1))),
	"log10": ofNumber(logTo(ln10)),
	"sin":   ofNumber(ofAngle(func(sin, _ wide) wide { return sin })),
	"cos":   ofNumber(ofAngle(func(_, cos wide) wide { return cos })),
	"tan":   ofNumber(ofAngle(wide.over)),
	"asin":  ofNumber(func(x float64) float64 { return angle(widen(x), otherSide(x)) }),
	"acos":  ofNumber(func(x float64) float64 { return angle(otherSide(x), widen(x)) }),
	"atan":  ofNumber(func(x float64) float64 { return angle(widen(x), widen(1)) }),
	"atan2": func(f lua.Frame) lua.Outcome {
		return f.ReturnNumber(angle(widen(numberArg(f, 0)), widen(numberArg(f, 1))))
	},
	"modf": func(f lua.Frame) lua.Outcome {
		whole, fraction := math.Modf(numberArg(f, 0))
		if math.IsInf(whole, 0) {
			fraction = math.Copysign(0, whole)
		}
		return f.ReturnValues(lua.Number(whole), lua.Number(fraction))
	},
	"pow": func(f lua.Frame) lua.Outcome { return f.ReturnNumber(pow(numberArg(f, 0), numberArg(f, 1))) },
}

func ofNumber(op func(float64) float64) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome { return f.ReturnNumber(op(numberArg(f, 0))) }
}

func choosing(better func(best, x float64) bool) lua.NativeFunc {
	return func(f lua.Frame) lua.Outcome {
		best := numberArg(f, 0)
		for i := 1; i < f.ArgumentCount(); i++ {
			if x := numberArg(f, i); better(best, x) {
				best = x
			}
		}
		return f.ReturnNumber(best)
	}
}

// toNumber converts an argument as C's strtod does. The interpreter lacks hexadecimal fractions,
// and the names of what is not finite, though ZSCORE gives those.
func toNumber(f lua.Frame, i int) (float64, bool) {
	if n, ok := f.CoerceNumber(i); ok {
		return n, true
	}
	text, _ := f.String(i)
	text = strings.Trim(text, " \t\n\v\f\r")
	unsigned := text
	if text != "" && (text[0] == '+' || text[0] == '-') {
		unsigned = text[1:]
	}
	switch start := strings.ToLower(unsigned[:min(len(unsigned), 2)]); {
	case strings.EqualFold(unsigned, "nan"):
		return math.NaN(), true
	case start != "in" && start != "0x" || strings.Contains(text, "_"):
		return 0, false
	case start == "0x" && !strings.ContainsAny(text, "pP"):
		text += "p0"
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// withNumbers returns the arguments for one of the interpreter's functions. Those whose letters of string.format
// stand for numbers go through toNumber. It changes the values, if they have been copied already.
func withNumbers(f lua.Frame, letters string, values []lua.Value) lua.Outcome {
	for i := range min(f.ArgumentCount(), len(letters)) {
		if letters[i] == 's' || letters[i] == 'q' {
			continue
		} else if _, known := f.CoerceNumber(i); known {
			continue
		} else if n, ok := toNumber(f, i); ok {
			values = withArguments(f, values)
			values[i] = lua.Number(n)
		}
	}
	if values == nil {
		return f.ReturnArguments()
	}
	return f.ReturnValues(values...)
}

// withArguments appends those that are not yet among the values.
func withArguments(f lua.Frame, values []lua.Value) []lua.Value {
	for len(values) < f.ArgumentCount() {
		value, _ := f.Argument(len(values))
		values = append(values, value)
	}
	return values
}

// conversions returns the letter for each argument of string.format, of which the format is the first.
// If it asks to pad text with zeros, which Valkey ignores, it is also returned without those flags.
func conversions(format string) (_ string, mended []byte) {
	letters := []byte{'s'}
	for rest := format; ; rest = rest[1:] {
		_, flags, _ := strings.Cut(rest, "%")
		if rest = strings.TrimLeft(flags, "-+ #.0123456789"); rest == "" {
			return string(letters), mended
		} else if rest[0] != '%' {
			letters = append(letters, rest[0])
		}
		for ; (rest[0] == 's' || rest[0] == 'c') && strings.Contains("-+ #0", flags[:1]); flags = flags[1:] {
			if flags[0] != '0' {
				continue
			} else if mended == nil {
				mended = []byte(format)
			}
			mended[len(format)-len(flags)] = ' ' // a flag that does nothing to text
		}
	}
}

// weighed guards functions that convert any number of arguments, each of which may be one long numeral.
// Nothing could stop them meanwhile.
func (m *machine) weighed(library functions) functions {
	guarded := functions{}
	for name, function := range library {
		guarded[name] = func(f lua.Frame) lua.Outcome {
			m.weigh(f)
			return function(f)
		}
	}
	return guarded
}

func (m *machine) weigh(f lua.Frame) {
	const slightBytes = 1 << 10
	bytes := 0
	for i := range f.ArgumentCount() {
		text, _ := f.String(i)
		bytes += len(text)
	}
	if bytes > slightBytes {
		m.reserve(f, float64(bytes))
	}
}

// A generator is math.random's. Once a script has seeded it, it is C's lrand48, as on Redis. Until then its numbers have 53 bits, and not 31.
type generator struct {
	unseeded rand.PCG
	seeded   bool
	state    uint64
}

func (g *generator) begin(seed uint64) { *g = generator{unseeded: *rand.NewPCG(seed, 0)} }

func (g *generator) seed(seed uint32) { g.seeded, g.state = true, uint64(seed)<<16|0x330e }

// draw returns a number from 0 up to 1.
func (g *generator) draw() float64 {
	if !g.seeded {
		return rand.New(&g.unseeded).Float64()
	}
	g.state = (g.state*0x5deece66d + 0xb) & (1<<48 - 1)
	return float64(g.state>>17%math.MaxInt32) / math.MaxInt32
}
