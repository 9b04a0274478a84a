package receiver

import (
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/store"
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
func (l *RegionCopy) beginMerge(now time.Duration) {
	r, tear := l.receiver, l.lanes().Tear
	if tear.Torn && tear.Floor == (lane.Vector{}) {
		return // the cell has nothing to add
	}
	for _, from := range l.others() {
		filled := l.replicator.Fills(from, l.needs)
		if final := l.replicator.FinalIn(from); tear.Torn && !final.Covers(&tear.Floor) {
			continue
		}
		filled.Merge(&tear.Floor)
		if filled != (lane.Vector{}) && now >= l.shunned[from] && r.env.Link(from).MayCopy(now) {
			r.logger.Warn("no region is ahead in every lane, so merging with one", "from", r.cluster.Regions[from])
			l.needs = filled
			l.download(ResumePoint{From: from}, l.lanes().Applied(), now)
			return
		}
	}
}

// stageKept proposes the next of the leader's own partitions.
func (l *RegionCopy) stageKept() {
	r, m := l.receiver, l.merging
	if m.reading || l.backlogBytes > 8*r.chunkBytes {
		return
	}
	m.reading = true
	record := &Chunk{Cursor: midway, Merges: true}
	var err error
	r.env.Background(func() { record.Effects, record.Next, err = m.kept.Chunk(m.cursor, r.chunkBytes) }, func() {
		if m.reading = false; l.merging != m {
			return
		}
		if errors.Is(err, store.ErrDamaged) { // which the store has noted
			l.endTransfer()
			return
		}
		r.replica.Must(err)
		if m.cursor = record.Next; len(record.Next) == 0 {
			record.Checkpoint = m.checkpoint
			l.endMerge()
		}
		l.propose(record)
		l.Tick(r.env.Now())
	})
}

func (l *RegionCopy) endMerge() {
	if m := l.merging; m != nil {
		l.receiver.env.Background(m.kept.Close, func() {}) // it waits for any read
	}
	l.merging = nil
}
