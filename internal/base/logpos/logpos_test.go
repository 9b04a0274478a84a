package logpos

import (
	"math/rand/v2"
	"testing"
)

// Members that forget a generation use its counter again. With 17 random bits they
// once drew the same term too, and a leader took a heartbeat response from its last life for one
// from this.
func TestGenerationsWithOneCounterDiffer(t *testing.T) {
	random, drawn := rand.New(rand.NewPCG(1, 2)), map[Term]bool{}
	for range 2000 {
		term := Generation(0).Successor(random.Uint64())
		if drawn[term] {
			t.Fatalf("drew %d twice", term)
		}
		drawn[term] = true
	}
}
