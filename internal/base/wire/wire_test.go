package wire

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"testing"
)

// sample has a field of every kind.
type sample struct {
	Small  uint8
	Large  uint64
	Signed int32
	Flag   bool
	Data   []byte
	Name   string
	List   []uint16
	Extra  Value
}

type (
	nothing struct{}
	number  struct{ N int64 }
)

var extras = NewUnion(&nothing{}, &number{})

func (*nothing) Code(*Codec)    {}
func (n *number) Code(c *Codec) { Int(c, &n.N) }

func (s *sample) Code(c *Codec) {
	Int(c, &s.Small)
	Int(c, &s.Large)
	Int(c, &s.Signed)
	c.Bool(&s.Flag)
	c.Bytes(&s.Data)
	c.String(&s.Name)
	Ints(c, &s.List, 2)
	extras.Code(c, &s.Extra)
}

var samples = []*sample{
	{Data: []byte{}, List: []uint16{}, Extra: &nothing{}},
	{1, 300, 2, true, []byte{0xff}, "é", []uint16{7}, &number{9}},
	{math.MaxUint8, math.MaxUint64, math.MinInt32, true, make([]byte, 200), "\x00", []uint16{0, math.MaxUint16}, &number{-1}},
}

func TestRoundTrip(t *testing.T) {
	for _, want := range samples {
		var got sample
		if err := Decode(Append(nil, want), &got); err != nil || !reflect.DeepEqual(&got, want) {
			t.Errorf("%+v came back as %+v (%v)", want, got, err)
		}
	}
}

// Logs and checkpoints that are already on disk depend on these bytes.
func TestEncodingIsStable(t *testing.T) {
	want := []byte{1, 0xac, 2, 2, 1, 1, 0xff, 2, 0xc3, 0xa9, 1, 7, 1, 9}
	if got := Append(nil, samples[1]); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	inputs := map[string][]byte{
		"an integer too large for its field": {0x80, 2, 0, 0, 0, 0, 0, 0, 0},
		"a varint of over 64 bits":           append(append([]byte{0}, bytes.Repeat([]byte{0xff}, 10)...), 1, 0, 0, 0, 0, 0, 0),
		"a flag that is neither":             {0, 0, 0, 2, 0, 0, 0, 0},
		"a length beyond the input":          {0, 0, 0, 0, 9, 0, 0, 0},
		"a negative length":                  append(Append([]byte{0, 0, 0, 0}, &number{-1}), 0, 0, 0),
		"a list over its limit":              {0, 0, 0, 0, 0, 0, 3, 1, 1, 1, 0},
		"an unknown tag":                     {0, 0, 0, 0, 0, 0, 0, 2},
		"a trailing byte":                    append(Append(nil, samples[0]), 0),
	}
	for name, input := range inputs {
		if err := Decode(input, new(sample)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	whole := Append(nil, samples[2])
	for n := range whole {
		if Decode(whole[:n], new(sample)) == nil {
			t.Errorf("the first %d of %d bytes were accepted", n, len(whole))
		}
	}
}

func TestAppendingToDecodedBytesLeavesTheInputAlone(t *testing.T) {
	input := append(Append(nil, samples[1]), "rest"...)
	before := bytes.Clone(input)
	var s sample
	if rest, err := DecodePrefix(input, &s); err != nil || string(rest) != "rest" {
		t.Fatalf("%q was left over (%v)", rest, err)
	}
	if s.Data = append(s.Data, 0); !bytes.Equal(input, before) {
		t.Errorf("the input became %x", input)
	}
}

func FuzzDecode(f *testing.F) {
	for _, s := range samples {
		f.Add(Append(nil, s))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second sample
		if Decode(input, &first) != nil {
			return
		}
		if err := Decode(Append(nil, &first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v (%v)", first, second, err)
		}
	})
}
