package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/call"
	"github.com/homestead-db/homestead/internal/lane"
)

// backlogBytes bounds a lane's entries that are ordered and not yet applied.
const backlogBytes = 32 << 20

// workload is a lane's entries that are ordered and not yet applied.
type workload struct {
	entries []unapplied
	bytes   int
}

type unapplied struct {
	position lane.Position
	bytes    int
	at       time.Duration
}

func (w *workload) appended(position lane.Position, bytes int, now time.Duration) {
	w.entries, w.bytes = append(w.entries, unapplied{position, bytes, now}), w.bytes+bytes
}

func (w *workload) applied(position lane.Position) {
	for len(w.entries) > 0 && w.entries[0].position <= position {
		w.entries, w.bytes = w.entries[1:], w.bytes-w.entries[0].bytes
	}
}

func (w *workload) strained(time.Duration) bool { return w.bytes > backlogBytes }

// admit decides whether to order a write, and gives the cause if not.
func (d *desk) admit(r *call.Request, _ uint64) (cause string) {
	if r.Kind.Changes() && d.load.strained(d.env.Now()) {
		return "overloaded: too many writes await confirmation"
	}
	if r.Kind.Changes() && d.saving.overBudget && d.envoy.Confined(d.lane) {
		return "the log is full of writes that two regions have yet to receive"
	}
	return ""
}
