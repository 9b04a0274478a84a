package delta

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func text(random *rand.Rand, size, letters int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = 'a' + byte(random.IntN(letters))
	}
	return b
}

// edited replaces a few short ranges.
func edited(random *rand.Rand, old []byte, letters int) []byte {
	value := slices.Clone(old)
	for range random.IntN(4) {
		from := random.IntN(len(value) + 1)
		value = slices.Replace(value, from, min(len(value), from+random.IntN(50)), text(random, random.IntN(50), letters)...)
	}
	return value
}

func TestDeltasInARowAndComposed(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		letters := []int{1, 2, 26}[seed%3]
		values := [][]byte{text(random, random.IntN(1000), letters)}
		var deltas []Delta
		var all Delta
		for i := range 40 {
			value := edited(random, values[i], letters)
			d, rest, ok := Cut(append(Append(nil, values[i], value), "rest"...))
			if !ok || string(rest) != "rest" || d.Size() != len(value) {
				t.Fatalf("seed %d: cutting left %q, %v", seed, rest, ok)
			}
			if (seed+uint64(i))%4 == 0 {
				d.Rename()
			}
			values, deltas = append(values, value), append(deltas, d)
			var err error
			if i == 0 {
				all = d
			} else if all, err = all.Then(nil, d); err != nil || len(all) > len(value)*3/2+32 {
				t.Fatalf("seed %d: composed %d bytes for a value of %d: %v", seed, len(all), len(value), err)
			} else if !bytes.Equal(all[:HashBytes], d[:HashBytes]) {
				t.Fatalf("seed %d: composed, it lacks the last one's name", seed)
			}
			if got, err := all.Apply(nil, values[0]); err != nil || !bytes.Equal(got, value) {
				t.Fatalf("seed %d: composed, got %q, %v; want %q", seed, got, err, value)
			}
			if got, err := Resolve(values[random.IntN(len(values))], deltas...); err != nil || !bytes.Equal(got, value) {
				t.Fatalf("seed %d: in a row, got %q, %v; want %q", seed, got, err, value)
			}
		}
	}
}

func TestADeltaCostsItsChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	old, item := text(random, 8000, 26), text(random, 100, 26)
	for name, c := range map[string]struct {
		value    []byte
		newBytes int
	}{
		"replaced": {slices.Concat(item[:9], old[9:3000], item, old[3100:]), 109},
		"inserted": {slices.Concat(item[:9], old[9:3000], item, old[3000:]), 109},
		"deleted":  {slices.Concat(item[:9], old[9:3000], old[3100:]), 9},
		"moved":    {slices.Concat(old[:1000], old[1100:7000], old[1000:1100], old[7000:]), 100},
		"rotated":  {slices.Concat(old[50:], item), 100},
	} {
		if size := len(Append(nil, old, c.value)); size > c.newBytes+30 {
			t.Errorf("%s: %d bytes for %d new ones", name, size, c.newBytes)
		}
	}
}

func TestTheWrongValueIsAnError(t *testing.T) {
	old := []byte("a value that is long enough to be copied")
	d := Delta(Append(nil, old, append(slices.Clone(old), '!')))
	for _, wrong := range [][]byte{nil, old[1:], bytes.ToUpper(old)} {
		if _, err := Resolve(wrong, d); !errors.Is(err, ErrMismatch) {
			t.Errorf("applied to %q: %v", wrong, err)
		}
	}
}

func FuzzAcceptedDeltasAreSafeToUse(f *testing.F) {
	old := []byte("a value that is long enough to be copied")
	f.Add(Append(nil, old, append([]byte("and "), old...)), Append(nil, old, old[3:]))
	f.Fuzz(func(_ *testing.T, a, b []byte) {
		first, _, firstOK := Cut(a)
		second, _, secondOK := Cut(b)
		if !firstOK || !secondOK {
			return
		}
		_, _ = Resolve(old, first, second)
		if both, err := first.Then(nil, second); err == nil {
			_, _ = Delta(both).Apply(nil, old)
		}
	})
}

func BenchmarkCart(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	old := text(random, 1650, 26)
	value := slices.Concat(text(random, 10, 26), old[10:800], text(random, 160, 26), old[960:])
	d, buf := Delta(Append(nil, old, value)), make([]byte, 0, 2000)
	b.Run("make", func(b *testing.B) {
		for b.Loop() {
			Append(buf, old, value)
		}
	})
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			_, _ = d.Apply(buf, old)
		}
	})
}
