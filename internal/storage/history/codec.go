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
	codes  *huff0.Decoder
}

func parseDictionary(stored []byte) (*s2.Dict, *huff0.Scratch, error) {
	codes, rest, err := huff0.ReadTable(stored, nil)
	if err != nil {
		return nil, nil, err
	}
	if text := s2.NewDict(rest); text != nil {
		return text, codes, nil
	}
	return nil, nil, errors.New("the dictionary has no text")
}

func newCodec(stored []byte) (*codec, error) {
	text, codes, err := parseDictionary(stored)
	if err != nil {
		return nil, err
	}
	return &codec{stored, text, codes.Decoder()}, nil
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
	text := s2.MakeDict(bytes.Join(sample[:len(sample)/4], nil), nil)
	if text == nil {
		return nil
	}
	sample = sample[len(sample)/4:]
	var matched []byte
	for _, body := range sample {
		matched = append(matched, text.Encode(nil, body)...)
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
	return c.text.Decode(into, body)
}

// An encoder belongs to one writer. Its tables are too large to keep for every file.
type encoder struct {
	text   *s2.Dict // nil if it has none
	codes  *huff0.Scratch
	buffer []byte
}

func (c *codec) newEncoder() *encoder {
	text, codes, _ := parseDictionary(c.stored) // as it was once before
	if codes.Reuse = huff0.ReusePolicyMust; bytes.Equal(text.Bytes(), noText) {
		text = nil
	}
	return &encoder{text: text, codes: codes}
}

// encode returns the shortest form of a body, which is valid until the next call.
func (e *encoder) encode(body []byte) (method, []byte) {
	if e == nil {
		return plain, body
	}
	if e.text != nil {
		e.buffer = e.text.Encode(e.buffer[:cap(e.buffer)], body)
	} else if len(body) < maxCodedBytes {
		const literal = 61 << 2 // S2's tag, before two bytes of length
		e.buffer = append(binary.AppendUvarint(e.buffer[:0], uint64(len(body))), literal)
		e.buffer = append(binary.LittleEndian.AppendUint16(e.buffer, uint16(len(body)-1)), body...)
	} else {
		e.buffer = s2.Encode(e.buffer[:cap(e.buffer)], body)
	}
	how, shortest := matched, e.buffer
	if len(shortest) < maxCodedBytes {
		if coded, _, err := huff0.Compress1X(shortest, e.codes); err == nil {
			how, shortest = matchedCoded, coded
		}
	}
	if len(shortest) >= len(body) {
		return plain, body
	}
	return how, shortest
}
