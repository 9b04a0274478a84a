package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// collage returns pieces of a text, with some bytes of noise between them.
func collage(random *rand.Rand, text []byte, size int) (body []byte) {
	for len(body) < size {
		from := [...]int{0, random.IntN(len(text)), len(text) - random.IntN(16)}[random.IntN(3)]
		body = append(body, text[from:min(len(text), from+random.IntN(1<<random.IntN(9)))]...)
		for range random.IntN(1 << random.IntN(9)) {
			body = append(body, byte(random.Uint32()))
		}
	}
	return body[:size]
}

func TestS2AndAnExpanderDecodeWhatTheMatcherWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{s2.MinDictSize, 100, 2000, 16 << 10, s2.MaxDictSize} {
		text := collage(random, []byte("the first sixteen bytes"), size)
		m, dict, expander := newMatcher(text), s2.MakeDict(text, nil), newExpander(text)
		before, after := 0, 0
		for size := range maxMatcherBytes + 1 {
			body := collage(random, text, size)
			matched := m.append(nil, body)
			if got, err := dict.Decode(nil, matched); err != nil || !bytes.Equal(got, body) {
				t.Fatalf("%d bytes, against %d, came back changed: %v", size, len(text), err)
			}
			if got, ok := expander.expand(nil, slices.Grow(matched, strideBytes)); !ok || !bytes.Equal(got, body) {
				t.Fatalf("%d bytes, against %d, were expanded wrongly", size, len(text))
			}
			before, after = before+size, after+len(matched)
		}
		if after > before*19/20 {
			t.Errorf("against %d bytes, %d became %d", len(text), before, after)
		}
	}
}

func TestACodebookWritesWhatHuff0Does(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, spread := range []float64{0.3, 1, 5, 40} {
		draw := func(size int) (text []byte) {
			for range size {
				text = append(text, byte(int(random.ExpFloat64()*spread)))
			}
			return text
		}
		table, _ := codesFor(draw(50_000))
		codes, _, err := huff0.ReadTable(table, nil)
		if err != nil {
			t.Fatal(err)
		}
		codes.Reuse = huff0.ReusePolicyMust
		book := newCodebook(codes.Decoder())
		for size := range 1000 {
			text := append(draw(size), byte(size))
			coded := book.encode(nil, text)
			if got, err := codes.Decoder().Decompress1X(make([]byte, 0, maxCodedBytes), coded); err != nil || !bytes.Equal(got, text) {
				t.Fatalf("%d bytes came back changed: %v", len(text), err)
			}
			if want, _, err := huff0.Compress1X(text, codes); err == nil && !bytes.Equal(coded, want) {
				t.Fatalf("%x became %x, and not %x", text, coded, want)
			}
		}
	}
}

// An expander may leave any block to S2, but never differs from it.
func TestAnExpanderAgreesWithS2OnAnyBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := collage(random, []byte("the first sixteen bytes"), 3000)
	m, dict, expander, taken := newMatcher(text), s2.MakeDict(text, nil), newExpander(text), 0
	for range 20_000 {
		body := collage(random, text, random.IntN(300))
		block := [...][]byte{m.append(nil, body), dict.Encode(nil, body)}[random.IntN(2)]
		for range random.IntN(3) {
			block[random.IntN(len(block))] = byte(random.Uint32())
		}
		if got, ok := expander.expand(nil, slices.Grow(block, strideBytes)); ok {
			if want, err := dict.Decode(nil, block); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%x gave %x, where S2 has %x and %v", block, got, want, err)
			}
			taken++
		}
	}
	if taken < 5000 {
		t.Errorf("it took only %d blocks", taken)
	}
}

func TestBodiesThatRepeatOnlyThemselvesShrink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sample [][]byte
	for range 100 {
		sample = append(sample, bytes.Repeat(fmt.Append(nil, random.Uint64()), 30))
	}
	if _, stored := learn(sample).newEncoder().encode(sample[99]); len(stored) > 50 {
		t.Errorf("%d bytes became %d", len(sample[99]), len(stored))
	}
}

func FuzzACodecKeepsEveryBody(f *testing.F) {
	var sample [][]byte
	for i := range 400 {
		sample = append(sample, fmt.Appendf(nil, `{"id":%d,"status":"placed","ship_to":{"street":"%x Lane"}}`, i*7919, i*i))
	}
	c := learn(sample)
	f.Add(sample[300])
	f.Add(bytes.Join(sample, nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		if how, stored := c.newEncoder().encode(body); how != plain {
			if got, err := c.decode(nil, how, stored); err != nil || !bytes.Equal(got, body) {
				t.Fatalf("it came back as %q: %v", got, err)
			}
		}
	})
}
