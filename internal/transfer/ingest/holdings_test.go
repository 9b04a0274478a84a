package ingest

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHoldingsAgreeWithAMap(t *testing.T) {
	folder, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	var h holdings
	h.init(folder)
	hashes, walk, model := make([]uint64, 20_000), uint32(0), map[uint64]holding{}
	for i := 1; i < len(hashes); i++ { // and one is zero
		hashes[i] = random.Uint64() &^ 30 // so that two tables have them all
	}
	for range 4 {
		for range 40_000 {
			hash := hashes[random.IntN(len(hashes))]
			want := model[hash]
			if c, seen := h.get(hash); c != want.claim || c.made() && seen != (want.walk == walk) {
				t.Fatalf("%x has %v, and that it is seen is %v; want %v in walk %d", hash, c, seen, want, walk)
			}
			next := holding{walk: walk, found: census{random.Int64N(3), random.Int64N(2)}}
			if random.IntN(3) > 0 {
				next.claim = claim{random.Uint64(), random.Uint64(), -random.Int64(), random.Uint64()}
			}
			if model[hash] = next; h.visit(hash, func(held *holding) { *held = next }) != want.claim {
				t.Fatalf("%x had another claim than %v", hash, want)
			}
		}
		var want tally
		claims, wantClaims := map[uint64]claim{}, map[uint64]claim{}
		for hash, held := range model {
			if held.made() {
				wantClaims[hash], want.claims = held.claim, want.claims+1
			}
			if held.walk == walk {
				want.found = want.found.plus(held.found, 1)
			} else if held.made() {
				want.unseen++
			}
		}
		if h.eachClaim(func(hash uint64, c claim) { claims[hash] = c }); h.sum() != want || !maps.Equal(claims, wantClaims) {
			t.Fatalf("it has %d claims and the tally %+v, want %+v", len(claims), h.sum(), want)
		}
		h.beginWalk()
		walk++
	}
	if left, _ := os.ReadDir(folder); len(left) > 0 || h.close() != nil {
		t.Errorf("it has left %v, or failed: %v", left, h.err())
	}
}

func TestNothingIsWrittenOnceAScratchFileHasFailed(t *testing.T) {
	l, err := openLedger(filepath.Join(t.TempDir(), "state"), "job")
	if err != nil {
		t.Fatal(err)
	}
	l.set([]byte("a"), claim{before: 7})
	if err := l.flush(); err != nil {
		t.Fatal(err)
	}
	l.keys.inEach(func(t *table) { _ = t.file.Close() })
	if c := l.visit([]byte("a"), census{}); c.made() {
		t.Errorf("it has read %v", c)
	}
	for _, err := range []error{l.flush(), l.finish(), l.close()} {
		if err == nil || !strings.Contains(err.Error(), "scratch file") {
			t.Errorf("it gets %v", err)
		}
	}
}
