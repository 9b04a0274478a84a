package call

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// MaxLookups are made together.
const MaxLookups = 32

// Lookups are the keys of some streams' next few requests.
type Lookups struct {
	Keys []Lookup
	// Env is the world in which the reads of those that are Ready are to run.
	Env engine.Env
	// Values has the copies that the keys were given. It is reused for the next keys.
	Values []byte
}

// Reset forgets the keys.
func (l *Lookups) Reset() {
	clear(l.Keys)
	l.Keys = l.Keys[:0]
}

// Cursors are those of a read with a session token: Request's Session and Target, and Result's Cursor.
type Cursors struct {
	Session, Seen lane.Cursor
	Target        topology.Target
}

// A Lookup stands in for a Read of one key.
type Lookup struct {
	Stream         Stream
	Key, Partition []byte
	Slot           topology.Slot
	// Plain says that the request is such a read. Otherwise the key is only a hint.
	Plain bool
	// Cursors is nil without a session. Its Seen is set with Ready.
	Cursors *Cursors
	// NoMove is Request's.
	NoMove bool

	// Ready says that Stored is what such a read would have found, with every proof that it needs,
	// and that no call of the stream on the partition was in progress. Stored is nil if the key is
	// missing, and lasts until its Lookups are next used.
	Ready  bool
	Stored []byte
	// Branch is Result's.
	Branch lane.Branch
}

// A SlotSet is small, and so may have some slots that were never added.
type SlotSet struct {
	some, all bool
	bits      [32]uint64
}

// Add adds a slot.
func (s *SlotSet) Add(slot topology.Slot) {
	s.some = true
	s.bits[int(slot/64)%len(s.bits)] |= 1 << (slot % 64)
}

// Fill adds all.
func (s *SlotSet) Fill() { s.some, s.all = true, true }

// Has reports whether a slot may have been added.
func (s *SlotSet) Has(slot topology.Slot) bool {
	return s.some && (s.all || s.bits[int(slot/64)%len(s.bits)]>>(slot%64)&1 != 0)
}

// Clear empties the set.
func (s *SlotSet) Clear() {
	if s.some {
		*s = SlotSet{}
	}
}
