package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/storage/wal"
)

// A run is an index of consecutive entries on the Disk.
type run struct {
	base    Point    // the entry before the first
	entries []stored // from base.Index+1
}

type stored struct {
	term    Term
	at      wal.Location
	class   class
	changes bool // the members, or establishes a generation
}

func (r *run) last() Point { return r.pointAt(r.base.Index + Index(len(r.entries))) }

func (r *run) covers(index Index) bool {
	return index >= r.base.Index && index-r.base.Index <= Index(len(r.entries))
}

func (r *run) pointAt(index Index) Point {
	if index == r.base.Index {
		return r.base
	}
	return Point{Term: r.entries[index-r.base.Index-1].term, Index: index}
}

func (r *run) classAt(index Index) class        { return r.entries[index-r.base.Index-1].class }
func (r *run) changesAt(index Index) bool       { return r.entries[index-r.base.Index-1].changes }
func (r *run) placeOf(index Index) wal.Location { return r.entries[index-r.base.Index-1].at }

// holds reports whether a point is one of the entries or their base, and has whether it is an entry.
func (r *run) holds(p Point) bool { return r.covers(p.Index) && r.pointAt(p.Index) == p }
func (r *run) has(p Point) bool   { return r.holds(p) && p != r.base }

// add takes an entry whose predecessor the run holds, in place of any after that.
func (r *run) add(h Header, at wal.Location) {
	r.entries = append(r.entries[:h.Point.Index-1-r.base.Index], stored{h.Point.Term, at, h.class, h.Type != raftpb.EntryNormal})
}
