package sequencer

import (
	"slices"

	"github.com/golang/snappy"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// An entry crosses eleven links and is written to twelve logs, so its owner compresses its effects, once.
// Snappy's encoder gives the same bytes on every processor, as a simulation's seeds need.
//
// These limits are part of the format, as decoding refuses whatever is outside them.
const (
	// Fewer bytes hardly repeat themselves. More are one large write, which would hold up the reactor.
	minCompressedBytes, maxCompressedBytes = 256, 1 << 20
	// Batches, windows and turns are measured in the bytes of entries, and must still bound the work of applying them.
	maxCompressionRatio = 8
)

// worthCompressing takes the size of effects before and after.
func worthCompressing(before, after int) bool {
	return before >= minCompressedBytes && before <= maxCompressedBytes && after <= before-before/16 && before <= after*maxCompressionRatio
}

// mayShrink reports whether to try. Once so many entries in a row have not shrunk, only one in so many is tried.
func (p *Payload) mayShrink() bool {
	const many = 8
	p.unshrunk++
	return p.unshrunk <= many || p.unshrunk%many == 0
}

// codeEffects may decode them into the payload's own buffer, where they last until it is next coded.
func (p *Payload) codeEffects(c *wire.Codec) {
	stored, compressed := p.Effects, false
	if c.Since(6) {
		if n := len(stored); !c.Decoding() && worthCompressing(n, n/2) && p.mayShrink() {
			if p.buffer = snappy.Encode(p.buffer[:cap(p.buffer)], stored); worthCompressing(n, len(p.buffer)) {
				stored, compressed, p.unshrunk = p.buffer, true, 0
			}
		}
		c.Bool(&compressed)
	}
	if c.Borrow(&stored); !c.Decoding() {
		return
	}
	if p.Effects = stored; compressed {
		p.buffer = ExpandEffects(p.buffer, stored)
		p.Effects = p.buffer
		c.Require(len(p.Effects) > 0)
	}
}

// ExpandEffects decompresses a payload's effects, into a buffer if that has room. It returns none if they are malformed.
func ExpandEffects(buffer, compressed []byte) []byte {
	if n, err := snappy.DecodedLen(compressed); err == nil && worthCompressing(n, len(compressed)) {
		buffer = slices.Grow(buffer[:0], n)[:n]
		if _, err := snappy.Decode(buffer, compressed); err == nil {
			return buffer
		}
	}
	return buffer[:0]
}
