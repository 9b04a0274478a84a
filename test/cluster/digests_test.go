package cluster

import (
	"encoding/json"
	"fmt"
	"testing"
)

// digestsSeen has the first digest that was seen of a shard at some positions.
type digestsSeen map[string]string

// compareDigests asks each node once. It fails if two replicas that have applied the same differ,
// and reports whether any differ at all.
func (w world) compareDigests(seen digestsSeen) (differ bool) {
	w.Helper()
	byShard := map[int]string{}
	for _, n := range w.cluster.Nodes {
		var replicas []struct {
			Shard   int
			Applied []uint64
			Digest  string
		}
		w.eventually("the digests of "+n.Name, func() error {
			reply, err := w.do(n.Name, "HS.ADMIN", "DIGEST").Text()
			if err != nil {
				return err
			}
			return json.Unmarshal([]byte(reply), &replicas)
		})
		for _, r := range replicas {
			at := fmt.Sprint("shard ", r.Shard, " at ", r.Applied)
			if first, ok := seen[at]; ok && first != r.Digest {
				w.Fatalf("%s has the digest %s of %s, and another had %s", n.Name, r.Digest, at, first)
			}
			other, ok := byShard[r.Shard]
			seen[at], byShard[r.Shard], differ = r.Digest, r.Digest, differ || ok && other != r.Digest
		}
	}
	return differ
}

// A cluster without clients still writes, as it deletes what has expired. So digests only compare at equal positions.
func TestReplicasThatHaveAppliedTheSameAreAlike(t *testing.T) {
	w, seen := start(t), digestsSeen{}
	w.underLoad(func() {
		for range 3 {
			w.compareDigests(seen)
		}
	})
	var keys []string
	for _, region := range w.cluster.Regions {
		keys = append(keys, newKeys(region)...)
	}
	w.eventually("keys that soon expire", func() error {
		return w.pipeline(usWest, keys, func(key string) []any { return []any{"SET", key, 1, "PX", 500} }).err
	})
	var differences int
	for range 50 {
		if w.compareDigests(seen) {
			differences++
		}
	}
	t.Logf("with no client, digests differed in %d comparisons of 50; %d positions were seen", differences, len(seen))
}
