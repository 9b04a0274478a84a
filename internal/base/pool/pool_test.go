package pool

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestClassesAreConsecutiveAndWasteUnderAQuarter(t *testing.T) {
	lastClass, lastSize := 0, 1<<leastBits
	for length := range MaxBytes + 1 {
		class, size := classOf(length)
		if length > lastSize {
			lastClass, lastSize = lastClass+1, size
		}
		if class != lastClass || size != lastSize || size < length || class > 0 && size-length >= length/4 {
			t.Fatalf("%d bytes are of class %d, which has %d", length, class, size)
		}
	}
	if lastClass != classes-1 || lastSize != MaxBytes {
		t.Errorf("the last class is %d, of %d bytes", lastClass, lastSize)
	}
}

func TestABufferIsUsedAgainButNeverTwiceAtOnce(t *testing.T) {
	p := pool{limitBytes: maxIdleBytes}
	random, out, seen := rand.New(rand.NewPCG(1, 1)), make([][]byte, 50), map[*byte]bool{}
	const turns = 20_000
	for range turns {
		i := random.IntN(len(out))
		if bytes.Count(out[i], []byte{byte(i)}) != len(out[i]) {
			t.Fatal("a buffer has changed under its owner")
		}
		p.put(out[i])
		out[i] = p.get(1 + random.IntN(5000))
		seen[&out[i][0]] = true
		copy(out[i], bytes.Repeat([]byte{byte(i)}, len(out[i])))
	}
	if len(seen) > turns/20 {
		t.Errorf("%d buffers were made", len(seen))
	}
}

func TestSizesThatAreNoLongerUsedGiveWay(t *testing.T) {
	p := pool{limitBytes: maxIdleBytes}
	const buffers = maxIdleBytes / MaxBytes
	for _, size := range []int{MaxBytes, MaxBytes / 2} {
		var out [buffers][]byte
		for range 20 {
			for i := range out {
				out[i] = p.get(size)
			}
			for _, b := range out {
				if p.put(b); p.idleBytes > maxIdleBytes {
					t.Fatalf("%d bytes are idle", p.idleBytes)
				}
			}
		}
		if class, _ := classOf(size); len(p.idle[class]) != buffers {
			t.Errorf("%d buffers of %d bytes are kept", len(p.idle[class]), size)
		}
	}
}

func TestTheLastHolderGivesABufferBack(t *testing.T) {
	b := Clone([]byte("entry"))
	ref := Share(b)
	if !ref.Contains(b[4:]) || ref.Contains(Clone(b)) || ref.Contains(nil) {
		t.Error("it mistakes which bytes it has")
	}
	if ref.Retain().Release(); string(b) != "entry" {
		t.Errorf("a holder is left with %q", b)
	}
	if ref.Release(); bytes.Count(b, []byte{poison}) != len(b) {
		t.Errorf("a test can still read %q", b)
	}
	defer func() {
		if recover() == nil {
			t.Error("a released buffer was retained")
		}
	}()
	ref.Retain()
}

func TestOtherSizesAreLeftToTheCollector(t *testing.T) {
	for _, b := range [][]byte{nil, make([]byte, 65), Get(MaxBytes + 1), make([]byte, 2*MaxBytes)} {
		if Put(b); Share(b) != nil || bytes.Contains(b, []byte{poison}) {
			t.Errorf("the pool has taken %d bytes", len(b))
		}
	}
}
