package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// neighbour is a partition whose keys are stored among those of "p".
const neighbour = "n66eio9"

// populate gives the partition keys in both tiers, and returns their names.
func (h *home) populate(tag string) (keys []string) {
	h.enter([]byte(tag))
	for i := range 40 {
		keys = append(keys, fmt.Sprintf("k%d{%s}", i, tag))
		h.do("SET " + keys[i] + " " + strings.Repeat("v", 1+20*i))
	}
	h.do("PEXPIRE " + keys[0] + " 5")
	keys = append(keys, "{"+tag+"}big", tag)
	h.fill("zadd", keys[40], 500)
	h.do("SET " + tag + " untagged")
	return keys
}

func (h *home) scanPartition(options string) (keys []string) {
	for cursor := "0"; ; {
		reply := h.do("HS.SCAN {" + string(h.env.Partition) + "} " + cursor + options)
		cursor = string(reply.Next().Bytes)
		for key := range reply.Next().Elements() {
			keys = append(keys, string(key.Bytes))
		}
		if cursor == "0" {
			return slices.Sorted(slices.Values(keys))
		}
	}
}

func TestAPartitionIsScannedAndErasedApartFromItsNeighbour(t *testing.T) {
	h, other := newHome(t), neighbour
	if partition.Slot([]byte(other)) != h.slot || layout.GroupOf([]byte(other)) != layout.GroupOf([]byte("p")) {
		t.Fatal("the two are stored apart")
	}
	others, own := h.populate(other), h.populate("p")
	for options, want := range map[string][]string{" COUNT 3": own, " TYPE zset": own[40:41], " MATCH k3?{* COUNT 1000": own[30:40]} {
		if got := h.scanPartition(options); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("with%s it lists %q", options, got)
		}
	}
	h.check("HS.SCAN {p} 65536", "-ERR invalid cursor")
	h.env.NowMillis += 10
	if got := h.scanPartition(""); len(got) != len(own)-1 {
		t.Errorf("after one has expired it lists %q", got)
	}
	members := h.stored(store.Members)
	h.check("HS.ERASE any{p}", ":41")
	if got := h.scanPartition(""); len(got) > 0 || h.stored(store.Members) != members/2+2 { // the neighbour has its half, with one that is indexed; and there is a tombstone
		t.Errorf("%q are left, and %d of the %d members", got, h.stored(store.Members), members)
	}
	h.enter([]byte(other))
	if got := h.scanPartition(""); len(got) != len(others)-1 {
		t.Errorf("the neighbour has %q", got)
	}
}

func TestAnErasedOnceIDNeitherRunsNorAnswers(t *testing.T) {
	h := newHome(t)
	order := func(id string) *Program {
		p := program(Atomic, "GET {p}address; INCR {p}orders")
		p.Once = []byte(id)
		return p
	}
	h.check("SET {p}address Tulip-Street", "+OK")
	h.env.NowMillis += 600_000 // at a home whose clock is fast
	h.expect(order("old"), "*2 $12 Tulip-Street :1")
	h.env.NowMillis -= 600_000
	for _, id := range []string{"second", "third"} { // all within one millisecond
		h.check("HS.ERASE {p}", ":…")
		h.expect(order("old"), "-ERASED…")
		h.check("EXISTS {p}orders", ":0")
		h.expect(order(id), "*2 $-1 :1")
		h.expect(order(id), "*2 $-1 :1")
	}
	h.expect(order("second"), "-ERASED…")

	erasure := program(Atomic, "HS.ERASE {p}")
	erasure.Once = []byte("erasure")
	h.expect(erasure, "*1 :1")
	h.check("SET {p}back 1", "+OK")
	h.expect(erasure, "*1 :1")
	h.check("EXISTS {p}back", ":1")
}

func TestAHugePartitionIsErasedInSteps(t *testing.T) {
	const keys = 12_000
	h := newHome(t)
	for i := range keys {
		h.do(fmt.Sprintf("SET {p}%d v EX 100", i))
	}
	h.expect(program(Atomic, "HS.ERASE {p}"), "-ERR the partition has too many keys…")
	if h.stored(store.Records) != keys {
		t.Fatal("a transaction that failed has erased keys")
	}
	h.check("HS.ERASE {p}", "-INCOMPLETE…")
	h.check("HS.ERASE {p}", fmt.Sprint(":", h.stored(store.Records)))
	if h.stored(store.Records) != 0 || h.stored(store.Members) != 1 {
		t.Fatal("more than the tombstone is left")
	}
	h.shard.Begin(&h.tx, h.slot)
	h.tx.Scan(store.Members, nil, nil, func(key, value []byte) bool {
		owner, _ := layout.Owner(h.slot, store.Members, key)
		if name, at, ok := layout.Erasure(h.slot, store.Members, key, value); !ok || string(name) != "p" || string(owner) != "p" || at != h.env.NowMillis+1 {
			t.Errorf("the tombstone is of %q or %q, at %d", name, owner, at)
		}
		return true
	})
	if err := h.tx.End(); err != nil {
		t.Fatal(err)
	}
}
