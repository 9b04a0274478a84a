package cell

import (
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// expecting is the memory for Expect.
type expecting struct {
	batch   prefetch.Batch
	finder  Finder
	lookups call.Lookups
}

// Expect starts loading what some requests that are about to be submitted will need: their own
// words, and their first keys' records. They were read up to a beat ago, perhaps on another core,
// and run one by one they would spend much of their time waiting for memory.
func (c *Cell) Expect(requests []*forward.Request) {
	e := &c.expecting
	for _, r := range requests {
		prefetch.Value(&e.batch, r)
	}
	e.batch.Load()
	for _, r := range requests {
		prefetch.Value(&e.batch, r.Call)
	}
	e.batch.Load()
	keys := e.lookups.Keys[:0]
	for _, r := range requests {
		l := call.Lookup{Partition: r.Partition, Slot: r.Slot}
		if commands := r.Program.Commands; len(commands) > 0 && len(commands[0]) > 1 && len(commands[0][1]) <= command.MaxKeyBytes {
			l.Key = commands[0][1]
			e.batch.Bytes(l.Key)
			e.batch.Bytes(l.Partition)
		}
		keys = append(keys, l)
	}
	e.batch.Load()
	for i, r := range requests {
		if keys[i].Key != nil {
			e.finder.Add(c, &keys[i], r.Hash)
		}
	}
	e.finder.Find(&e.lookups)
	clear(keys)
	e.lookups.Keys = keys
}
