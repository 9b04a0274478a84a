// Package glob matches the patterns of SCAN, feeds, channels and users' keys.
package glob

import (
	"math"
)

// MatchWithin reports whether text fits a pattern of the SCAN commands: * is any
// run of bytes, ? any byte, [a-c] and [^a-c] a class, and \ quotes the next
// byte. It gives up, and reports false, once it has used up effort.
func MatchWithin(pattern, text []byte, effort *int) bool {
	if len(text) == 0 { // as in Valkey, "**" does not match it
		return len(pattern) == 0 || string(pattern) == "*"
	}
	// After a mismatch, only the latest star needs to take one more byte.
	var afterStar, starText []byte
	starred := false
	for len(text) > 0 && *effort > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, starText, starred = pattern, text, true
			*effort--
			continue
		}
		size, ok := matchByte(pattern, text[0])
		*effort -= 1 + size
		switch {
		case ok:
			pattern, text = pattern[size:], text[1:]
		case starred:
			starText = starText[1:]
			pattern, text = afterStar, starText
		default:
			return false
		}
	}
	for ; len(pattern) > 0 && pattern[0] == '*'; *effort-- {
		pattern = pattern[1:]
	}
	return len(pattern)+len(text) == 0
}

// matchByte matches b against the pattern's first item, and returns its size.
func matchByte(pattern []byte, b byte) (size int, ok bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] == '\\' && len(pattern) > 1:
		return 2, pattern[1] == b
	case pattern[0] != '[':
		return 1, pattern[0] == b
	}
	i := 1
	negated := i < len(pattern) && pattern[i] == '^'
	if negated {
		i++
	}
	for ; i < len(pattern) && pattern[i] != ']'; i++ {
		low, high := pattern[i], pattern[i]
		if low == '\\' && i+1 < len(pattern) {
			i++
			low, high = pattern[i], pattern[i]
		} else if i+2 < len(pattern) && pattern[i+1] == '-' {
			i += 2
			high = pattern[i]
		}
		ok = ok || min(low, high) <= b && b <= max(low, high)
	}
	return min(i+1, len(pattern)), ok != negated
}

// Match reports whether a key matches a pattern of SCAN.
func Match(pattern, key []byte) bool {
	return string(pattern) == "*" || MatchWithin(pattern, key, new(math.MaxInt))
}
