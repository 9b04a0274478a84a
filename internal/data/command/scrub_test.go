package command

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
)

func TestALittleStepOfAScrubWritesAFractionOfAWholeOne(t *testing.T) {
	firstStep := func(size string) (bytes int) {
		h, random := newFedHome(t), rand.NewChaCha8([32]byte{})
		for range feeds.MaxRedactions {
			value := make([]byte, 2000)
			_, _ = random.Read(value)
			h.relay(program(Single, fmt.Sprintf("mset {p}a secret {q}a %x", value)))
		}
		h.relay(program(Single, "hs.erase {p}"))
		h.onStream(event.Tend, []byte(size))
		return len(h.stream.effects)
	}
	if little, whole := firstStep("little"), firstStep(""); little == 0 || little > whole/10 {
		t.Errorf("a little step writes %d bytes, and a whole one %d", little, whole)
	}
}
