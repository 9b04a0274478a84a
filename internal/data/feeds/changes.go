package feeds

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// Continues reports whether an event is a piece of a change that goes on in the next.
func Continues(e *event.Event) bool {
	const place = 6 // after the fields that every entry begins with, at the latest
	for rest, i := layout.Page(e.Body), 0; e.Kind == event.Changed && len(rest) > 0 && i < place; i++ {
		var field layout.Entry
		if field, rest = rest.Next(); string(field.Name) == "more" {
			return true
		}
	}
	return false
}

// OmitValues returns some events with all but the smallest values omitted.
func OmitValues(events []byte) (lesser []byte) {
	const smallBytes = 1 << 10
	start := 0
	for e := range event.All(events) {
		if lesser = e.AppendTo(lesser); Continues(e) {
			continue
		} else if e.Kind == event.Changed {
			if e.Body = engine.Omitted(e.Body); len(lesser)-start > len(e.Body)+smallBytes {
				lesser = e.AppendTo(lesser[:start])
			}
		}
		start = len(lesser)
	}
	return lesser
}
