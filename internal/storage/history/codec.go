package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// Each entry is compressed by itself, so that reading one needs no other. A few hundred bytes
// hardly repeat themselves, but they do repeat their neighbours. So a file learns from a sample of
// its own entries: some are kept as text to match against, and the rest give one table of
// Huffman's codes for what matching leaves. Each of the two is left out where it does not pay, as
// matching does not for tokens or encoded noise, and neither for noise itself.
//
// Decoding mostly waits for those tables to come from memory. So a file that would learn nothing
// new stores its predecessor's again, and they share one copy.

const (
	// sampleBytes are learnt from, of which a quarter become the text.
	sampleBytes = 64 << 10
	// Only so much of each entry is sampled, so that a sample has many.
	sampledEntryBytes = 1 << 10
	// maxCodedBytes is the most that is given Huffman's codes.
	maxCodedBytes = 32 << 10
)

// A codec is a file's dictionary, ready for decoding by any goroutine. It is stored as the
// table of codes, and then the text.
type codec struct {
	stored []byte
	text   *s2.Dict
	short  expander // of the same text
	codes  *huff0.Decoder
	// era is its folder's when it was learnt, or zero if it was loaded.
	era uint32

	prepared sync.Once
	encoder  encoder // without buffers
}

func newCodec(stored []byte) (*codec, error) {
	codes, rest, err := huff0.ReadTable(stored, nil)
	if err != nil {
		return nil, err
	}
	if text := s2.NewDict(rest); text != nil {
		_, start := binary.Uvarint(rest)
		return &codec{stored: stored, text: text, short: newExpander(rest[start:]), codes: codes.Decoder()}, nil
	}
	return nil, errors.New("the dictionary has no text")
}

// suits reports whether the codec does nearly as well on a sample as one that has just learnt from it.
func (c *codec) suits(sample [][]byte, learnt *codec) bool {
	var sizes [2]int
	for i, e := range [...]*encoder{c.newEncoder(), learnt.newEncoder()} {
		for _, body := range sample[len(sample)/4:] {
			_, encoded := e.encode(body)
			sizes[i] += len(encoded)
		}
	}
	return sizes[0] <= sizes[1]+sizes[1]/16
}

// pays reports whether a step saves an eighth.
func pays(before, after int) bool { return after <= before*7/8 }

// noText is the shortest that a dictionary may have, and says not to match.
var noText = s2.MakeDict(make([]byte, s2.MinDictSize), nil).Bytes()

// learn returns a codec for bodies like some, or nil if none would pay.
func learn(sample [][]byte) *codec {
	joined := bytes.Join(sample[:len(sample)/4], nil)
	text := s2.MakeDict(joined, nil)
	if text == nil {
		return nil
	}
	sample = sample[len(sample)/4:]
	var matched []byte
	e := encoder{text: text, short: newMatcher(joined)}
	for _, body := range sample {
		e.match(body)
		matched = append(matched, e.buffer...)
	}
	whole := bytes.Join(sample, nil)
	table, size := codesFor(whole)
	stored := append(table, noText...)
	if table, matchedSize := codesFor(matched); pays(size, matchedSize) {
		stored, size = append(table, text.Bytes()...), matchedSize
	}
	if !pays(len(whole), size) {
		return nil
	}
	c, _ := newCodec(stored)
	return c
}

// codesFor returns a table of Huffman's codes for some data, and the size that they give it.
func codesFor(data []byte) (table []byte, size int) {
	every := slices.Clone(data)
	for b := range 256 { // every byte needs a code
		every = append(every, byte(b))
	}
	codes := new(huff0.Scratch)
	if _, _, err := huff0.Compress1X(every, codes); err != nil {
		return nil, math.MaxInt32
	}
	return bytes.Clone(codes.OutTable), len(codes.OutData)
}

var codedBuffers = sync.Pool{New: func() any { return new([maxCodedBytes]byte) }}

func (c *codec) decode(into []byte, how method, body []byte) (_ []byte, err error) {
	if how == matchedCoded {
		buffer := codedBuffers.Get().(*[maxCodedBytes]byte)
		defer codedBuffers.Put(buffer)
		if body, err = c.codes.Decompress1X(buffer[:0], body); err != nil {
			return nil, err
		}
	}
	into, ok := c.short.expand(into, body)
	if ok {
		return into, nil
	}
	return c.text.Decode(into[:0], body)
}

// An encoder belongs to one writer, but shares its tables.
type encoder struct {
	text          *s2.Dict // nil if it has none
	short         *matcher // of the same text
	codes         *codebook
	buffer, coded []byte
}

func (c *codec) newEncoder() *encoder {
	c.prepared.Do(func() { // and not before, as most files are only read
		c.encoder.codes = newCodebook(c.codes)
		if !bytes.Equal(c.text.Bytes(), noText) {
			c.encoder.text, c.encoder.short = c.text, newMatcher(c.short[:len(c.short)-strideBytes])
		}
	})
	return new(c.encoder)
}

// match fills the buffer. A body that is long, or unlike the text, is searched for repeats of its own too.
func (e *encoder) match(body []byte) {
	if len(body) <= maxMatcherBytes {
		if e.buffer = e.short.append(e.buffer[:0], body); len(e.buffer) <= len(body)*2/3 {
			return
		}
	}
	e.buffer = e.text.Encode(e.buffer[:cap(e.buffer)], body)
}

// encode returns the shortest form of a body, which is valid until the next call.
func (e *encoder) encode(body []byte) (method, []byte) {
	if e == nil {
		return plain, body
	}
	if e.text != nil {
		e.match(body)
	} else if len(body) < maxCodedBytes {
		e.buffer = appendLiteral(binary.AppendUvarint(e.buffer[:0], uint64(len(body))), body)
	} else {
		e.buffer = s2.Encode(e.buffer[:cap(e.buffer)], body)
	}
	how, shortest := matched, e.buffer
	if len(shortest) < maxCodedBytes && e.codes != nil {
		if e.coded = e.codes.encode(e.coded, shortest); len(e.coded) < len(shortest) {
			how, shortest = matchedCoded, e.coded
		}
	}
	if len(shortest) >= len(body) {
		return plain, body
	}
	return how, shortest
}
