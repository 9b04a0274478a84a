package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

const (
	// A load leaves a silent source for another after sourceTimeout, which doubles each
	// time, plus what it would take to copy its part again at slowLinkRate.
	sourceTimeout = 4 * time.Second
	slowLinkRate  = 1 << 20 // bytes a second
	// shunTime is how long a region that has failed a load is not asked again.
	shunTime = time.Second
)

// A load replaces a cell's data with another region's. The chunks go through the cell's
// log, so that they cross the link once, and every replica gets the same. They are staged
// beside the old data, which stays whole until the last chunk switches the two.
type load struct {
	download *snapshot.Download
	from     topology.Region
	needs    lane.Vector
	turn     flow.Claim
	heardAt  time.Duration
	merging  *merging
	// strandedAt is since when no region has had a copy that would do.
	strandedAt time.Duration

	unapplied    int // records: the freeze, chunks, or a thaw
	backlogBytes int // in those

	abandoned snapshot.ID // is not to be resumed
	silences  int
	shunned   [topology.MaxRegions]time.Duration // until when
}

// A loadMark says how far a load has got. Every replica has it, so the next leader goes on
// from there.
type loadMark struct {
	From topology.Region
	snapshot.Position
}

func (m *loadMark) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	m.Position.Code(c)
}

func (l *leader) Link(region topology.Region) *flow.Link { return l.env.Link(region) }

func (l *leader) Load() {
	if l.load.unapplied == 0 {
		l.logger.Warn("too far behind for the logs, so loading a copy of the data")
		l.load = load{}
		l.proposeLoad(&freeze{})
	}
}

func (l *leader) proposeLoad(record wire.Value) {
	l.load.unapplied++
	l.load.backlogBytes += sizeOf(record)
	l.Propose(record)
}

// loadApplied follows up on one of those records.
func (l *leader) loadApplied(record wire.Value) {
	d := &l.load
	d.unapplied--
	d.backlogBytes -= sizeOf(record)
	if d.download != nil && !l.lanes.Loading {
		d.end()
		d.endMerge(l.env)
	}
}

func (d *load) end() {
	d.download.Close()
	d.turn.Release()
	d.download = nil
}

func (l *leader) tickLoad(now time.Duration) {
	d := &l.load
	if d.merging != nil {
		l.stageKept()
	} else if l.lanes.Loading && d.download == nil && d.unapplied == 0 {
		l.beginLoad(now)
	}
	if l.lanes.Loading && d.download != nil && !d.download.Complete() {
		l.pursueLoad(now)
	}
}

func (l *leader) beginLoad(now time.Duration) {
	needs, gone := l.replicator.Needs()
	// The source checks these needs in any case: this leader may have applied more than
	// the one that began. It comes before a thaw, as a new leader has yet to hear what is gone.
	d := &l.load
	needs.Merge(&l.lanes.Tear.Floor)
	if d.needs = needs; l.loaded.Offset > 0 && l.loaded.Snapshot != d.abandoned {
		l.logger.Info("resuming the copy of the data", "from", l.cluster.Regions[l.loaded.From], "bytes", l.loaded.Offset)
		l.download(l.loaded, now)
		return
	}
	gone = gone || l.lanes.Tear.Torn
	if !gone && !l.unsound() {
		// This may be the only cell that can catch up in every lane.
		l.logger.Info("the logs will do after all, so not loading a copy of the data")
		l.proposeLoad(&thaw{})
		return
	}
	sources := l.sources(now)
	if len(sources) > 0 || d.strandedAt == 0 {
		d.strandedAt = now
	} else if now-d.strandedAt > mergeTimeout && gone {
		l.beginMerge(now)
	} else if now-d.strandedAt > mergeTimeout {
		l.logger.Warn("no region has offered sound data, so going on with what is not damaged")
		l.proposeLoad(&thaw{})
	}
	for _, from := range sources {
		if l.Link(from).MayCopy(now) {
			l.download(loadMark{From: from}, now)
			return
		}
	}
}

// sources returns the regions that could send a copy, nearest first.
func (l *leader) sources(now time.Duration) []topology.Region {
	return slices.DeleteFunc(slices.Clone(l.cluster.ByDistance(l.self.Region)[1:]), func(from topology.Region) bool {
		return now < l.load.shunned[from] || !l.replicator.Offers(from, l.load.needs)
	})
}

func (l *leader) download(at loadMark, now time.Duration) {
	d, send := &l.load, func(m *snapshot.Request) { l.Send(at.From, m) }
	d.from, d.heardAt = at.From, now
	d.download = snapshot.NewDownload(at.Position, d.needs, l.env.Random(), &l.Link(at.From).Copies, send, now)
}

func recopyTime(d *snapshot.Download) time.Duration {
	return time.Duration(d.Position().Offset/slowLinkRate) * time.Second
}

func (l *leader) pursueLoad(now time.Duration) {
	d := &l.load
	patience := sourceTimeout<<d.silences + recopyTime(d.download)
	if d.heardAt = max(d.heardAt, d.download.ProgressAt()); now-d.heardAt > time.Second && (d.unapplied > 0 || !l.replicator.HearsAnyBut(d.from)) {
		d.heardAt = now // the delay is this cell's own, or it has nobody else to turn to
	}
	silent := now-d.heardAt > min(patience, snapshot.Patience)
	if !silent && !d.download.Refused() {
		l.Link(d.from).Copy(&d.turn, now)
		d.download.Ask(d.backlogBytes, false, now)
		return
	}
	if silent && patience < snapshot.Patience {
		d.silences++
	}
	if at := d.download.Position(); at.Offset > 0 {
		l.logger.Warn("the copy of the data has lost its source, and will start again", "from", l.cluster.Regions[d.from])
		d.abandoned = at.Snapshot
	}
	if d.shunned[d.from] = now + shunTime; l.unsound() {
		d.shunned[d.from] = now + damagedShunTime
	}
	d.end()
}

func (l *leader) onLoadChunk(m *snapshot.Chunk) {
	d, now := &l.load, l.env.Now()
	if !l.lanes.Loading || d.download == nil {
		return
	}
	if d.download.Receive(m, now) {
		record := &Chunk{Snapshot: m.Snapshot, Cursor: m.Cursor, Next: m.Next, Effects: m.Effects, From: d.from, End: m.End().Offset, Merges: d.download.Merges()}
		if m.Last() {
			cp := l.emptyCheckpoint(group.Members{})
			l.must(l.decodeCheckpoint(m.Meta, cp))
			if err := l.lanes.Agrees(cp.Lanes); err != nil {
				l.must(err)
				return
			}
			source := cp.Lanes.Applied()
			if record.Merges {
				l.lanes.Mix(cp.Lanes)
			}
			l.lanes.Continue(cp.Lanes)
			if checkpoint := l.encodeCheckpoint(cp.Lanes); record.Merges {
				record.Next = midway
				d.merging = &merging{kept: snapshot.Kept(l.store().Snapshot(), l.cluster, l.lanes.Applied(), source), checkpoint: checkpoint}
			} else {
				record.Checkpoint = checkpoint
			}
			d.turn.Release()
		}
		l.proposeLoad(record)
	}
	l.tickLoad(now)
}

// unstage drops a copy that is not whole.
func (c *Cell) unstage() {
	c.store().Spare().Erase()
	c.loaded = loadMark{}
}

// applyLoadChunk runs on every replica.
func (c *Cell) applyLoadChunk(r *Chunk) {
	if r.inPlace {
		c.replayChunk(r)
		return
	}
	if len(r.Cursor) == 0 {
		c.unstage()
	}
	c.must(c.store().Spare().Apply(r.Effects))
	if !r.Merges {
		c.loaded = loadMark{r.From, snapshot.Position{Snapshot: r.Snapshot, Cursor: slices.Clone(r.Next), Offset: r.End}}
	}
	if len(r.Next) == 0 {
		c.live.Store(c.store().Switch())
		c.saving.due = true // which frees the old data
		cp := c.emptyCheckpoint(group.Members{})
		c.must(c.decodeCheckpoint(r.Checkpoint, cp))
		c.endLoad(cp.Lanes)
	}
}

// endLoad goes on from the data that a summary describes.
func (c *Cell) endLoad(summary *lane.State) {
	c.lanes.Loaded(summary)
	c.adopt(c.lanes)
	c.logger.Info("loaded a copy of the data")
}
