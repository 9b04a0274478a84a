package node

import (
	"encoding/gob"
	"net/http"
	"time"

	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

const traceInterval = 250 * time.Millisecond

// serveWriteTrace streams the steps of writes to "homestead bench", as gobs, until that hangs up.
// Their times are on the clock that all of the host's processes share.
func (n *node) serveWriteTrace(w http.ResponseWriter, r *http.Request) {
	trace := &n.host.StageTimes().Trace
	if !trace.Start() {
		http.Error(w, "writes are being traced already", http.StatusConflict)
		return
	}
	defer trace.Stop()
	var events []stages.Event
	encoder := gob.NewEncoder(w)
	tick.Every(r.Context(), traceInterval, func() {
		events = trace.Take(events)
		behind := n.behindHostClock()
		for i := range events {
			events[i].At += behind
		}
		if encoder.Encode(events) == nil {
			_ = http.NewResponseController(w).Flush() // a failure ends the request's context
		}
	})
}

// behindHostClock takes the least of a few readings, as the thread may lose its core in the middle of one.
func (n *node) behindHostClock() time.Duration {
	read := func() time.Duration {
		own := world{n}.Now()
		return poll.Now() - own
	}
	return min(read(), read(), read())
}
