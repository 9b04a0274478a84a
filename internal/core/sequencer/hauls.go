package sequencer

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A write's reply has to be kept until its client reads it. A connection lets writes in by what their
// replies are likely to be, and cannot take them back if it was wrong. So an expensive write is refused if too
// much has been answered to its connection while it waited, which that could not know when it let it in.

const (
	// bulkHaulBytes is a connection's share of its node's buffers. It sends a bulk load's rest again.
	bulkHaulBytes = 64 << 20
	// haulBytes is what the writes may bring that it starts before it knows of any reply.
	haulBytes = 4 * bulkHaulBytes
)

// hauls counts the replies to each connection's expensive calls, for as long as more keep coming.
type hauls map[call.Stream]haul

type haul struct {
	bytes int
	at    time.Duration // of the latest
}

func (h *hauls) add(to call.Stream, bytes int, now time.Duration) {
	if *h == nil {
		*h = hauls{}
	}
	(*h)[to] = haul{(*h)[to].bytes + bytes, now}
}

func (h *hauls) exceeded(t *task) bool {
	r := t.Request
	bytes := (*h)[r.Stream].bytes - t.hauled
	return r.Kind == call.Write && (bytes >= haulBytes || r.Bulk && bytes >= bulkHaulBytes)
}

func (h *hauls) tick(now time.Duration) {
	maps.DeleteFunc(*h, func(_ call.Stream, of haul) bool { return now-of.at >= call.Timeout })
}
