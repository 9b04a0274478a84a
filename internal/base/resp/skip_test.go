package resp

import (
	"bytes"
	"errors"
	"testing"
)

// A skipper must end where the parser does, however the request arrives.
func FuzzSkipper(f *testing.F) {
	f.Add([]byte("*3\r\n$3\r\nSET\r\n$0\r\n\r\n$12\r\n*1\r\n$2\r\nab\r\n\r\nPING\r\n"), uint8(0))
	f.Add([]byte("*2\r\n$5\r\nWATCH\r\n$1\r\nk\r\n*1\r\n"), uint8(6))
	f.Add([]byte("*2\r\n$3\r\nGET\r\n:1\r\n"), uint8(200))
	f.Add([]byte("*1\r\n$1\r\nabcPING\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		if len(stream) == 0 || stream[0] != '*' {
			return
		}
		var s Skipper
		var at int
		var done bool
		var err error
		for arrived := 0; !done && err == nil && arrived < len(stream); {
			arrived = min(len(stream), arrived+int(step)+1)
			var size int
			size, done, err = s.Skip(stream[at:arrived])
			at += size
		}
		parser, name := RequestParser{Limits: Limits{Bytes: 1 << 20, Words: 1 << 10}}, FirstWord(stream)
		words, size, parseErr := parser.Parse(stream)
		if _, malformed := errors.AsType[ProtocolError](parseErr); malformed && done {
			t.Errorf("skipped %d bytes, despite %v", at, parseErr)
		}
		if len(words) > 0 && (!done || at != size || !bytes.Equal(name, words[0])) {
			t.Errorf("skipped %d of %d bytes of %q: %v, %v", at, size, name, done, err)
		}
	})
}
