package history

import "github.com/cespare/xxhash/v2"

// A Summary is what the holder of a pointer knows of its value.
type Summary struct {
	Head byte   // the first byte, by which a scan tells a key's type
	Hash uint32 // by which another replica's value is known to be the same
}

// Summarize returns a value's.
func Summarize(value []byte) (s Summary) {
	if s.Hash = uint32(xxhash.Sum64(value)); len(value) > 0 {
		s.Head = value[0]
	}
	return s
}
