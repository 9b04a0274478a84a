package store

import "github.com/homestead-db/homestead/internal/storage/table"

// Values of History and Outcomes only pass through a follower's memory on their way to files, and nobody looks
// for them there. So its memtables list them, but its tables do not. The first lookup in either space has the slot
// index them after all. Scans go by the memtables, and need no index.
//
// A memtable's records of those spaces are all indexed, or none is. If the active one's are, so are the frozen one's.

// These flags of a slot's table lie above its spaceSet, so that those without the lock see them too.
const (
	activeUnindexed = 1 << (8 + iota)
	savingUnindexed
	activeIndexed

	anyUnindexed = activeUnindexed | savingUnindexed
	indexFlags   = anyUnindexed | activeIndexed
)

// maxUnindexed entries take a lookup a few milliseconds to index.
const maxUnindexed = 16 << 10

// filed reports whether a checkpoint appends the space's values to files.
func (space Space) filed() bool { return space == History || space == Outcomes }

// unindexed needs no lock. It reports that the table's word on the filed spaces does not count.
func (s *slot) unindexed() bool { return s.Flags()&anyUnindexed != 0 }

// file gives the active memtable a record of a filed space, with the caller's hold on it.
func (s *slot) file(space Space, ref table.Ref, bytes int) {
	m := &s.active
	if s.Flags()&activeIndexed != 0 || len(m.entries) >= maxUnindexed {
		s.index()
		s.link(ref, s.tagFor(len(m.entries)))
		s.SetFlags(s.Flags() | activeIndexed)
	} else {
		s.SetFlags(s.Flags() | activeUnindexed)
	}
	m.entries = append(m.entries, newEntry(space, ref))
	s.countDirty(bytes)
}

// freezeIndex is called as the active memtable becomes the frozen one.
func (s *slot) freezeIndex() {
	flags := s.Flags() &^ indexFlags
	if s.unindexed() {
		flags |= savingUnindexed
	}
	s.SetFlags(flags)
}

// index puts in the table what it lacks of both memtables.
func (s *slot) index() {
	flags := s.Flags()
	if flags&savingUnindexed != 0 {
		s.indexMemtable(&s.saving, 1)
	}
	if flags&activeUnindexed != 0 {
		s.indexMemtable(&s.active, 0)
		flags |= activeIndexed
	}
	s.SetFlags(flags &^ anyUnindexed)
}

// indexMemtable takes one for the frozen memtable, and zero for the active.
func (s *slot) indexMemtable(m *memtable, age uint32) {
	for place := range m.entries {
		if m.space(place).filed() {
			s.link(m.ref(place), s.tagFor(place)^age)
		}
	}
}

// link makes a record of a memtable its name's newest.
func (s *slot) link(ref table.Ref, tag uint32) {
	name := s.recordAt(ref).name()
	space := Space(name[0])
	at, _ := s.Seek(s.budget.name(space, name[1:]))
	if old := at.Ref; old != 0 && old.Tag() == cleanTag {
		s.countClean(space, old, -1)
	} else if old != 0 {
		old.SetTag(cleanTag)
	}
	defer s.countIndex(s.Places())
	s.Link(s.account.blockCache(), at, ref, classOf(space))
	ref.SetTag(tag)
}

// forgoIndex is for a frozen memtable that the base and the lists have. If the table may have older values of its keys, it replaces those.
func (s *slot) forgoIndex() {
	if flags := s.Flags(); flags&savingUnindexed != 0 && s.cleanBytes[historyClass] > 0 {
		s.index()
	} else {
		s.SetFlags(flags &^ savingUnindexed)
	}
}
