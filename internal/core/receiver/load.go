package receiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

const (
	// shunTime is how long a region that has failed a load is not asked again.
	shunTime = time.Second
	// damagedShunTime is the longest that becomes for a damaged cell. A region that keeps failing
	// it is probably damaged too, and the cell serves nothing while it asks.
	damagedShunTime = 30 * time.Second
	// RoomInterval is how often members say what room they lack.
	RoomInterval = 100 * time.Millisecond
)

// Leader is what a load needs from its cell's leader.
type Leader interface {
	Propose(record wire.Value)
	Send(to topology.Region, body wire.Value)
	// Shortage returns how short of room the cell is, and MemberCrowded whether some member's bay is taken.
	Shortage() headroom.Level
	MemberCrowded(now time.Duration) bool
	// MustStepAside reports that the cell has to freeze for lack of room, and StaysAside that it is not to thaw.
	MustStepAside(now time.Duration) bool
	StaysAside(now time.Duration) bool
}

// A RegionCopy is a leader's side of replacing its cell's data with another region's. The chunks go
// through the cell's log, so that they cross the link once, and every replica stages the same.
//
// The cell is frozen meanwhile: one that went on applying entries would pass the copy. It keeps
// its data and its log, so it is still a source, and can thaw if the logs will do after all.
//
// A damaged cell's last resort is a member of its own that is behind the log, but has missed nothing that the lanes have applied.
// So is that of a recovery which waits for what a member has loaded: see lane/claim.go.
type RegionCopy struct {
	receiver   *Receiver
	leader     Leader
	replicator *lane.Replicator
	attempt
	// firstNeeds are a damaged cell's when it began to look for a source.
	firstNeeds *lane.Vector
}

// An attempt lasts from a cell's freezing to its thawing.
type attempt struct {
	transfer *transfer
	from     topology.Region
	member   topology.NodeID // if that is the cell's own
	needs    lane.Vector
	merging  *merging
	// claimant is the member whose data the cell has frozen for. It is asked once.
	claimant      topology.NodeID
	askedClaimant bool
	// strandedAt is since when no region has had a copy that would do.
	strandedAt time.Duration
	// beginAt leaves time for the members to say whether they have room.
	beginAt time.Duration

	unapplied    int // records: the freeze, chunks, or a thaw
	backlogBytes int // in those

	silences int                                // each of which doubles its patience
	shunned  [topology.MaxRegions]time.Duration // until when
}

// Lead returns the side that a replica has in loads for as long as it leads.
func (r *Receiver) Lead(leader Leader, replicator *lane.Replicator) *RegionCopy {
	r.DropRebuild()
	return &RegionCopy{receiver: r, leader: leader, replicator: replicator}
}

// End follows the replica's loss of the lead. The source keeps its snapshot for the next leader.
func (l *RegionCopy) End() {
	if l.transfer != nil {
		l.transfer.turn.Release()
	}
	l.endMerge()
}

// Close lets go of the snapshot that a merge is reading, as the node stops.
func (l *RegionCopy) Close() {
	if l.merging != nil {
		l.merging.kept.Close()
	}
}

// Begin freezes a cell that is behind every log.
func (l *RegionCopy) Begin() {
	if l.unapplied == 0 {
		l.receiver.logger.Warn("too far behind for the logs, so loading a copy of the data")
		l.freeze()
	}
}

// Mend freezes a cell that has no sound member, if some region could send a copy.
// One that is stuck behind the cell cannot, and may be unable to catch up while the cell is frozen.
// Under writes every region's beacon trails, so it need only have reached where the cell was.
func (l *RegionCopy) Mend(now time.Duration) {
	if l.unapplied > 0 {
		return
	}
	l.attempt = attempt{shunned: l.shunned}
	needs, _ := l.needed()
	l.firstNeeds = cmp.Or(l.firstNeeds, &needs)
	for id, first := range l.firstNeeds {
		l.needs[id] = min(first, needs[id])
	}
	if len(l.sources(now)) > 0 {
		l.firstNeeds = nil
		l.receiver.logger.Warn("no member has sound data, so loading another region's")
		l.propose(&Freeze{})
	}
}

func (l *RegionCopy) freeze() {
	l.attempt = attempt{}
	l.propose(&Freeze{})
}

func (l *RegionCopy) propose(record wire.Value) {
	l.unapplied++
	l.backlogBytes += weigh(record)
	l.leader.Propose(record)
}

func weigh(record wire.Value) (bytes int) {
	if c, ok := record.(*Chunk); ok {
		bytes = len(c.Effects)
	}
	return 64 + bytes
}

// Applied follows up on one of its records.
func (l *RegionCopy) Applied(record wire.Value) {
	env := l.receiver.env
	l.unapplied--
	l.backlogBytes -= weigh(record)
	if _, froze := record.(*Freeze); froze {
		l.beginAt = env.Now() + RoomInterval + time.Duration(env.Random()%uint64(RoomInterval))
	}
	if l.transfer != nil && !l.lanes().Loading {
		l.endTransfer()
	}
}

func (l *RegionCopy) lanes() *lane.State { return l.receiver.replica.Lanes() }

func (l *RegionCopy) endTransfer() {
	l.transfer.end()
	l.transfer = nil
	l.endMerge()
}

// Tick acts on the passing of time.
func (l *RegionCopy) Tick(now time.Duration) {
	r := l.receiver
	if l.leader.Shortage() < headroom.Full && !l.lanes().Loading {
		r.noRoom = backoff{}
	}
	switch {
	case l.unapplied == 0 && l.leader.MustStepAside(now):
		r.logger.Warn("stepping aside, as this region alone is short of room")
		r.noRoom.level = headroom.Overdrawn
		r.noRoom.extend(now)
		l.freeze()
	case !l.lanes().Loading && l.unapplied == 0:
		l.tickClaimant()
	case !l.lanes().Loading:
	case l.transfer != nil && (l.merging != nil || !l.transfer.Complete()) && !l.mayStage(now):
		l.drop(now)
	case l.merging != nil:
		l.stageKept()
	case l.transfer == nil && l.unapplied == 0:
		l.choose(now)
	}
	if l.lanes().Loading && l.transfer != nil && !l.transfer.Complete() {
		l.pursue(now)
	}
}

// tickClaimant freezes the cell for a claimant's data, and lets that member be rebuilt once it has thawed.
func (l *RegionCopy) tickClaimant() {
	if l.claimant != 0 {
		l.claimant = 0
		l.receiver.replica.Group().ReleaseClaimant()
	} else if id := l.awaitedClaimant(); id != 0 {
		l.receiver.logger.Warn("a member has loaded writes that no region has, so loading its data")
		l.freeze()
		l.claimant = id
	}
}

// awaitedClaimant returns the member whose data alone can end the cell's recovery, or zero.
func (l *RegionCopy) awaitedClaimant() topology.NodeID {
	if id := l.receiver.replica.Group().Claimant(); id != 0 && l.replicator.AwaitsClaimOf(id) {
		return id
	}
	return 0
}

// mayStage reports whether the members have room for more of a copy.
func (l *RegionCopy) mayStage(now time.Duration) bool {
	return !l.leader.MemberCrowded(now) && l.fits()
}

func (l *RegionCopy) fits() bool { return l.receiver.fits(l.leader.Shortage()) }

// LacksRoom reports that a frozen cell is not loading for want of room.
func (l *RegionCopy) LacksRoom(now time.Duration) bool {
	return l.lanes().Loading && l.transfer == nil && (l.leader.StaysAside(now) || !l.fits() || l.receiver.noRoom.holds(l.leader.Shortage(), now))
}

// Progress describes the load, if the cell is frozen.
func (l *RegionCopy) Progress(now time.Duration) *Progress {
	if l.transfer != nil {
		return &Progress{l.receiver.cluster.Regions[l.from], l.transfer.Progress(now)}
	} else if l.lanes().Loading {
		return new(Progress)
	}
	return nil
}

// drop gives back the room that a copy has taken.
func (l *RegionCopy) drop(now time.Duration) {
	if r := l.receiver; l.fits() {
		r.logger.Debug("putting the copy of the data off, as a member is staging another")
	} else {
		r.logger.Warn("dropping the copy of the data, for lack of room")
		r.noRoom.extend(now)
	}
	l.abandon()
}

func (l *RegionCopy) abandon() {
	staged := l.transfer.begun()
	if l.endTransfer(); staged {
		l.propose(&Freeze{})
	}
}

// needed returns what a copy must have applied, and whether the logs cannot do instead.
func (l *RegionCopy) needed() (needs lane.Vector, gone bool) {
	tear := l.lanes().Tear
	needs, gone = l.replicator.Needs()
	needs.Merge(&tear.Floor)
	return needs, gone || tear.Torn
}

// choose decides how a frozen cell goes on.
func (l *RegionCopy) choose(now time.Duration) {
	r, aside := l.receiver, l.leader.StaysAside(now)
	needs, gone := l.needed()
	// The source checks these needs in any case: this leader may have applied more than
	// the one that began. It comes before a thaw, as a new leader has yet to hear what is gone.
	if l.needs = needs; r.loaded.Offset > 0 {
		r.logger.Info("resuming the copy of the data", "from", r.cluster.Regions[r.loaded.From], "bytes", r.loaded.Offset)
		l.download(r.loaded, lane.Vector{}, now)
		return
	}
	if r.part {
		l.propose(&Freeze{}) // which drops a merge that another leader began, or a part that this one lacks
		return
	}
	if own := r.self.Region; l.claimant != 0 && !l.askedClaimant && l.claimant == l.awaitedClaimant() {
		if l.askedClaimant = now >= l.beginAt && l.mayStage(now) && r.env.Link(own).MayCopy(now); l.askedClaimant {
			l.download(ResumePoint{From: own}, lane.Vector{}, now)
		}
		return
	}
	if !gone && !aside && !r.replica.Unsound() {
		// This may be the only cell that can catch up in every lane.
		r.logger.Info("the logs will do after all, so not loading a copy of the data")
		l.propose(&Thaw{})
		return
	}
	if now < l.beginAt || r.noRoom.holds(l.leader.Shortage(), now) || aside && !gone && now < r.thawedAt+firstBackoff || !l.mayStage(now) {
		l.strandedAt = 0
		return
	}
	sources := l.sources(now)
	if len(sources) > 0 || l.strandedAt == 0 {
		l.strandedAt = now
	} else if now-l.strandedAt > mergeTimeout && gone {
		l.beginMerge(now)
	} else if now-l.strandedAt > mergeTimeout && !aside {
		r.logger.Warn("no region has offered sound data, so going on with what is not damaged")
		l.propose(&Thaw{})
	}
	for _, from := range sources {
		if r.env.Link(from).MayCopy(now) {
			if l.download(ResumePoint{From: from}, lane.Vector{}, now); aside {
				r.noRoom.extend(now) // in case it frees too little
			}
			return
		}
	}
}

// others returns the other regions, nearest first.
func (l *RegionCopy) others() []topology.Region {
	return l.receiver.cluster.ByDistance(l.receiver.self.Region)[1:]
}

// sources returns those that could send a copy, and last the cell's own if a member might.
func (l *RegionCopy) sources(now time.Duration) []topology.Region {
	sources := slices.DeleteFunc(slices.Clone(l.others()), func(from topology.Region) bool {
		return now < l.shunned[from] || !l.replicator.Offers(from, l.needs)
	})
	if r := l.receiver; r.replica.Unsound() && now >= l.shunned[r.self.Region] && r.replica.Group().SoundLaggard() != 0 {
		sources = append(sources, r.self.Region)
	}
	return sources
}

// IsFrom reports whether a member is sending the copy.
func (l *RegionCopy) IsFrom(id topology.NodeID) bool { return l.transfer != nil && l.member == id }

func (l *RegionCopy) download(at ResumePoint, merging lane.Vector, now time.Duration) {
	r, send := l.receiver, func(m *snapshot.Request) { l.leader.Send(at.From, m) }
	if l.member = 0; at.From == r.self.Region {
		r.logger.Info("loading the data of a member that is behind the log")
		member := cmp.Or(l.claimant, r.replica.Group().SoundLaggard())
		l.member, send = member, func(m *snapshot.Request) { r.env.SendBulk(member, m) }
	}
	l.from, r.noRoom.level = at.From, l.leader.Shortage()
	l.transfer = r.transfer(r.env.Link(at.From), at.Position, snapshot.Wants{Needs: l.needs, Merging: merging}, send, now)
}

func (l *RegionCopy) pursue(now time.Duration) {
	r, t := l.receiver, l.transfer
	patience := sourceTimeout<<l.silences + t.recopyTime()
	if t.silence(now) > time.Second && (l.unapplied > 0 || !l.replicator.HearsAnyBut(l.from)) {
		t.excusedAt = now // the delay is this cell's own, or it has nobody else to turn to
	}
	silent := t.silence(now) > min(patience, snapshot.Patience)
	if !silent && !t.Refused() {
		t.pursue(l.backlogBytes, false, now)
		return
	}
	if silent && patience < snapshot.Patience {
		l.silences++
	}
	if t.begun() {
		r.logger.Warn("the copy of the data has lost its source, and will start again", "from", r.cluster.Regions[l.from])
	}
	if l.shunned[l.from] = now + shunTime; r.replica.Unsound() {
		r.shunTime = min(max(2*r.shunTime, sourceTimeout), damagedShunTime)
		l.shunned[l.from] = now + r.shunTime
	}
	l.abandon()
}

// Receive takes a chunk from another region.
func (l *RegionCopy) Receive(m *snapshot.Chunk) {
	t, now := l.transfer, l.receiver.env.Now()
	if !l.lanes().Loading || t == nil {
		return
	}
	if t.Receive(m, now) {
		record := &Chunk{Snapshot: m.Snapshot, Cursor: m.Cursor, Next: m.Next, Effects: m.Effects, From: l.from, End: m.End().Offset, Merges: t.Merges()}
		if m.Last() {
			summary := l.receiver.replica.Decode(m.Meta).Lanes
			if l.member != 0 && !l.isOfOwnHistory(summary) {
				l.shunned[l.from] = now + damagedShunTime
				l.abandon()
				return
			}
			if err := l.conclude(record, summary); err != nil {
				l.conflict(err, now)
				return
			}
			t.turn.Release()
			t.link.Copied(now-t.beganAt, now)
		}
		record.Merges = record.Merges || l.member != 0 // the next leader would not know whom to ask
		l.propose(record)
	}
	l.Tick(now)
}

// isOfOwnHistory reports whether a member's copy is. It may instead be of one that was given up.
func (l *RegionCopy) isOfOwnHistory(summary *lane.State) bool {
	if l.member == l.claimant {
		return l.lanes().LeadsTo(summary)
	}
	return l.lanes().Includes(summary)
}

// conflict follows a copy that would overwrite final entries.
func (l *RegionCopy) conflict(err error, now time.Duration) {
	if !l.replicator.WasDeclaredLost() {
		l.receiver.replica.Must(err)
		return
	}
	l.shunned[l.from] = now + shunTime
	l.abandon()
	l.replicator.YieldTo(l.from)
}

// conclude joins the cell's lanes to those that came with a source's last chunk.
func (l *RegionCopy) conclude(last *Chunk, summary *lane.State) error {
	r, lanes, source := l.receiver, l.lanes(), summary.Applied()
	if err := lanes.Agrees(summary); err != nil {
		return err
	}
	if last.Merges {
		lanes.Mix(summary)
	}
	lanes.Continue(summary)
	l.replicator.Stake(summary)
	if checkpoint := r.replica.Encode(summary); last.Merges {
		last.Next = midway
		l.merging = &merging{kept: snapshot.Kept(r.Live().Snapshot(), r.cluster, r.shard, lanes.Applied(), source), checkpoint: checkpoint}
	} else {
		last.Checkpoint = checkpoint
	}
	return nil
}
