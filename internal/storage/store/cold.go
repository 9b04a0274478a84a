package store

import (
	"errors"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// ErrCold ends a transaction that was to stay in memory, and needed the disk.
var ErrCold = errors.New("store: the data is not in memory")

// LoadRounds is how often it is worth loading a transaction's misses and trying
// again. Each round gets one step further along a chain of lookups.
const LoadRounds = 4

// StayInMemory keeps an open transaction from the disk. What is not in memory
// seems to be missing, and the transaction then ends in ErrCold.
func (tx *Tx) StayInMemory() { tx.inMemory = true }

// Quick reports whether loads are taking so little time, as from the system's own
// cache, that it is cheaper to wait for one than to do other work meanwhile.
func (sh *Shard) Quick() bool { return sh.store.base.quick() }

// Misses are the keys that a transaction did not find in memory.
type Misses struct {
	shard *Shard
	slot  *slot
	names []record
}

// Misses stays valid after End.
func (tx *Tx) Misses() Misses { return Misses{tx.shard, tx.slot, tx.missed} }

// Empty reports that there is nothing to load. Scans cannot be loaded ahead.
func (m Misses) Empty() bool { return len(m.names) == 0 }

// Load reads the keys into the cache. Any goroutine may call it, and none waits
// for it.
func (m Misses) Load() error {
	s, filledBytes := m.slot, 0
	var memory slab
	for _, name := range m.names {
		s.mu.Lock()
		wanted, rewrites := s.lacks(name), s.rewrites
		s.mu.Unlock()
		if !wanted {
			continue
		}
		r, err := m.shard.fetch(s, name, &memory)
		if err != nil {
			return err
		}
		s.mu.Lock()
		added, _ := s.fillSince(rewrites, r)
		filledBytes += added
		s.mu.Unlock()
	}
	m.shard.store.budget.trim(evictionsFor(filledBytes))
	return nil
}

// fetch returns the base's record of a name, which is a deletion if it has none.
func (sh *Shard) fetch(s *slot, name record, memory *slab) (record, error) {
	found := name
	err := sh.base().get(appendKey(nil, s.number, name.name()), func(value []byte) {
		found = memory.record(opPut, name.space(), name.name()[1:], value)
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Read runs read in a read-only transaction, and leaves what it looked up in the
// cache. It may take several runs, of which only the last counts.
func (sh *Shard) Read(tx *Tx, slot topology.Slot, read func()) error {
	for round := range LoadRounds {
		sh.Begin(tx, slot)
		tx.inMemory, tx.repeats = true, round > 0
		read()
		if err := tx.End(); !errors.Is(err, ErrCold) {
			return err
		}
		if tx.Misses().Empty() {
			break
		}
		if err := tx.Misses().Load(); err != nil {
			return err
		}
	}
	sh.Begin(tx, slot)
	read()
	return tx.End()
}
