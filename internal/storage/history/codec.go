package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// Each entry is compressed by itself, so that reading one needs no other. A few hundred bytes
// hardly repeat themselves, but they do repeat their neighbours. So a file learns from a sample of
// its own entries: some are kept as text to match against, and the rest give one table of
// Huffman's codes for what matching leaves. A file whose sample does not shrink pays nothing more.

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

// learn returns a codec for bodies like some, or nil if it would not save an eighth of them.
func learn(sample [][]byte) *codec {
	text := s2.MakeDict(bytes.Join(sample[:len(sample)/4], nil), nil)
	if text == nil {
		return nil
	}
	sample = sample[len(sample)/4:]
	var left []byte
	for b := range 256 { // every byte needs a code
		left = append(left, byte(b))
	}
	matcher := newMatcher(textOf(text))
	for _, body := range sample {
		left = matcher.append(left, body)
	}
	codes := new(huff0.Scratch)
	if _, _, err := huff0.Compress1X(left, codes); err != nil || len(codes.OutData) > len(bytes.Join(sample, nil))*7/8 {
		return nil
	}
	c, _ := newCodec(append(bytes.Clone(codes.OutTable), text.Bytes()...))
	return c
}

// textOf returns what follows a dictionary's header.
func textOf(d *s2.Dict) []byte {
	stored := d.Bytes()
	_, n := binary.Uvarint(stored)
	return stored[n:]
}

var codedBuffers = sync.Pool{New: func() any { return new([maxCodedBytes]byte) }}

func (c *codec) decode(how method, body []byte) (_ []byte, err error) {
	if how == matchedCoded {
		buffer := codedBuffers.Get().(*[maxCodedBytes]byte)
		defer codedBuffers.Put(buffer)
		if body, err = c.codes.Decompress1X(buffer[:0], body); err != nil {
			return nil, err
		}
	}
	return c.text.Decode(nil, body)
}

// An encoder belongs to one writer. Its tables are too large to keep for every file.
type encoder struct {
	text   *s2.Dict
	short  *matcher
	codes  *huff0.Scratch
	buffer []byte
}

func (c *codec) newEncoder() *encoder {
	text, codes, _ := parseDictionary(c.stored) // as it was once before
	codes.Reuse = huff0.ReusePolicyMust
	return &encoder{text: text, short: newMatcher(textOf(text)), codes: codes}
}

// encode returns the shortest form of a body, which is valid until the next call.
func (e *encoder) encode(body []byte) (method, []byte) {
	if e == nil {
		return plain, body
	}
	if len(body) <= maxMatchedBytes {
		e.buffer = e.short.append(e.buffer[:0], body)
	} else {
		e.buffer = e.text.Encode(e.buffer[:cap(e.buffer)], body)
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
