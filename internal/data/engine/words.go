package engine

import (
	"bytes"
	"math"
	"strconv"
)

// ParseInt reads an integer as Valkey does: only in the form in which it would
// print one.
func ParseInt(b []byte) (int64, bool) {
	negative := len(b) > 1 && b[0] == '-'
	if negative {
		b = b[1:]
	}
	if len(b) == 0 || len(b) > 19 || b[0] == '0' && (negative || len(b) > 1) {
		return 0, false
	}
	var n uint64
	for _, digit := range b {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		n = n*10 + uint64(digit-'0')
	}
	if negative {
		return -int64(n), n <= -math.MinInt64
	}
	return int64(n), n <= math.MaxInt64
}

// AppendDouble prints a score as Valkey does: the shortest digits that read
// back, with an exponent only if many zeros would be needed.
func AppendDouble(b []byte, f float64) []byte {
	switch {
	case math.IsInf(f, 1):
		return append(b, "inf"...)
	case math.IsInf(f, -1):
		return append(b, "-inf"...)
	case f == 0 && math.Signbit(f):
		return append(b, "-0"...)
	case f == math.Trunc(f) && math.Abs(f) <= 1<<62:
		return strconv.AppendInt(b, int64(f), 10)
	}
	scientific := strconv.AppendFloat(make([]byte, 0, 32), math.Abs(f), 'e', -1, 64)
	e := bytes.IndexByte(scientific, 'e')
	exponent, _ := strconv.Atoi(string(scientific[e+1:]))
	digits := max(e-1, 1)
	zeros := exponent + 1 - digits // negative: that many decimal places
	if -7 < zeros && zeros < 8 || zeros < 0 && -4 < exponent && exponent < 4 {
		return strconv.AppendFloat(b, f, 'f', -1, 64)
	}
	if f < 0 {
		b = append(b, '-')
	}
	return strconv.AppendInt(append(b, scientific[:e+2]...), int64(max(exponent, -exponent)), 10)
}

// Is reports whether word is the lower-case keyword, ignoring ASCII case.
func Is(word []byte, keyword string) bool {
	if len(word) != len(keyword) {
		return false
	}
	for i, b := range word {
		if 'A' <= b && b <= 'Z' {
			b += 'a' - 'A'
		}
		if b != keyword[i] {
			return false
		}
	}
	return true
}
