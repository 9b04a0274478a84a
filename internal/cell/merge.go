package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/lane"
	"github.com/homestead-db/homestead/internal/merge"
	"github.com/homestead-db/homestead/internal/topology"
)

// mergePatience is how long a cell waits for a copy that could replace all its data.
const mergePatience = 2 * time.Second

// A pruning is the first half of a merge: the leader has every replica delete the partitions
// in which the source is ahead. The second half is a load that erases nothing.
type pruning struct {
	*lane.Merge
	from    topology.Region
	part    *merge.Part // nil until the merge is applied
	cursor  merge.Cursor
	reading bool
}

func (l *leader) beginMerge() {
	if from, record := l.envoy.MergeSource(l.load.needs); record != nil {
		l.logger.Warn("no region is ahead in every lane, so merging with one", "from", l.cluster.Regions[from])
		l.load.pruning = &pruning{Merge: record, from: from}
		l.proposeLoad(record)
	}
}

// applyLevel runs on every replica.
func (c *Cell) applyLevel(r *lane.Level) {
	c.applyEach(func() (lane.ID, lane.Entry, bool) { return c.lanes.NextUpTo(r.Applied) })
	_, err := c.lanes.Apply(r, 0)
	c.must(err)
}

// applyMerge runs on every replica, which must have just the data that the leader had.
func (c *Cell) applyMerge(m *lane.Merge) {
	c.applyLevel(&lane.Level{Applied: m.Own})
	if c.lanes.Applied() != m.Own {
		c.logger.Warn("discarding the replica's data, as it has applied more than the leader that merges")
		c.group.Abandon()
		return
	}
	_, err := c.lanes.Apply(m, 0)
	c.must(err)
	c.loaded = loadMark{}
}

// prune proposes the next deletions, or goes on to the load once all are applied.
func (l *leader) prune(now time.Duration) {
	d := &l.load
	p := d.pruning
	switch {
	case p.reading || d.unapplied > 0:
		return
	case p.cursor.Done():
		d.endPruning(l.env)
		d.needs = p.Source
		l.download(loadMark{From: p.from}, now)
		d.download.MergeWith(p.Own)
		return
	case p.part == nil:
		p.part = merge.Behind(l.store.Snapshot(), l.cluster, p.Own, p.Source)
	}
	p.reading = true
	var deletions []byte
	var err error
	l.env.Background(func() { deletions, p.cursor, err = p.part.Deletions(p.cursor, l.limits.ChunkBytes) }, func() {
		if p.reading = false; l.leader != l || d.pruning != p {
			return
		}
		if l.must(err); len(deletions) > 0 {
			l.proposeLoad(&prune{deletions})
		}
		l.tickLoad(l.env.Now())
	})
}

func (d *load) endPruning(env Env) {
	if p := d.pruning; p != nil && p.part != nil {
		env.Background(p.part.Close, func() {}) // it waits for any read
	}
	d.pruning = nil
}
