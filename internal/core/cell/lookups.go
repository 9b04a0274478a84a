package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/sequencer"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Finder looks up the keys of many plain reads at once, in any of a node's replicas. They need the
// same proofs as any local read, and those of one replica share them. The zero value is ready for use.
type Finder struct {
	glances   store.Glances
	sought    []sought // in the same order
	sources   []source
	storeKeys []byte
}

// keptLookupBytes bounds a buffer that is kept from one batch to the next.
const keptLookupBytes = 256 << 10

type sought struct {
	*call.Lookup
	hash   uint64
	source int
}

// A source is a replica, and the basis of the reads from it.
type source struct {
	*Cell
	basis
	stands   bool
	seen     lane.Vector
	ancestry *lane.Ancestry
}

// Add notes a key, whose partition has the given hash.
func (f *Finder) Add(c *Cell, l *call.Lookup, hash uint64) {
	i := len(f.sources) - 1
	for i >= 0 && f.sources[i].Cell != c {
		i--
	}
	if i < 0 {
		v := c.view.Load()
		if v == nil {
			return
		}
		i, f.sources = len(f.sources), append(f.sources, source{Cell: c, basis: basis{v, c.env.Now()}})
	}
	c.account.Count(1, f.sources[i].at)
	start := len(f.storeKeys)
	f.storeKeys = layout.AppendRecordKeyIn(f.storeKeys, l.Key, l.Partition, hash)
	f.glances.Add(c.store(), l.Slot, l.Partition, f.storeKeys[start:], true)
	f.sources[i].policy.Expect(&f.glances.Batch, hash)
	f.sought = append(f.sought, sought{Lookup: l, hash: hash, source: i})
}

// Find makes ready those of the keys that it can, and forgets them all.
func (f *Finder) Find(lookups *call.Lookups) {
	if len(f.sought) == 0 {
		return
	}
	if lookups.Values = f.glances.Take(lookups.Values[:0]); cap(lookups.Values) > keptLookupBytes {
		lookups.Values = nil
	}
	for i := range f.sources {
		s := &f.sources[i]
		s.seen, s.ancestry, s.stands = s.Cell.stands(s.basis)
	}
	last := &f.sources[len(f.sources)-1]
	lookups.Env = last.programEnv(nil, f.sought[0].hash+uint64(last.at), last.at)

	for i := range f.sought {
		l, g := &f.sought[i], &f.glances.All[i]
		s := &f.sources[l.source]
		if !l.Plain || !g.Known || !s.stands {
			continue
		}
		header, err := sequencer.HomeFrom(g.Header, s.cluster, l.Partition, l.hash)
		if l.Ready = err == nil && header.Fence == 0 && !s.fenced.Has(header.Lane.Native()) && s.serves(l.Slot, header.Lane, l.Cursors); !l.Ready {
			continue
		}
		if l.Stored, l.Branch = g.Value, s.ancestry.Branch(); l.Stored != nil && !l.NoMove {
			s.noteRead(s.basis, &header, l.Partition, l.hash, s.at)
		}
	}
	f.reset()
}

// serves reports whether the source's copy of a lane is good enough for a session, or with nil for
// a read that has none. It tells the session what that has then seen.
func (s *source) serves(slot topology.Slot, id lane.ID, q *call.Cursors) bool {
	if q == nil {
		return s.shows(slot, id, &unseen)
	}
	marks, lost := s.ancestry.Marks(&s.seen, &q.Session)
	if lost || !s.shows(slot, id, &q.Session.Positions) {
		return false
	}
	q.Seen = lane.Cursor{Positions: s.seen, Marks: marks}
	return true
}

var unseen lane.Vector

func (f *Finder) reset() {
	f.glances.Reset()
	clear(f.sought)
	clear(f.sources)
	if f.sought, f.sources, f.storeKeys = f.sought[:0], f.sources[:0], f.storeKeys[:0]; cap(f.storeKeys) > keptLookupBytes {
		f.storeKeys = nil
	}
}
