package sequencer

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A channel's requests overtake each other when some are large, and so take another connection, or when their way
// changes. Their sender would send them all again, but behind a large one not before most of their time is up.

// reorderBytes is the size from which a ReorderBuffer takes no more. Each request counts for requestOverhead more.
const reorderBytes, requestOverhead = 4 << 20, 512

// A ReorderBuffer holds requests that have overtaken an earlier one of their channel. To the sequencer,
// they were just longer on their way. The zero value is ready.
type ReorderBuffer struct {
	held  map[place]heldRequest
	bytes int
}

type place struct{ channel, sequence uint64 }

type heldRequest struct {
	*call.ForwardRequest
	bytes int
	until time.Duration
}

// Hold keeps a request, if there is room.
func (b *ReorderBuffer) Hold(m *call.ForwardRequest, now time.Duration) {
	if b.bytes >= reorderBytes {
		return
	}
	if b.held == nil {
		b.held = make(map[place]heldRequest)
	}
	at, h := place{m.ID.Channel, m.Sequence}, heldRequest{m, m.Request.Program.Size() + requestOverhead, now + call.Timeout}
	b.bytes += h.bytes - b.held[at].bytes
	b.held[at] = h
}

// After takes out the request that follows another, or returns nil.
func (b *ReorderBuffer) After(m *call.ForwardRequest) *call.ForwardRequest {
	at := place{m.ID.Channel, m.Sequence + 1}
	h := b.held[at]
	delete(b.held, at)
	b.bytes -= h.bytes
	return h.ForwardRequest
}

// Tick drops the requests whose time is up.
func (b *ReorderBuffer) Tick(now time.Duration) {
	maps.DeleteFunc(b.held, func(_ place, h heldRequest) bool {
		if now >= h.until {
			b.bytes -= h.bytes
		}
		return now >= h.until
	})
	if len(b.held) == 0 {
		b.held = nil // maps never shrink
	}
}
