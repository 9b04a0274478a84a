package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// This file reads a read set's misses from the base, on goroutines that may wait.

// maxLoaders share a large set, with fewNames each at a time.
const maxLoaders = 32

// Load reads the misses. It waits for the disk, but holds no lock meanwhile.
func (rs *ReadSet) Load() (err error) {
	rs.diskOnly = !rs.remote
	// In batches, so that it stops soon after the set is full.
	for batch := range slices.Chunk(rs.missing, maxLoaders*fewNames) {
		if err != nil || rs.oversized || rs.bytes > maxReadSetBytes {
			break
		}
		err = rs.loadAll(batch)
	}
	if errors.Is(err, errRemote) {
		rs.remote, err = true, nil
	}
	rs.missing, rs.failed, rs.diskOnly = nil, err != nil, false
	return err
}

func (rs *ReadSet) loadAll(batch []miss) error {
	n := (len(batch) + fewNames - 1) / fewNames
	if rs.remote {
		n = min(len(batch), 2*maxLoaders)
	}
	loaders := make([]struct {
		found     []record
		oversized bool
		err       error
	}, n)
	run := func(i int) {
		l, room := &loaders[i], maxReadSetBytes/n
		for j := i; j < len(batch) && l.err == nil && room > 0; j += n {
			if l.found, l.err = rs.load(batch[j], l.found); l.err == nil {
				last := len(l.found) - 1
				if room -= len(l.found[last]); len(l.found[last]) > maxRecordBytes {
					l.found, l.oversized, room = l.found[:last], true, 0
				}
			}
		}
	}
	var others sync.WaitGroup
	for i := 1; i < n; i++ {
		if rs.slot.budget.repeatable { // their order decides which lists are cached
			run(i)
		} else {
			others.Go(func() { run(i) })
		}
	}
	run(0)
	others.Wait()
	for _, l := range loaders {
		if l.err != nil {
			return l.err
		}
		rs.add(l.found...)
		rs.oversized = rs.oversized || l.oversized
	}
	return nil
}

// load appends what the base says of a miss.
func (rs *ReadSet) load(m miss, found []record) ([]record, error) {
	if m.space == segments {
		r, err := rs.shard.fetchSegment(rs.slot, m.key)
		return append(found, r), err
	}
	if m.space != History {
		r, err := rs.shard.fetch(rs.slot, m.space, m.key)
		if m.space == Members && err == nil && r.operation() != opPut {
			rs.shard.noteAbsentMember(rs.slot.number, m.key)
		}
		if found = append(found, r); err != nil || !m.orHistory || r.operation() == opPut {
			return found, err
		}
	}
	r, err := rs.loadHistory(m.key, m.at)
	return append(found, r), err
}

// noteAbsentMember may make a filter of its collection. A store's filters have up to a sixteenth of its memory.
func (sh *Bank) noteAbsentMember(slot topology.Slot, key []byte) {
	s, shards := sh.store, int64(max(1, len(sh.store.kept())))
	sh.absences.Missed(slot, key, s.budget.limitBytes/16/shards, func(prefix []byte, visit func([]byte) bool) error {
		return sh.walk(slot, Members, prefix, groupEnd(prefix, len(prefix)), func(key []byte, _ *bankIterator) bool { return visit(key) })
	})
}

func (rs *ReadSet) loadHistory(key []byte, at pointer) (r record, err error) {
	presence := located
	if at.Length == 0 {
		presence, at, err = rs.locate(key)
	}
	switch {
	case err != nil:
		return nil, err
	case presence == absent:
		return newRecord(opDelete, History, key, nil), nil
	case rs.diskOnly && rs.shard.inBucket(rs.slot.number, key, at):
		return nil, errRemote
	case presence == located:
		there, value, err := rs.shard.readEntry(at)
		if err == nil && bytes.Equal(key, there) {
			return newRecord(opPut, History, key, value), nil
		} else if err != nil && !errors.Is(err, errGone) {
			return nil, err
		}
	}
	return rs.shard.fetch(rs.slot, History, key)
}

// locate consults a key's list, which it first loads if that is worth it.
func (rs *ReadSet) locate(key []byte) (presence, pointer, error) {
	s := rs.slot
	for loaded := 0; ; {
		s.Lock()
		presence, at := s.listed(key, false)
		_, width := s.listOf(key, false)
		s.Unlock()
		if presence != unlisted || width <= loaded || untagged(key) || !s.budget.admitsList() {
			return presence, at, nil
		}
		if err := rs.loadList(subgroupOf(key, width), width); err != nil {
			return vague, at, err
		}
		loaded = width
	}
}

func (rs *ReadSet) loadList(group []byte, width int) error {
	s := rs.slot
	r, _, err := readLists(rs.shard.walk, s, width, group, groupEnd(group, width), 0)
	if err != nil {
		return err
	} else if len(r) == 0 {
		r = appendList(nil, group, nil)
	}
	s.Lock()
	defer s.Unlock()
	switch {
	case s.rewrites != rs.rewrites:
	case width == groupBytes:
		s.fill(r)
	case s.get(lists, group, false) == nil: // which says nothing of whether the groups' are complete
		s.subgrouped = true
		s.put(r)
	}
	return nil
}

// untagged reports that a key is a partition by itself. Its list would answer nothing else,
// and to load one is to search every table, where a lookup is spared that by filters.
func untagged(key []byte) bool { return len(partition.Of(key)) == len(key) }

// fetch returns the base's record of a name, which is a deletion if it has none.
func (sh *Bank) fetch(s *slot, space Space, key []byte) (record, error) {
	found := newRecord(opDelete, space, key, nil)
	err := sh.get(appendKey(nil, s.number, found.name()), func(value []byte) {
		found = newRecord(opPut, found.space(), found.key(), value)
	})
	return found, err
}
