package sequencer

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Expect notes what a call is likely to need, for LoadExpected. Run one by one with nothing loaded
// ahead, calls would spend much of their time waiting for memory.
func (s *Sequencer) Expect(r *call.Request, hash uint64) {
	expect := func(space store.Space, key []byte) { s.pending.Expect(&s.ahead, r.Slot, space, key) }
	expect(store.Headers, r.Partition)
	expect(store.Headers, partition.FloorName(partition.First(s.Cluster, r.Partition, hash)))
	s.runner.Expect(&r.Program, r.Partition, hash, expect)
	s.Policy.ExpectWrite(&s.ahead.Batch, hash)
}

// Ahead returns the batch that LoadExpected begins with.
func (s *Sequencer) Ahead() *prefetch.Batch { return &s.ahead.Batch }

// LoadExpected starts bringing that into the processor's cache.
func (s *Sequencer) LoadExpected() { s.ahead.Load() }
