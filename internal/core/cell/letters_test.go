package cell

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A leader that loads a copy of the data gives up on its orders, and starts new
// channels within the same term. The old orders used to be taken after the new.
func TestOrderFromALeadersEarlierServingTermIsNotTaken(t *testing.T) {
	var c contact
	earlier, later := ServingTerm{Term: 5, Count: 1}, ServingTerm{Term: 5, Count: 3}
	if !c.takesOrder(later, time.Hour) || c.takesOrder(earlier, time.Hour+time.Second) {
		t.Fatal("the earlier office's order would land behind the later one's")
	}
	if !c.takesOrder(earlier, time.Hour+call.Timeout) {
		t.Fatal("a cell that was founded again would never be heard")
	}
}
