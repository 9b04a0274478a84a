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
		for _, version := range []Version{1, 2} {
			whole := grown{First: first}
			whole.Inner.Second, whole.Inner.Third = 7, 8
			want := grown{First: first}
			if version == 2 {
				want.Inner.Second = 7
			}
			var got grown
			if err := Decode(version.Append(nil, &whole), &got); err != nil || got != want {
				t.Fatalf("version %d: %+v came back as %+v (%v)", version, want, got, err)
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

func TestAKindIsConfinedToItsVersions(t *testing.T) {
	kinds := NewUnion(&nothing{}).Since(Newest+1, &number{})
	var sent, got Value = &number{7}, nil
	if kinds.Has(Newest, sent) || !kinds.Has(Newest+1, sent) || !kinds.Has(1, &nothing{}) {
		t.Error("the kinds are in the wrong versions")
	}
	out := (Newest + 1).Encoder(nil)
	kinds.Code(&out, &sent)
	for version, want := range map[Version]error{Newest: ErrMalformed, Newest + 1: nil} {
		in := version.Decoder(out.Buffer())
		if kinds.Code(&in, &got); !errors.Is(in.Err(), want) {
			t.Errorf("version %d: got %v", version, in.Err())
		}
	}
	defer func() {
		if recover() == nil {
			t.Error("it was written for a reader that would not know it")
		}
	}()
	kinds.Code(new(Codec), &sent)
}

func TestAReservedTagIsNoKind(t *testing.T) {
	kinds := NewUnion(&nothing{}).From(64).Since(Newest, &number{})
	var sent, got Value = &number{7}, nil
	out := Newest.Encoder(nil)
	kinds.Code(&out, &sent)
	in, tag := Newest.Decoder(out.Buffer()), 0
	if Int(&in, &tag); tag != 64 || len(kinds.Types()) != 2 {
		t.Errorf("the tag is %d, of %v", tag, kinds.Types())
	}
	out, tag = Newest.Encoder(nil), 63
	Int(&out, &tag)
	in = Newest.Decoder(out.Buffer())
	if kinds.Code(&in, &got); !errors.Is(in.Err(), ErrMalformed) {
		t.Errorf("a reserved tag gives %v", in.Err())
	}
}
