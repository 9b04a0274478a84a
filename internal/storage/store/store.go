// Package store holds a node's applied state.
//
// It is a write-back layer. Each hash slot has a table of records in memory. Applying a write
// puts it there, and lists it in the slot's memtable.
// Every so often a checkpoint writes a shard's memtables out, together with a note of
// how far the shard had got. Whatever was applied after that is lost in a crash, and comes
// back from the node's write-ahead log.
//
// A transaction reads one slot through these layers, newest first:
//
//	Pending    writes that are ordered but not yet applied (writers only)
//	active     applied since the last Freeze
//	frozen     being written by a checkpoint
//	base       what checkpoints have written
//
// On disk each shard has a folder of its own, its volume, with two tiers. The values of
// History are appended to files, where they stay until they are deleted. Pointers to them,
// and all other spaces, are in Pebble, or in a tree in memory for simulations.
//
// The rest of the tables is a cache of the base: of hot records, of lists that say where each partition's
// history lies, and of some of that history. A transaction that must not wait stays within
// it, and runs again once its ReadSet has been loaded.
//
// One goroutine, "the loop", changes a shard. Any goroutine may read it.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// A Store is the state of all the shards that a node hosts.
type Store struct {
	fs     vfs.FS
	gauge  *latency.Gauge
	dir    string
	engine lsm.Engine
	legacy *legacy // nil unless an earlier release has left data
	logger *slog.Logger
	now    func() time.Time
	// leastFileBytes is the size at which a small shard's history files are full.
	leastFileBytes int64
	salts          func() uint32 // see SetSalts

	fatal          func(error)
	logDebt        *upkeep.Debt
	replayErasures func(present, old *Bank, slots topology.SlotRange) error
	// linked says that its one volume was set aside, and may share files with another.
	linked bool

	tier   *offload.Tier // nil without a bucket
	atHome func(tx *Tx, slot topology.Slot, key []byte) bool

	budget     budget
	pace       *pace.Pacer
	keeper     upkeep.Keeper // Reclaim's own
	reads      Reads
	getNanos   atomic.Int64
	preloading sync.Mutex // one shard at a time leaves the disk to the log

	mu      sync.Mutex
	volumes []*volume
	givenUp []string // see aside.go
}

// Close releases the store without a checkpoint. Transactions, snapshots and
// checkpoints must have ended.
func (s *Store) Close() (err error) {
	s.Hurry()
	s.budget.tidy(func() {})
	for _, v := range s.opened() {
		err = errors.Join(err, v.close())
	}
	err = errors.Join(err, s.legacy.close())
	s.engine.Close()
	return err
}

// Shard opens a range of slots, and returns its live bank and the meta of its last written
// checkpoint, or nil if there was none. A range is opened once. If an earlier release
// wrote it, it is first converted, which takes long.
func (s *Store) Shard(slots topology.SlotRange) (sh *Bank, meta []byte, err error) {
	if slots.First >= slots.End || slots.End > topology.Slots {
		return nil, nil, fmt.Errorf("store: no shard has the slots from %d up to %d", slots.First, slots.End)
	}
	v, err := s.openVolume(slots)
	if err == nil && s.legacy != nil {
		v, err = s.legacy.takeOver(v)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("store: the shard at slot %d: %w", slots.First, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.volumes = append(s.volumes, v)
	return v.banks[v.saved.live], v.saved.meta, nil
}

func (s *Store) opened() []*volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.volumes)
}

// quickGet is about what it costs to hand a lookup to another goroutine, and back.
const quickGet = 200 * time.Microsecond

// noteGet keeps a moving average, from which a race may lose a sample.
func (s *Store) noteGet(began time.Time) {
	average := s.getNanos.Load()
	s.getNanos.Store(average + (int64(min(s.now().Sub(began), 10*quickGet))-average)/32)
}

// quick reports whether lookups on disk have lately been so.
func (s *Store) quick() bool { return s.getNanos.Load() < int64(quickGet) }

// Stats describes a store's memory.
type Stats struct {
	DirtyBytes  int64 // held by writes that await a checkpoint
	CachedBytes int64 // held by data that is also on disk
}

// Stats may be called from any goroutine.
func (s *Store) Stats() Stats {
	dirty := s.budget.bytes[dirtyClass].Load()
	for _, v := range s.opened() {
		for _, sh := range v.banks {
			dirty += sh.queuedBytes.Load() + sh.takenBytes.Load()
		}
	}
	return Stats{DirtyBytes: dirty, CachedBytes: s.budget.cleanBytes()}
}

// Latency returns the reading of the store's gauge. Any goroutine may call it.
func (s *Store) Latency() latency.Reading { return s.gauge.Reading() }

// Reads count what requests have needed beyond the cache: values of history that the system's page cache had,
// reads of the disk for others, and lookups in Pebble or among ONCE ids.
type Reads struct{ PageCache, Disk, Lookups atomic.Uint64 }

// Reads may be called from any goroutine.
func (s *Store) Reads() *Reads { return &s.reads }
