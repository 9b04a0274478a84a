package command

import (
	"fmt"
	"math/rand/v2"
	"strings"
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

// The stream's readers wait behind each step.
func TestAScrubThatIsSlowGoesOnInItsNextStep(t *testing.T) {
	const entries, perStep = 100, 10
	h := newFedHome(t)
	h.relay(program(Multi, strings.Repeat("set {p}a secret;", entries)+"hs.erase {p}"))
	steps := 0
	for ; len(h.onStream(event.Untended, nil).Bytes) > 0 && steps < entries; steps++ {
		looks := 0
		h.stream.env.Slow = func() bool { looks++; return looks >= perStep }
		h.onStream(event.Tend, nil)
	}
	if all := h.stream.do("xrange " + feedKey + " - +"); steps < entries/perStep || steps == entries || all.IsError() || strings.Contains(fmt.Sprint(all), "secret") {
		t.Errorf("after %d steps, readers get %.200v", steps, all)
	}
}
