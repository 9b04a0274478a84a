package command

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/store"
)

func letters(random *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = 'a' + byte(random.IntN(26))
	}
	return b
}

// meanBytes returns what a write logs, over a hundred of them.
func (h *home) meanBytes(write func() string) (bytes int) {
	for range 100 {
		h.do(write())
		bytes += len(h.effects)
	}
	return bytes / 100
}

func TestAChangeToACartCostsTheSameWhateverItsSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, itemBytes := range []int{40, 160} {
		cost := map[int]int{}
		for _, items := range []int{3, 30} {
			h := newHome(t)
			for i := range 2 * items {
				h.do(fmt.Sprintf("hset cart:{p} %d %s", i%items, letters(random, itemBytes)))
			}
			cost[items] = h.meanBytes(func() string {
				return fmt.Sprintf("hset cart:{p} %d %s", random.IntN(items), letters(random, itemBytes))
			})
			if members := h.stored(store.Members); members > 0 {
				t.Errorf("a cart of %d takes %d more lookups", items, members)
			}
		}
		if t.Logf("items of %d bytes: %v", itemBytes, cost); cost[30] > cost[3]*6/5 || cost[3] > itemBytes+64 {
			t.Error("that is too much")
		}
	}
}

func TestAChangeToALargeCollectionLogsNoWholePages(t *testing.T) {
	const members = 100_000
	random, h := rand.New(rand.NewPCG(1, 0)), newHome(t)
	for i := range members {
		h.do(fmt.Sprintf("zadd z %d member:%d", i, i))
		h.do(fmt.Sprintf("rpush l element:%d", i))
	}
	h.do(fmt.Sprintf("set s %s", letters(random, 64<<10)))
	h.do("append s v")
	for _, c := range []struct {
		format string
		most   int
	}{
		{"zincrby z 1000 member:%d", 400}, {"zincrby z 1 member:%d", 150}, {"rpush l %d", 120}, {"lset l %d v", 150}, {"append s %d", 120},
	} {
		bytes := h.meanBytes(func() string { return fmt.Sprintf(c.format, random.IntN(members)) })
		if t.Logf("%s logs %d bytes", c.format, bytes); bytes > c.most {
			t.Errorf("that is over %d", c.most)
		}
	}
}
