package cell

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// FuzzRecords takes the data of a Raft entry as far as the store.
func FuzzRecords(f *testing.F) {
	write := wire.Append(nil, &sequencer.Payload{Receipts: []call.Receipt{{Reply: []byte("+OK\r\n")}}, Handoffs: []sequencer.Handoff{{Partition: []byte("u"), To: 1}}})
	entries := []lane.Entry{{Point: lane.Point{Epoch: 8, Position: 1}, Opens: true}, {Point: lane.Point{Epoch: 8, Position: 2}, Payload: write}}
	f.Add(wire.Append(nil, &records{
		&lane.Seal{Epoch: 8}, &lane.Batch{Epoch: 8, Entries: entries, Final: 1},
		&lane.Batch{Epoch: 17, Prev: entries[0].Point, Entries: []lane.Entry{{Point: lane.Point{Epoch: 17, Position: 2}}}, Final: 2},
	}))
	f.Add(wire.Append(nil, &records{
		&lane.Recovered{Region: 1, Lineage: lane.Lineage{RecoveryGeneration: 3}}, &lane.Drain{On: true},
		&lane.Batch{Epoch: 8, Entries: entries, Final: 2}, &lane.RetentionPoint{Positions: lane.Vector{1}},
		&receiver.Freeze{}, &receiver.Chunk{Next: []byte("k")}, &receiver.Thaw{},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list records
		if wire.Decode(data, &list) != nil {
			return
		}
		state := lane.NewState(0, 4)
		for _, record := range list {
			if _, err := state.Apply(record, 1); err != nil {
				return
			}
			for _, entry, ok := state.Next(0); ok; _, entry, ok = state.Next(0) {
				_ = wire.Decode(entry.Payload, new(sequencer.Payload))
			}
		}
		state.Retained()
		if err := wire.Decode(wire.Append(nil, state), new(lane.State)); err != nil {
			t.Fatalf("the state cannot be read back: %v", err)
		}
	})
}
