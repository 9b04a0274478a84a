package cell

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

func TestABulkLoadsQueueForTheDiskHoldsUpNobodyElse(t *testing.T) {
	var q diskReader
	for range 1000 {
		q.add(loadTask{}, true)
	}
	const late = 2*latency.LongQueue + latency.BurstTime
	for range 10 * loadBatch {
		if cause := q.add(loadTask{queuedAt: late}, false); cause != "" {
			t.Fatalf("a call got %q", cause)
		}
	}
	for turn := range 10 {
		if bulk := q.next(1)[0].queuedAt == 0; bulk != (turn%2 == 1) {
			t.Fatalf("in turn %d, bulk is %v", turn, bulk)
		}
	}
	if q.add(loadTask{queuedAt: 2 * late}, false) != call.DiskBusy || q.add(loadTask{queuedAt: 2 * late}, true) != "" {
		t.Error("a long queue must refuse live traffic, and only that")
	}
}
