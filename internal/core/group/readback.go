package group

import (
	"bytes"
	"iter"

	"go.etcd.io/raft/v3/raftpb"
)

// readBack reads committed entries in the background, and hands them to done in
// order. Each is a read of the disk, and thousands of those on the host's goroutine
// would cost the node its leases. It stops after about maxBytes, or at an entry
// that the log has let go of.
func (g *Group) readBack(indexes iter.Seq[Index], maxBytes int, done func([]raftpb.Entry)) {
	var links []link
	for index := range indexes {
		if maxBytes <= 0 || index < g.log.First() || index > g.log.last().Index {
			break
		}
		next := g.log.linkTo(index)
		links = append(links, next)
		maxBytes -= int(next.at.Length) + entryOverheadBytes
	}
	var entries []raftpb.Entry
	g.env.Background(func() { entries = g.log.load(links) }, func() { done(entries) })
}

// linkTo returns what load needs for an entry. One that is cached may not be on the disk yet.
func (l *Log) linkTo(index Index) link {
	next := link{at: l.placeOf(index)}
	if l.cached(index) {
		next.entry = new(l.entry(index))
		next.entry.Data = bytes.Clone(next.entry.Data) // as it may be evicted meanwhile
	}
	return next
}

// ReadBack is readBack for the machine: done gets the entries' data by index.
func (g *Group) ReadBack(indexes iter.Seq[Index], maxBytes int, done func(map[Index][]byte)) {
	g.readBack(indexes, maxBytes, func(entries []raftpb.Entry) {
		data := make(map[Index][]byte, len(entries))
		for _, e := range entries {
			data[Index(e.Index)] = e.Data
		}
		done(data)
	})
}

// coldRun yields the indexes from first to last for as long as they are only on
// the disk.
func (l *Log) coldRun(first, last Index) iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for index := first; index <= last && !l.cached(index); index++ {
			if !yield(index) {
				return
			}
		}
	}
}

// readyToReplay reports whether the next entry can be applied without a read of the
// disk. If not, it has that read done in the background.
func (g *Group) readyToReplay() bool {
	next := g.applied.Index + 1
	if g.log.cached(next) || g.log.readAhead(next) {
		return true
	}
	if !g.replaying {
		node := g.raft
		g.replaying = true
		g.readBack(g.log.coldRun(next, g.committed), 4*g.batchBytes, func(entries []raftpb.Entry) {
			if g.replaying = false; g.raft == node {
				g.log.ahead = entries
			}
		})
	}
	return false
}

// readAhead reports whether a replay has read an entry in advance.
func (l *Log) readAhead(index Index) bool {
	return len(l.ahead) > 0 && index-Index(l.ahead[0].Index) < Index(len(l.ahead))
}
