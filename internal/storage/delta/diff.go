package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	// wordBytes is the least that is worth copying.
	wordBytes = 8
	// blockBytes are compared at once.
	blockBytes = 64
	// After firstSearch bytes that are new, and each time that they have grown fourfold, the next
	// word is searched for, unless less than searchBytes are left that may be found.
	firstSearch = 16
	searchBytes = 256
)

// Append appends the delta from old to value, neither of which is over MaxBytes.
//
// It does not look for the shortest. An edit leaves most bytes as far from the start as they were,
// or as far from the end, so it tries those two places, and seldom searches for a third.
func Append(buf, old, value []byte) []byte {
	buf = appendHead(buf, xxhash.Sum64(value), len(value))
	done, shift, searchAfter := 0, 0, firstSearch
	ending := len(value) - commonEnding(old, value)
	for at := 0; at+wordBytes <= len(value); {
		word := value[at : at+wordBytes]
		switch {
		case hasAt(old, at+shift, word):
		case hasAt(old, at+len(old)-len(value), word):
			shift = len(old) - len(value)
		case at-done < searchAfter || ending-at < searchBytes:
			at += 1 + (at-done)/wordBytes
			continue
		default:
			if found := bytes.Index(old, word); found >= 0 {
				shift = found - at
			}
			searchAfter *= 4
			continue
		}
		end := at + commonBytes(value[at:], old[at+shift:])
		for at > done && at+shift > 0 && value[at-1] == old[at+shift-1] {
			at--
		}
		buf = appendCopy(appendText(buf, value[done:at]), at+shift, end-at)
		done, at, searchAfter = end, end, firstSearch
	}
	return appendText(buf, value[done:])
}

func hasAt(b []byte, at int, word []byte) bool {
	return at >= 0 && at+wordBytes <= len(b) && binary.LittleEndian.Uint64(b[at:]) == binary.LittleEndian.Uint64(word)
}

// commonBytes returns the length of a common prefix.
func commonBytes(a, b []byte) (n int) {
	end := min(len(a), len(b))
	for n+blockBytes <= end && sameBlock(a[n:], b[n:]) {
		n += blockBytes
	}
	for ; n+wordBytes <= end; n += wordBytes {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

// commonEnding returns the length of a common suffix, in whole words.
func commonEnding(a, b []byte) (n int) {
	for n+blockBytes <= min(len(a), len(b)) && sameBlock(a[len(a)-n-blockBytes:], b[len(b)-n-blockBytes:]) {
		n += blockBytes
	}
	for n+wordBytes <= len(b) && hasAt(a, len(a)-n-wordBytes, b[len(b)-n-wordBytes:]) {
		n += wordBytes
	}
	return n
}

func sameBlock(a, b []byte) bool { return bytes.Equal(a[:blockBytes], b[:blockBytes]) }
