package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// An entry's data lies in the frame that brought it, or in its proposal, and those go back to the pool. Raft counts no
// references. But all that it is given is in the log's cache by the end of the next Advance, and all that it has taken
// from there is sent by then, or held for a member. So the group lets go of buffers only at that point.

type cachedEntry struct {
	raftpb.Entry
	ref *pool.Ref
}

// buffers are those that Raft may point into, beside the cache's.
type buffers struct {
	incoming, evicted []*pool.Ref
}

// expect takes over a reference to the data of entries that Raft is about to be given.
func (l *Log) expect(ref *pool.Ref) {
	if ref != nil {
		l.buffers.incoming = append(l.buffers.incoming, ref)
	}
}

// retain returns a new reference to the data of an entry that is being appended.
func (b *buffers) retain(data []byte) *pool.Ref {
	for _, ref := range b.incoming {
		if ref.Contains(data) {
			return ref.Retain()
		}
	}
	return nil
}

// refTo returns that of what entry returns.
func (l *Log) refTo(index Index) *pool.Ref {
	if !l.cached(index) {
		return nil
	}
	return l.cachedAt(index).ref
}

func (g *Group) releaseBuffers() {
	b := &g.log.buffers
	if b.incoming = releaseAll(b.incoming); len(b.evicted) > 0 && !g.holdsEvicted() {
		b.evicted = releaseAll(b.evicted)
	}
}

// holdsEvicted reports whether an append that is yet to be sent has entries that the cache has not.
func (g *Group) holdsEvicted() bool {
	if g.leader != nil {
		for _, p := range g.leader.peers {
			if held := p.held.Entries; len(held) > 0 && !g.log.cached(Index(held[0].Index)) {
				return true
			}
		}
	}
	return false
}

func releaseAll(refs []*pool.Ref) (empty []*pool.Ref) {
	for _, ref := range refs {
		ref.Release()
	}
	clear(refs)
	return refs[:0]
}
