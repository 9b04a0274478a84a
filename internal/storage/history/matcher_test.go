package history

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
)

// S2's own decoder is the judge.
func FuzzMatcher(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, body := range [][]byte{nil, text(r), noise(r, 600), make([]byte, maxMatchedBytes)} {
		f.Add(text(r), body)
		f.Add(bytes.Repeat(text(r), 100), body)
	}
	f.Fuzz(func(t *testing.T, text, body []byte) {
		dictionary := s2.MakeDict(text, nil)
		if dictionary == nil {
			return
		}
		m := newMatcher(textOf(dictionary))
		for _, body := range [][]byte{body, append(text[len(text)-9:], body...), body[len(body)/2:]} {
			body = body[:min(len(body), maxMatchedBytes)]
			if got, err := dictionary.Decode(nil, m.append(nil, body)); err != nil || !bytes.Equal(got, body) {
				t.Fatalf("%q came back as %q, %v", body, got, err)
			}
		}
	})
}
