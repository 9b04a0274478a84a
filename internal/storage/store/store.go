// Package store holds a node's applied state.
//
// It is a write-back layer in front of Pebble. Applying a write appends it to a
// log in memory, one log for each hash slot. Every so often a checkpoint sorts
// a shard's logs into one table, which Pebble ingests together with a note of
// how far the shard had got. Whatever was applied after that is lost in a
// crash, and comes back from the node's write-ahead log.
//
// A transaction reads one slot through these layers, newest first:
//
//	Pending    writes that are ordered but not yet applied (writers only)
//	active     applied since the last Freeze
//	frozen     being written by a checkpoint
//	base       Pebble, or a tree in memory for simulations
//
// One goroutine, "the loop", changes a shard. Any goroutine may read it.
package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Store is the state of all the shards that a node hosts.
type Store struct {
	base       base
	budget     budget
	preloading sync.Mutex // one shard at a time leaves the disk to the log
	hurried    atomic.Bool
	thrifty    atomic.Bool
	aside      atomic.Pointer[func() error] // deletes the store that was set aside

	mu     sync.Mutex
	shards []*Shard
}

func newStore(b base, limitBytes int64) *Store {
	return &Store{base: b, budget: budget{limitBytes: limitBytes}}
}

// Close releases the store without a checkpoint. Transactions, snapshots and
// checkpoints must have ended.
func (s *Store) Close() error {
	s.Hurry()
	return s.base.close()
}

// Shard opens a range of slots, and returns its live bank and the meta of its last written
// checkpoint, or nil if there was none. A range is opened once.
func (s *Store) Shard(slots topology.SlotRange) (sh *Shard, meta []byte, err error) {
	if slots.First >= slots.End || slots.End > topology.Slots {
		return nil, nil, fmt.Errorf("store: no shard has the slots from %d up to %d", slots.First, slots.End)
	}
	last, err := s.lastCheckpoint(slots)
	unreadable := errors.Is(err, ErrDamaged)
	if err != nil && !unreadable {
		return nil, nil, err
	}
	shared := &progress{checkpoints: last.count, lost: unreadable || last.count == 0 && s.HasAside()}
	var banks [2]*Shard
	for i := range banks {
		banks[i] = &Shard{
			store:      s,
			bounds:     slots,
			slots:      make([]atomic.Pointer[slot], slots.End-slots.First),
			upper:      i == 1,
			progress:   shared,
			beganEmpty: last.count == 0,
			blank:      last.count == 0,
		}
		if unreadable {
			banks[i].blank = false
			banks[i].Erase()
		}
		banks[i].unreclaimed.Store(int64(last.count)) // anything but zero, unless it is empty
	}
	banks[0].spare, banks[1].spare = banks[1], banks[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards = append(s.shards, banks[:]...)
	if last.end > topology.Slots {
		return banks[1], last.meta, nil
	}
	return banks[0], last.meta, nil
}

// A stamp is what a checkpoint stores under the meta key of either bank. The later one holds.
type stamp struct {
	end   topology.Slot // of the live bank, which also catches a change of layout
	count uint64        // of checkpoints, this one included
	meta  []byte
}

func (s *stamp) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &s.end)
	wire.Int(c, &s.count)
	c.Bytes(&s.meta)
}

func (s *Store) lastCheckpoint(slots topology.SlotRange) (stamp, error) {
	last := stamp{end: slots.End}
	var malformed error
	for _, key := range [][]byte{metaKey(slots), raise(metaKey(slots))} {
		var found stamp
		if err := s.base.get(key, func(value []byte) { malformed = cmp.Or(malformed, wire.Decode(bytes.Clone(value), &found)) }); err != nil {
			return stamp{}, err
		}
		if found.count > last.count {
			last = found
		}
	}
	witnessed, err := s.base.witnessed(slots.First)
	switch {
	case err != nil:
		return stamp{}, err
	case errors.As(malformed, new(*wire.VersionError)):
		return stamp{}, fmt.Errorf("store: the shard at slot %d: %w", slots.First, malformed)
	case malformed != nil || last.count < witnessed:
		return stamp{}, fmt.Errorf("%w: the shard at slot %d has lost its last checkpoint", ErrDamaged, slots.First)
	case last.end != slots.End && last.end != slots.End+topology.Slots:
		return stamp{}, fmt.Errorf("store: the shard at slot %d was written with another number of slots", slots.First)
	}
	return last, nil
}

// Stats describes a store's memory.
type Stats struct {
	DirtyBytes  int64 // held by writes that await a checkpoint
	CachedBytes int64 // held by data that is also on disk
}

// Stats may be called from any goroutine.
func (s *Store) Stats() Stats {
	return Stats{DirtyBytes: s.budget.dirtyBytes.Load(), CachedBytes: s.budget.cleanBytes()}
}
