package command

import (
	"bytes"
	"math"
	"math/big"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
)

// parseInts reads the two ends of a range.
func parseInts(a, b []byte) (start, stop int64, err error) {
	start, startOK := engine.ParseInt(a)
	stop, stopOK := engine.ParseInt(b)
	if !startOK || !stopOK {
		return 0, 0, errNotInteger
	}
	return start, stop, nil
}

// parseAtLeast reads an integer, and fails with problem if it is not one or is
// below least.
func parseAtLeast(b []byte, least int64, problem error) (int, error) {
	n, ok := engine.ParseInt(b)
	if !ok || n < least {
		return 0, problem
	}
	return int(n), nil
}

// parsePopCount reads the count that may follow the key of a pop, which is 1 if
// there is none.
func parsePopCount(args [][]byte) (n int, counted bool, err error) {
	switch len(args) {
	case 2:
		return 1, false, nil
	case 3:
		n, err = parseAtLeast(args[2], 0, errNegative)
		return n, true, err
	}
	return 0, false, errSyntax
}

// parseSigned reads an integer whose sign is a flag, so it must be negatable.
func parseSigned(b []byte) (int, error) {
	n, ok := engine.ParseInt(b)
	switch {
	case !ok:
		return 0, errNotInteger
	case n == math.MinInt64:
		return 0, errAsymmetric
	}
	return int(n), nil
}

// addInts returns a+b, and whether it fits.
func addInts(a, b int64) (int64, bool) {
	sum := a + b
	return sum, (sum > a) == (b > 0)
}

// parseBound reads a decimal number or an infinity. Numbers out of range become
// infinite or zero.
func parseBound(b []byte) (float64, bool) {
	if n, ok := engine.ParseInt(b); ok {
		return float64(n), true
	}
	if bytes.ContainsAny(b, "_xX") {
		return 0, false
	}
	f, err := strconv.ParseFloat(string(b), 64)
	return f, (err == nil || math.IsInf(f, 0)) && !math.IsNaN(f)
}

// parseDouble is parseBound, but refuses numbers out of range.
func parseDouble(b []byte) (float64, bool) {
	f, ok := parseBound(b)
	if ok && (f == 0 || math.IsInf(f, 0)) {
		if i := bytes.IndexAny(b, "eE"); i >= 0 {
			b = b[:i]
		}
		ok = !bytes.ContainsAny(b, "123456789")
	}
	return f, ok
}

// INCRBYFLOAT computes in C's long double, which is why it adds 0.1 and 0.2 to
// 0.3. These describe that type on x86-64.
const (
	extendedPrecision   = 64
	extendedMaxExponent = 16384
	extendedMinExponent = -16444
	extendedMaxText     = 5 << 10
)

// parseExtended reads a long double.
func parseExtended(b []byte) (*big.Float, bool) {
	f := new(big.Float).SetPrec(extendedPrecision)
	if len(b) >= extendedMaxText {
		return nil, false
	}
	approximate, ok := parseBound(b)
	switch {
	case !ok:
		return nil, false
	case !bytes.ContainsAny(b, "0123456789"):
		return f.SetInf(approximate < 0), true
	}
	if _, _, err := f.Parse(string(b), 10); err != nil || f.IsInf() {
		return nil, false
	}
	exponent := f.MantExp(nil)
	return f, extendedMinExponent <= exponent && exponent <= extendedMaxExponent
}

// parseStoredExtended takes a missing number as zero. It charges for the digits,
// since a short command can have thousands of them converted.
func (r *Runner) parseStoredExtended(number []byte, present bool) (*big.Float, bool) {
	const digitsPerStep = 32
	if r.StepsLeft -= min(len(number), extendedMaxText) / digitsPerStep; !r.Step() {
		return nil, false
	}
	return parseExtended(orZero(number, present))
}

// addExtended returns a+b in print, to 17 decimal places.
func addExtended(a, b *big.Float) ([]byte, error) {
	if a.IsInf() || b.IsInf() || a.Add(a, b).MantExp(nil) > extendedMaxExponent {
		return nil, errNotFinite
	}
	if a.MantExp(nil) < -extendedPrecision { // prints as zero, but slowly
		return zeroText, nil
	}
	text := bytes.TrimSuffix(bytes.TrimRight(a.Append(nil, 'f', 17), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, nil
}
