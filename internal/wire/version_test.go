package wire

import (
	"errors"
	"testing"
)

// grown gains a field with each version, the last of which no release has yet.
type grown struct {
	First uint64
	Inner struct{ Second, Third uint64 }
}

func (g *grown) Code(c *Codec) {
	c.Stamp()
	Int(c, &g.First)
	if c.Since(2) {
		Int(c, &g.Inner.Second)
	}
	if c.Since(Newest + 1) {
		Int(c, &g.Inner.Third)
	}
}

func TestAStampedValueIsReadInTheVersionThatWroteIt(t *testing.T) {
	// Whatever number version 1 begins with, it is not taken for a stamp.
	for first := range uint64(1 << 15) {
		for _, version := range []Version{1, 2, Newest + 1} {
			whole := grown{First: first}
			whole.Inner.Second, whole.Inner.Third = 7, 8
			want := whole
			if version < 2 {
				want.Inner.Second = 0
			}
			if version <= Newest {
				want.Inner.Third = 0
			}
			var got grown
			c := (Newest + 1).Decoder(version.Append(nil, &whole))
			if got.Code(&c); c.Err() != nil || c.More() || got != want {
				t.Fatalf("version %d: %+v came back as %+v (%v)", version, want, got, c.Err())
			}
		}
	}
}

func TestALaterVersionIsRefusedByName(t *testing.T) {
	var later *VersionError
	if err := Decode((Newest+1).Append(nil, new(grown)), new(grown)); !errors.As(err, &later) || later.Found != Newest+1 {
		t.Errorf("got %v", err)
	}
	for _, impossible := range []byte{0x80, 0x81} {
		if err := Decode([]byte{impossible, 0, 1}, new(grown)); !errors.Is(err, ErrMalformed) {
			t.Errorf("the stamp %x: got %v", impossible, err)
		}
	}
}
