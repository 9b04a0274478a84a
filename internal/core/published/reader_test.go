package published

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
)

// The reader knows of a split. Its replica lags, and goes on to apply entries from when the shard had all slots.
func TestAReaderGivesNoMessageOfSlotsThatItsShardHasGivenAway(t *testing.T) {
	const kept, moved = "live:{b}", "live:{a}" // slots 3300 and 15495
	var (
		backlog = Backlog{MaxBytes: 1 << 20}
		applied lane.Vector
		heard   []string
	)
	shards := topology.EvenShards(2)
	reader := NewReader(shards, 0, 0)
	ask := func() {
		reply := backlog.Answer(nil, reader.Request(1, nil, true).Program.Commands[0], applied)
		err := reader.Take(&call.Result{Outcome: call.Answered, Reply: reply}, shards, 0, func(m *event.Message) { heard = append(heard, string(m.Channel)) })
		if err != nil {
			t.Fatal(err)
		}
	}
	ask()
	for _, channel := range []string{moved, kept, moved, kept} {
		e := event.Event{Kind: event.Published, Body: wire.Append(nil, &event.Message{Channel: []byte(channel)})}
		applied[0]++
		backlog.Applied(0, applied[0], e.AppendTo(nil), func() time.Duration { return 0 })
	}
	if ask(); !slices.Equal(heard, []string{kept, kept}) {
		t.Errorf("it gave %q", heard)
	}
}
