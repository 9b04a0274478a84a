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
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

const (
	// A load leaves a silent source for another after sourceTimeout, which doubles each
	// time, plus what it would take to copy its part again at slowLinkRate.
	sourceTimeout = 4 * time.Second
	slowLinkRate  = 1 << 20 // bytes a second
	// shunTime is how long a region that has failed a load is not asked again.
	shunTime = time.Second
)

// A load is a leader's side of replacing its cell's data with another region's. The chunks go
// through the cell's log, so that they cross the link once, and every replica stages the same.
//
// The cell is frozen meanwhile: one that went on applying entries would pass the copy. It keeps
// its data and its log, so it is still a source, and can thaw if the logs will do after all.
type load struct {
	download *snapshot.Download
	from     topology.Region
	needs    lane.Vector
	turn     flow.Claim
	heardAt  time.Duration
	merging  *merging
	// strandedAt is since when no region has had a copy that would do.
	strandedAt time.Duration
	// beginAt leaves time for the members to say whether they have room.
	beginAt time.Duration

	unapplied    int // records: the freeze, chunks, or a thaw
	backlogBytes int // in those

	silences int
	shunned  [topology.MaxRegions]time.Duration // until when
}

func (l *leader) Link(region topology.Region) *flow.Link { return l.env.Link(region) }

func (l *leader) Load() {
	if l.load.unapplied == 0 {
		l.logger.Warn("too far behind for the logs, so loading a copy of the data")
		l.freeze()
	}
}

func (l *leader) freeze() {
	l.load = load{}
	l.proposeLoad(&freeze{})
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
	if _, froze := record.(*freeze); froze {
		d.beginAt = l.env.Now() + shortageInterval + time.Duration(l.env.Random()%uint64(shortageInterval))
	}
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
	if l.shortages.level < headroom.Full && !l.lanes.Loading {
		l.noRoom = backoff{}
	}
	switch {
	case d.unapplied == 0 && l.mustStepAside(now):
		l.logger.Warn("stepping aside, as this region alone is short of room")
		l.noRoom.level = headroom.Overdrawn
		l.noRoom.extend(now)
		l.freeze()
	case !l.lanes.Loading:
	case d.download != nil && (d.merging != nil || !d.download.Complete()) && !l.mayStage(now):
		l.dropLoad(now)
	case d.merging != nil:
		l.stageKept()
	case d.download == nil && d.unapplied == 0:
		l.beginLoad(now)
	}
	if l.lanes.Loading && d.download != nil && !d.download.Complete() {
		l.pursueLoad(now)
	}
}

// mayStage reports whether the members have room for more of a copy.
func (l *leader) mayStage(now time.Duration) bool {
	for _, s := range l.shortages.members {
		if s.Crowded && now < s.until {
			return false
		}
	}
	return l.hasRoomToStage()
}

// A copy that replaces data may use the room that is kept for freeing some. One that only adds may not.
func (l *leader) hasRoomToStage() bool {
	return l.shortages.level < headroom.Overdrawn || l.shortages.level < headroom.Critical && l.doubles()
}

// dropLoad gives back the room that a copy has taken.
func (l *leader) dropLoad(now time.Duration) {
	if l.hasRoomToStage() {
		l.logger.Debug("putting the copy of the data off, as a member is staging another")
	} else {
		l.logger.Warn("dropping the copy of the data, for lack of room")
		l.noRoom.extend(now)
	}
	l.abandonLoad()
}

func (l *leader) abandonLoad() {
	d := &l.load
	staged := d.download.Position().Offset > 0
	d.end()
	if d.endMerge(l.env); staged {
		l.proposeLoad(&freeze{})
	}
}

func (l *leader) beginLoad(now time.Duration) {
	d, aside := &l.load, l.staysAside(now)
	needs, gone := l.replicator.Needs()
	needs.Merge(&l.lanes.Tear.Floor)
	// The source checks these needs in any case: this leader may have applied more than
	// the one that began. It comes before a thaw, as a new leader has yet to hear what is gone.
	if d.needs = needs; l.loaded.Offset > 0 {
		l.logger.Info("resuming the copy of the data", "from", l.cluster.Regions[l.loaded.From], "bytes", l.loaded.Offset)
		l.download(l.loaded, now)
		return
	}
	if l.staged {
		l.proposeLoad(&freeze{}) // which drops a merge that another leader began
		return
	}
	gone = gone || l.lanes.Tear.Torn
	if !gone && !aside && !l.unsound() {
		// This may be the only cell that can catch up in every lane.
		l.logger.Info("the logs will do after all, so not loading a copy of the data")
		l.proposeLoad(&thaw{})
		return
	}
	if now < d.beginAt || l.noRoom.holds(l.shortages.level, now) || aside && !gone && now < l.since+firstBackoff || !l.mayStage(now) {
		d.strandedAt = 0
		return
	}
	sources := l.sources(now)
	if len(sources) > 0 || d.strandedAt == 0 {
		d.strandedAt = now
	} else if now-d.strandedAt > mergeTimeout && gone {
		l.beginMerge(now)
	} else if now-d.strandedAt > mergeTimeout && !aside {
		l.logger.Warn("no region has offered sound data, so going on with what is not damaged")
		l.proposeLoad(&thaw{})
	}
	for _, from := range sources {
		if l.Link(from).MayCopy(now) {
			if l.download(loadMark{From: from}, now); aside {
				l.noRoom.extend(now) // in case it frees too little
			}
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
	d.from, d.heardAt, l.noRoom.level = at.From, now, l.shortages.level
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
	if d.download.Position().Offset > 0 {
		l.logger.Warn("the copy of the data has lost its source, and will start again", "from", l.cluster.Regions[d.from])
	}
	if d.shunned[d.from] = now + shunTime; l.unsound() {
		l.damage.shunTime = min(max(2*l.damage.shunTime, sourceTimeout), damagedShunTime)
		d.shunned[d.from] = now + l.damage.shunTime
	}
	l.abandonLoad()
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
