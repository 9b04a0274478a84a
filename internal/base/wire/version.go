package wire

import "fmt"

// A Version numbers a set of layouts: one for every message and record.
type Version uint8

const (
	// Newest is the last version that this release knows. It decodes all before it.
	Newest Version = 8
	// Floor is the first that a cluster runs in, and what a process writes until its Format rises.
	// Two releases can meet if it is no later than the earlier one's Newest.
	Floor Version = 7
	// Oldest is the first that a frame may have, as an earlier release's process begins in it. What is
	// written without a Format is in it too, such as stored headers and the gossip's digest, so it must not rise.
	Oldest Version = 5
)

// A VersionError reports input that a later release wrote.
type VersionError struct{ Found Version }

func (e *VersionError) Error() string {
	return fmt.Sprintf("format %d is of a later release, as this one reads formats up to %d", e.Found, Newest)
}

// Encoder returns a codec that appends to buf, in version v.
func (v Version) Encoder(buf []byte) Codec { return Codec{buf: buf, version: v} }

// Decoder returns a codec that reads buf in version v, or in the one that a
// stamp names.
func (v Version) Decoder(buf []byte) Codec { return Codec{buf: buf, version: v, decoding: true} }

// Append appends the encoding of value, in version v, to buf.
func (v Version) Append(buf []byte, value Value) []byte { return new(Codec).Append(v, buf, value) }

// Version returns the version that the codec codes.
func (c *Codec) Version() Version {
	if c.version == 0 {
		return Oldest
	}
	return c.version
}

// Since reports whether the codec's version has what version v added. A field
// that it lacks is left out when encoding, and left alone when decoding.
func (c *Codec) Since(v Version) bool { return c.Version() >= v }

// StampBytes is the size of a stamp.
const StampBytes = 2

// Stamp codes the version, which then holds for all that follows. It comes first
// in whatever is stored or passed on as bytes, and never in a nested value.
//
// Version 1 has no stamp, and begins with a varint. So a stamp is what no encoder
// makes of a number: the version as a varint with a needless second byte.
func (c *Codec) Stamp() {
	const continued = 0x80
	switch {
	case !c.decoding:
		if c.Since(2) {
			c.buf = append(c.buf, continued|byte(c.Version()), 0)
		}
	case len(c.buf) < 2 || c.buf[0] < continued || c.buf[1] != 0:
		c.version = 1
	default:
		c.version, c.buf = Version(c.buf[0]-continued), c.buf[2:]
		c.Require(c.version >= 2 && c.version <= Newest)
	}
}

// StampNumbered is Stamp for a value that began with the number 1 in version 1.
func (c *Codec) StampNumbered() {
	if c.Stamp(); !c.Since(2) {
		number := 1
		Int(c, &number)
		c.Require(number == 1)
	}
}
