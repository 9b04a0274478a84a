package cell

import (
	"cmp"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A replica whose store is damaged gives nothing up. Its log is sound, and applying reads
// nothing, so it goes on voting and acknowledging. Only the calls that meet the damage fail.
//
// If it leads, it hands over. It first tries to salvage its data (salvage.go). Failing that, a follower
// mends itself from its leader. If no member is sound, the cell loads another region's data. Either way the copy is staged, and the
// damaged data stays until all of the copy has been read and has arrived.

const (
	// successorTimeout is how long a damaged leader waits to be relieved by a sound member.
	successorTimeout = 2 * time.Second
	// damagedShunTime is the longest that a damaged cell does not ask a region that keeps failing it. That
	// one is probably damaged too, and the cell serves nothing while it asks.
	damagedShunTime = 30 * time.Second
)

// damage is a replica's dealings with its own.
type damage struct {
	found   bool
	foundAt time.Duration // to need a copy; zero while none is needed
	mendAt  time.Duration // the earliest
	mend    *mend
	// shunTime doubles with each load that fails, from the time that the damage is found.
	shunTime time.Duration
	lost     bool // the replica began empty because of it, and has yet to be given a whole copy

	salvaging         bool
	askAt, suppliedAt time.Duration
	recalling         int // answers to other members
}

// A mend stages the leader's data in a follower's spare bank. The follower applies nothing
// meanwhile. It then goes on to the very entry that the copy was taken at, and switches banks
// there, so its log and what it has promised are never touched.
type mend struct {
	from     topology.NodeID
	heardAt  time.Duration
	turn     flow.Claim
	download *snapshot.Download
	copied   *checkpoint // set once the copy is whole
}

// unsound reports that another member would be a better leader, or a better source.
func (c *Cell) unsound() bool { return c.store().Damage() != nil || c.Bereft() }

// Bereft reports that the replica has lost its data, and has yet to find a copy. It then
// saves no checkpoint, which would say that it is merely empty.
func (c *Cell) Bereft() bool {
	return c.damage.lost && c.lanes.Applied() == lane.Vector{} && !c.lanes.Loading && c.rebuild == nil && !c.group.Retired()
}

// readable reports whether a read of the store succeeded. The store has noted any damage.
func (c *Cell) readable(err error) bool {
	if !errors.Is(err, store.ErrDamaged) {
		c.must(err)
	}
	return err == nil
}

func (c *Cell) tickDamage(now time.Duration) {
	d, err := &c.damage, c.store().Damage()
	if d.lost && err == nil && (c.lanes.Applied() != lane.Vector{} && !c.lanes.Loading && c.rebuild == nil || c.group.Retired()) {
		d.lost, c.saving.due = false, true
		c.store().Found()
	}
	if err != nil && !d.found {
		d.askAt, d.suppliedAt, d.shunTime = 0, now, 0
		c.logger.Error("the replica's data is damaged, and will be mended from other nodes", "error", err)
	} else if err == nil && d.found {
		c.logger.Info("the replica's data is sound again")
	}
	if d.found = err != nil; !d.found || c.tickSalvage(now) && d.mend == nil {
		d.foundAt = 0
		c.abandonMend()
		return
	}
	d.foundAt = cmp.Or(d.foundAt, now)
	switch from := c.group.Leader(); {
	case d.mend != nil:
		c.pursueMend(d.mend, now)
	case c.lanes.Loading || c.rebuild != nil || c.group.Retired(): // that replaces the data too
	case c.leader != nil:
		c.leader.loadIfUnrelieved(now)
	case from != 0 && from != c.self.ID && now >= d.mendAt && c.hasRoomToMend(now) && c.env.Link(c.self.Region).MayCopy(now):
		send := func(m *snapshot.Request) { c.env.SendBulk(from, m) }
		d.mend = &mend{from: from, heardAt: now}
		d.mend.download = snapshot.NewDownload(snapshot.Position{}, lane.Vector{}, c.env.Random(), &c.env.Link(c.self.Region).Copies, send, now)
		c.store().Spare().Erase()
		c.pursueMend(d.mend, now)
	}
}

func (c *Cell) hasRoomToMend(now time.Duration) bool {
	return c.env.Headroom() < headroom.Critical && !c.env.Bay().Taken(&c.berth, now)
}

// mending reports that the replica is to apply nothing.
func (c *Cell) mending() bool { return c.damage.mend != nil && c.damage.mend.copied == nil }

func (c *Cell) pursueMend(m *mend, now time.Duration) {
	if m.copied != nil {
		return
	}
	leader, full := c.group.Leader(), c.savingLags()
	if full {
		m.heardAt = now
	}
	silent := now-max(m.heardAt, m.download.ProgressAt()) > sourceTimeout+recopyTime(m.download)
	if leader == 0 || leader == c.self.ID || silent || m.download.Refused() || !c.hasRoomToMend(now) {
		c.abandonMend() // an election may need this replica to apply what it has
		return
	}
	c.occupyBay()
	c.env.Link(c.self.Region).Copy(&m.turn, now)
	m.download.Ask(0, full, now)
}

func (c *Cell) onMendChunk(chunk *snapshot.Chunk) {
	m, now := c.damage.mend, c.env.Now()
	if !c.mending() {
		return
	}
	if m.download.Receive(chunk, now) {
		c.must(c.store().Spare().Apply(chunk.Effects))
		if chunk.Last() {
			m.close()
			m.copied = c.emptyCheckpoint(group.Members{})
			c.must(c.decodeCheckpoint(chunk.Meta, m.copied))
			c.finishMend(c.group.Checkpoint().Applied)
			return
		}
	}
	c.pursueMend(m, now)
}

func (m *mend) close() {
	m.turn.Release()
	m.download.Close()
}

// finishMend switches to a whole copy, if the replica has just applied as far as its source had.
func (c *Cell) finishMend(applied group.Point) {
	m := c.damage.mend
	switch {
	case m == nil:
	case c.lanes.Loading: // which needs the spare bank
		c.abandonMend()
	case m.copied == nil || applied.Index < m.copied.Group.Applied.Index:
	case applied != m.copied.Group.Applied || m.copied.Lanes.Loading || m.copied.Forfeit:
		c.abandonMend()
	default:
		c.damage.mend = nil
		c.counters.Rebuilds++
		c.live.Store(c.store().Switch())
		c.adopt(m.copied.Lanes)
		c.lanes.Forget(lane.Source(c.log.First()))
		c.saving.due = true
		c.logger.Info("replaced the damaged data with a sound copy")
	}
}

func (c *Cell) abandonMend() {
	if m := c.damage.mend; m != nil {
		if m.copied == nil {
			m.close()
		}
		c.unstage()
		c.damage.mend, c.damage.mendAt = nil, c.env.Now()+shunTime
	}
}

// unrelieved reports that the replica has long been damaged, and still leads.
func (c *Cell) unrelieved() bool {
	return c.group.Leader() == c.self.ID && c.damage.foundAt != 0 && c.env.Now()-c.damage.foundAt >= successorTimeout
}

// forfeitUpload rebuilds a member as one whose data is all damaged. A leader that has no other
// needs its vote, in order to load sound data for both.
func (c *Cell) forfeitUpload(passed func() group.Index) *snapshot.Upload {
	u := c.upload(c.store().SnapshotSpare(), c.lanes, passed)
	u.Meta = c.format.Append(nil, &checkpoint{c.group.Checkpoint(), c.lanes, c.loaded, true})
	return u
}

// loadIfUnrelieved turns to the other regions, as no member seems to be sound.
func (l *leader) loadIfUnrelieved(now time.Duration) {
	if now-max(l.damage.foundAt, l.since) < successorTimeout || l.load.unapplied > 0 || l.inDoubt() {
		return
	}
	if l.load = (load{shunned: l.load.shunned}); len(l.sources(now)) > 0 {
		l.logger.Warn("no member has sound data, so loading another region's")
		l.proposeLoad(&freeze{})
	}
}
