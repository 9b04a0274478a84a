package cell

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A leader that loads a copy of the data gives up on its forwarded calls, and starts new
// channels within the same term. The old ones used to be taken after the new.
func TestCallFromALeadersEarlierServingTermIsNotTaken(t *testing.T) {
	var c lastRequest
	earlier, later := ServingTerm{Term: 5, Count: 1}, ServingTerm{Term: 5, Count: 3}
	if !c.admits(later, time.Hour) || c.admits(earlier, time.Hour+time.Second) {
		t.Fatal("the earlier serving term's call would land behind the later one's")
	}
	if !c.admits(earlier, time.Hour+call.Timeout) {
		t.Fatal("a cell that was founded again would never be heard")
	}
}
