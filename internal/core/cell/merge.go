package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// mergeTimeout is how long a cell waits for a copy that could replace all its data.
const mergeTimeout = 2 * time.Second

// A merge is a load whose chunks come from two snapshots: first the partitions in which the
// source is ahead, and then the leader's own for the rest. To a follower it is like any other.
//
// merging is the second half.
type merging struct {
	kept       *snapshot.Part
	cursor     []byte
	checkpoint []byte
	reading    bool
}

// midway stands for a cursor that is at neither end of a merge.
var midway = []byte{0}

// beginMerge turns to the nearest region that has any of what is gone.
func (l *leader) beginMerge(now time.Duration) {
	d, tear := &l.load, l.lanes.Tear
	if tear.Torn && tear.Floor == (lane.Vector{}) {
		return // the cell has nothing to add
	}
	for _, from := range l.cluster.ByDistance(l.self.Region)[1:] {
		filled := l.replicator.Fills(from, d.needs)
		if final := l.replicator.FinalIn(from); tear.Torn && !final.Covers(&tear.Floor) {
			continue
		}
		filled.Merge(&tear.Floor)
		if filled != (lane.Vector{}) && now >= d.shunned[from] && l.Link(from).MayCopy(now) {
			l.logger.Warn("no region is ahead in every lane, so merging with one", "from", l.cluster.Regions[from])
			d.needs = filled
			l.download(loadMark{From: from}, now)
			d.download.MergeWith(l.lanes.Applied())
			return
		}
	}
}

// stageKept proposes the next of the leader's own partitions.
func (l *leader) stageKept() {
	d := &l.load
	m := d.merging
	if m.reading || d.backlogBytes > 8*l.limits.ChunkBytes {
		return
	}
	m.reading = true
	record := &Chunk{Cursor: midway, Merges: true}
	var err error
	l.env.Background(func() { record.Effects, record.Next, err = m.kept.Chunk(m.cursor, l.limits.ChunkBytes) }, func() {
		if m.reading = false; l.leader != l || d.merging != m {
			return
		}
		if !l.readable(err) {
			d.end()
			d.endMerge(l.env)
			return
		}
		if m.cursor = record.Next; len(record.Next) == 0 {
			record.Checkpoint = m.checkpoint
			d.endMerge(l.env)
		}
		l.proposeLoad(record)
		l.tickLoad(l.env.Now())
	})
}

func (d *load) endMerge(env Env) {
	if m := d.merging; m != nil {
		env.Background(m.kept.Close, func() {}) // it waits for any read
	}
	d.merging = nil
}
