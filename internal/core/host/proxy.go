package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/transport"
)

// PassOn returns the event that sends a batch of reads. It needs format 6.
func PassOn(b *proxy.Batch) Event { return Event{message: b} }

// proxy is made when it is first needed, as a node whose clients all route by slot has no use for it.
func (h *Host) proxy() *proxy.Sender {
	if h.batches == nil {
		h.batches = proxy.NewSender(h.env.Random(), func(to topology.NodeID, m *proxy.Reads) { h.outbox.add(to, transport.Calls, 0, m) })
	}
	return h.batches
}

func (h *Host) expireBatches(now time.Duration) (next time.Duration) {
	if h.batches == nil {
		return never
	}
	return h.batches.Advance(now)
}
