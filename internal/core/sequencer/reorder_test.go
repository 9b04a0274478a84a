package sequencer

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAReorderBufferIsBoundedInSizeAndTime(t *testing.T) {
	request := func(sequence uint64) *call.ForwardRequest {
		return &call.ForwardRequest{Sequence: sequence, Request: new(call.Request)}
	}
	var b ReorderBuffer
	const most = reorderBytes / requestOverhead
	for sequence := range uint64(2 * most) {
		b.Hold(request(sequence), 0)
		b.Hold(request(sequence), 0)
	}
	if m := b.After(request(1)); m == nil || m.Sequence != 2 || b.After(request(1)) != nil {
		t.Errorf("it gave %v, or gave it twice", m)
	}
	if b.After(request(most)) != nil {
		t.Error("it has kept a request beyond its size")
	}
	if b.Tick(call.Timeout); b.After(request(2)) != nil || b.bytes != 0 {
		t.Errorf("it still counts %d bytes", b.bytes)
	}
}
