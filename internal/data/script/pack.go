package script

import (
	"bytes"
	"compress/flate"
	"crypto/sha1" //nolint:gosec // only for the length of a script's name
	"io"
)

// Every call carries its script, and counts toward windows by its size. A job queue's scripts have tens of
// kilobytes. So a long one travels as this mark, its SHA, and its source compressed. No Lua begins so.
const packedMark = "\x00packed"

func (s *Script) pack() []byte {
	if !isLong(s.Source) {
		return s.Source
	}
	packed := bytes.NewBufferString(packedMark + s.SHA)
	w := must(flate.NewWriter(packed, flate.DefaultCompression))
	must(w.Write(s.Source))
	check(w.Close())
	return packed.Bytes()
}

// Unpack returns the source of a script's Packed form. It leaves any other word as it is.
func Unpack(word []byte) []byte {
	const shaBytes = 2 * sha1.Size
	rest, packed := bytes.CutPrefix(word, []byte(packedMark))
	if !packed || len(rest) < shaBytes {
		return word
	} else if s := Compiled.Named(rest[:shaBytes]); s != nil {
		return s.Source
	}
	source, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(rest[shaBytes:])), MaxSourceBytes+1))
	if err != nil {
		return word
	}
	return source
}
