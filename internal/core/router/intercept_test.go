package router

import (
	"bytes"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
)

// A leader answers most reads as they arrive, whether they come as calls or in a batch.
func TestNoReadIsAnsweredAheadOfItsStreamsWrite(t *testing.T) {
	r := newRig(t)
	r.lead(self, 1)
	for _, step := range []struct {
		stream call.Stream
		kind   call.Kind
		text   string
		atOnce bool
	}{
		{7, call.Read, "get a", true},
		{7, call.Write, "set a 1", false},
		{7, call.Read, "get a", false},
		{7, call.BoundedRead, "get {a}2", false},
		{7, call.Read, "get b", true},
		{8, call.Read, "get a", true},
	} {
		m, args := new(Dispatch), bytes.Fields([]byte(step.text))
		c := &m.Call
		c.Kind, c.Stream, c.Partition, c.Program.Commands = step.kind, step.stream, partition.Of(args[1]), [][][]byte{args}
		c.Slot = partition.Slot(c.Partition)
		inBatch := step.kind != call.Write && r.shard.Unhindered(c.Stream, partition.Hash(c.Partition))
		if asCall := r.shard.Intercept(0, m, new(Outcome)); asCall != step.atOnce || inBatch != step.atOnce {
			t.Errorf("%+v: answered as a call is %v, and in a batch %v", step, asCall, inBatch)
		}
	}
}
