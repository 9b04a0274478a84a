package forward

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestStreamsKeepEachConnectionsPartitionInOrder(t *testing.T) {
	type key struct {
		stream call.Stream
		hash   uint64
	}
	var s streams
	want, random := make(map[key][]*Request), rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		k := key{call.Stream(random.IntN(30)), random.Uint64N(30)}
		if n := len(want[k]); n > 0 && random.IntN(5) < 3 {
			i := random.IntN(n)
			s.remove(want[k][i])
			want[k] = slices.Delete(want[k], i, i+1)
		} else {
			r := &Request{Call: &call.Call{Request: call.Request{Stream: k.stream}}, Hash: k.hash}
			s.push(r)
			want[k] = append(want[k], r)
		}
		links := slices.Concat([]*Request{nil}, want[k], []*Request{nil})
		for i, r := range want[k] {
			if r.prev != links[i] || r.next != links[i+2] {
				t.Fatalf("request %d of %v has the wrong neighbours", i, k)
			}
		}
	}
}
