package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestShardsEndsPartNoSendFromItsWriteInSilence(t *testing.T) {
	s := newShard(t, nil)
	s.run(0, []byte("ann"), command.Program{Mode: command.Atomic, Commands: [][][]byte{{[]byte("hs.send"), []byte("incr"), []byte("bob")}}})
	var parcel event.Parcel
	snapshot := s.bank.Snapshot()
	s.check(sends.Outboxes(snapshot, topology.SlotRange{End: topology.Slots}, func(send event.Send) { parcel.Sends = append(parcel.Sends, send) }))
	snapshot.Close()
	s.run(0, []byte("bob"), command.RelayProgram(event.Deliver, event.Encode(&parcel)))
	s.run(0, []byte("ann"), command.RelayProgram(event.Settle, event.Encode(&parcel)))
	logs, start := [][]stream.Entry{{s.entries[0], s.entries[2]}, {s.entries[1]}}, s.entries[0].Date-1e6

	twoShards := origin
	twoShards.Shards = 2
	for steps := range 16 { // of the three, that each shard's backup has reached
		reached := []int{steps / 4, steps % 4}
		a := must(Create(t.Context(), new(buckettest.Memory), nil, twoShards))
		for shard, log := range logs {
			g, end := a.NewGeneration(topology.Shard(shard), start, stream.Cursor{}), End{Date: start + stream.Date(reached[shard])*1e6}
			log = slices.DeleteFunc(slices.Clone(log), func(e stream.Entry) bool { return e.Date > end.Date })
			for i := range log {
				log[i].Position = lane.Position(i + 1)
				end.Cursor[0] = log[i].Point
			}
			must(g.Append(t.Context(), log, end))
			s.check(g.Finish(t.Context(), must(g.NewCopyWriter(nil).Close(t.Context()))))
		}
		broken := reached[0] < 1 && reached[1] >= 2 || reached[0] == 3 && reached[1] < 2
		if err := must(a.At(t.Context(), Ends, nil)).CheckSends(t.Context()); errors.Is(err, ErrBrokenSends) != broken || !broken && err != nil {
			t.Errorf("with the sender's shard at step %d and the receiver's at %d, the check gives %v", reached[0], reached[1], err)
		}
	}
}
