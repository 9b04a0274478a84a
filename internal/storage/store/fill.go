package store

import (
	"cmp"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// maxFillBytes is the size of the largest slot that Fill reads. It is added to the
// cache under the slot's lock.
const maxFillBytes = 1 << 20

// Fill reads the shard into the cache, if it is small enough to stay there. Reads
// then never reach the disk. Any goroutine may call it.
func (sh *Shard) Fill() error {
	sh.store.filling.Lock()
	defer sh.store.filling.Unlock()
	b := &sh.store.budget
	bytes, err := sh.base().size(spanOf(sh.bounds))
	if err != nil || bytes > b.limitBytes/2 {
		return err
	}
	base, err := sh.base().pin(spanOf(sh.bounds))
	if err != nil {
		return err
	}
	for number := sh.bounds.First; number < sh.bounds.End && err == nil && sh.keeps() && b.roomy() && !sh.store.hurried.Load(); number++ {
		if sh.complete(number) {
			continue
		}
		if number, err = firstOccupied(base, topology.SlotRange{First: number, End: sh.bounds.End}); number == sh.bounds.End {
			break
		}
		err = cmp.Or(err, sh.fillSlot(sh.slot(number)))
	}
	return cmp.Or(err, base.close())
}

// complete reports whether a slot is all in memory, without making it.
func (sh *Shard) complete(number topology.Slot) bool {
	s := sh.slots[number-sh.bounds.First].Load()
	if s == nil {
		sh.mu.Lock()
		defer sh.mu.Unlock()
		return sh.beganEmpty
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.complete
}

func (sh *Shard) fillSlot(s *slot) error {
	s.mu.Lock()
	complete, rewrites := s.complete, s.rewrites
	s.mu.Unlock()
	if complete {
		return nil
	}
	all, whole, err := sh.readSlot(s.number)
	if err != nil || !whole {
		return err
	}
	s.mu.Lock()
	filledBytes, current := s.fillSince(rewrites, all)
	if current {
		s.complete = !s.cache.crowded()
	}
	s.mu.Unlock()
	sh.store.budget.trim(evictionsFor(filledBytes))
	return nil
}

// readSlot returns the base's records of a slot, unless they are too many.
func (sh *Shard) readSlot(number topology.Slot) (all []byte, whole bool, err error) {
	within := span{appendKey(nil, number, []byte{byte(Headers)}), appendKey(nil, number+1, nil)}
	base, err := sh.base().pin(within)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = cmp.Or(err, base.close()) }()
	it, err := base.iterate(within)
	if err != nil {
		return nil, false, err
	}
	next := baseCursor(it, false, new(slab))
	for r := next(); r != nil && len(all) <= maxFillBytes; r = next() {
		all = append(all, r...)
	}
	return all, len(all) <= maxFillBytes, it.Close()
}
