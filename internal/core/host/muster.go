package host

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// musterTime is how long a neighbour's entries wait for those of others, to share a sync.
const musterTime = 500 * time.Microsecond

// A muster has one sync cover the entries of a whole round.
type muster struct {
	width   time.Duration // of a round
	sources []source
	syncBy  time.Duration // zero unless a write waits for a sync
}

// An origin is a node that sends entries, which may be this one, and the part that logs them.
type origin struct {
	node topology.NodeID
	part int
}

// A source is an origin whose entries have lately needed prompt syncs.
type source struct {
	origin
	heardAt time.Duration
	present bool // it has entries in the next sync
}

// ownPatience is how long the node's own entries wait. Their sync is not needed until a follower
// has answered, so it can wait for the neighbours' entries to cross.
func ownPatience(commitTime time.Duration) time.Duration {
	return min(max(commitTime/2, musterTime), minWidth/2)
}

// heard notes entries that a write may be waiting for.
func (m *muster) heard(from origin, patience, now time.Duration) {
	i := slices.IndexFunc(m.sources, func(s source) bool { return s.origin == from })
	if i < 0 {
		i, m.sources = len(m.sources), append(m.sources, source{})
	}
	m.sources[i] = source{from, now, true}
	if m.syncBy == 0 || now+patience < m.syncBy {
		m.syncBy = now + patience
	}
}

// syncAt returns when what has been appended to the log is to be synced: once every source of
// the last round has been heard again. What no write waits for is left for the next round.
func (m *muster) syncAt(now time.Duration) time.Duration {
	at := now
	for _, s := range m.sources {
		if goneAt := s.heardAt + m.width*3/2; !s.present {
			at = max(at, goneAt)
		}
	}
	if m.syncBy != 0 {
		return min(at, m.syncBy)
	}
	return at
}

// syncing notes that a sync has begun.
func (m *muster) syncing(now time.Duration) {
	m.syncBy = 0
	m.sources = slices.DeleteFunc(m.sources, func(s source) bool { return now-s.heardAt > 2*m.width })
	for i := range m.sources {
		m.sources[i].present = false
	}
}
