package cell

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/group"
	"github.com/homestead-db/homestead/internal/lane"
	"github.com/homestead-db/homestead/internal/store"
	"github.com/homestead-db/homestead/internal/wire"
)

// When the logs cannot bring a replica or a whole cell up to date, it pulls a
// copy of another's data, a chunk at a time. A replica rebuilds from its own
// leader, straight into its store. A cell loads from another region, through
// its Raft log, so that every replica gets the same.

const (
	// pullInterval is how often an unanswered Pull is repeated.
	pullInterval = 700 * time.Millisecond
	// transferTimeout without progress ends a transfer, at either end.
	transferTimeout = 4 * time.Second
	maxUploads      = 4
)

// An upload is the sending end of a transfer.
type upload struct {
	nonce      uint64
	snapshot   *store.Snapshot
	checkpoint []byte
	// mark starts each cursor, and names the snapshot. The nonce does not: after a
	// restart, a late copy of the first Pull begins another upload.
	mark   []byte
	usedAt time.Duration
	busy   bool
}

func (c *Cell) onPull(m *Pull, otherRegion bool, send func(*Chunk)) {
	i := slices.IndexFunc(c.uploads, func(u *upload) bool { return u.nonce == m.Nonce })
	if i < 0 {
		if len(m.Cursor) > 0 || len(c.uploads) == maxUploads || c.rebuild != nil || c.group.Retired() || otherRegion && !c.lanes.Meets(m.Needs) {
			return
		}
		lanes := c.lanes
		if otherRegion {
			lanes = lanes.Summary()
		}
		checkpoint := c.encodeCheckpoint(lanes)
		mark := sha256.Sum256(checkpoint)
		i = len(c.uploads)
		c.uploads = append(c.uploads, &upload{nonce: m.Nonce, snapshot: c.store.Snapshot(), checkpoint: checkpoint, mark: mark[:8]})
	}
	u := c.uploads[i]
	cursor, marked := bytes.CutPrefix(m.Cursor, u.mark)
	if u.busy || len(cursor) > 0 && !marked {
		return
	}
	u.busy = true
	chunk := &Chunk{Nonce: m.Nonce, Cursor: m.Cursor}
	var err error
	c.env.Background(func() { chunk.Effects, chunk.Next, err = u.snapshot.Chunk(cursor, c.limits.ChunkBytes) }, func() {
		u.busy, u.usedAt = false, c.env.Now()
		if err != nil {
			c.failIfDamaged(err)
			return
		}
		if len(chunk.Next) == 0 {
			chunk.Checkpoint = u.checkpoint
		} else {
			chunk.Next = slices.Concat(u.mark, chunk.Next)
		}
		send(chunk)
	})
}

func (c *Cell) expireUploads(now time.Duration) {
	c.uploads = slices.DeleteFunc(c.uploads, func(u *upload) bool {
		expired := !u.busy && now-u.usedAt > 2*transferTimeout
		if expired {
			u.snapshot.Close()
		}
		return expired
	})
}

// A download is the receiving end of a transfer.
type download struct {
	pull     Pull
	send     func(*Pull)
	askAt    time.Duration
	deadline time.Duration
	// checkpoint is set once the last chunk has arrived.
	checkpoint []byte
	saving     bool
}

func (c *Cell) newDownload(send func(*Pull)) *download {
	return &download{pull: Pull{Nonce: c.env.Random()}, send: send, deadline: c.env.Now() + transferTimeout}
}

// take reports whether a chunk is the next one, and if so moves on.
func (d *download) take(m *Chunk, now time.Duration) bool {
	if d == nil || d.checkpoint != nil || m.Nonce != d.pull.Nonce || !bytes.Equal(m.Cursor, d.pull.Cursor) {
		return false
	}
	d.pull.Cursor, d.askAt, d.deadline = m.Next, 0, now+transferTimeout
	if len(m.Next) == 0 {
		d.checkpoint = m.Checkpoint
	}
	return true
}

// ask pulls the next chunk if that is due, and reports whether the transfer is
// still alive. The time that the receiver is not ready does not count.
func (d *download) ask(ready bool, now time.Duration) (alive bool) {
	switch {
	case d.checkpoint != nil || !ready:
		d.deadline = now + transferTimeout
	case now >= d.askAt:
		d.askAt = now + pullInterval
		d.send(&d.pull)
	}
	return now < d.deadline
}

func (c *Cell) onRebuildChunk(m *Chunk) {
	if now := c.env.Now(); c.rebuild.take(m, now) {
		c.must(c.store.Apply(m.Effects))
		c.tickRebuild(now)
	}
}

func (c *Cell) tickRebuild(now time.Duration) {
	d := c.rebuild
	if d == nil || d.saving {
		return
	}
	if !d.ask(!machine{c}.Saturated(), now) {
		c.logger.Warn("the rebuild has stalled, and will start again")
		c.store.Erase()
		d.checkpoint = c.encodeCheckpoint(c.lanes)
	}
	if d.checkpoint == nil || c.saving.busy {
		return
	}
	cp := c.emptyCheckpoint(group.Members{})
	c.must(c.decodeCheckpoint(d.checkpoint, cp))
	d.saving = true
	c.save(d.checkpoint, func() {
		if c.rebuild != d {
			return // the replica has retired
		}
		c.rebuild = nil
		c.adopt(cp.Lanes)
		c.noteSaved(cp.Group.Applied.Index)
		c.group.Restore(cp.Group)
		c.lanes.Forget(lane.Source(c.log.First()))
	})
}

// load is a leader's work on replacing its cell's data with another region's.
type load struct {
	*download
	attempts  int
	unapplied int // records: the freeze, chunks or a thaw
}

func (l *leader) Load() {
	if l.load.unapplied == 0 {
		l.logger.Warn("too far behind for the logs, so loading a copy of the data")
		l.load = load{}
		l.proposeLoad(&freeze{})
	}
}

func (l *leader) proposeLoad(record wire.Value) {
	l.load.unapplied++
	l.Propose(record)
}

func (l *leader) tickLoad(now time.Duration) {
	d := &l.load
	if !l.lanes.Loading || d.download != nil && d.ask(d.unapplied < 2, now) || d.unapplied > 0 {
		return
	}
	d.download = nil
	needs, gone := l.envoy.Needs()
	if !gone && !l.lanes.Erased {
		// This may be the only cell that can catch up in every lane.
		l.logger.Info("the logs will do after all, so not loading a copy of the data")
		l.proposeLoad(&thaw{})
		return
	}
	// The nearest region first, and each of the others if that one fails.
	others := l.cluster.ByDistance(l.self.Region)[1:]
	from := others[d.attempts%len(others)]
	if d.attempts++; now-l.contacts[from].heardAt < contactTime && l.envoy.Offers(from, needs) {
		d.download = l.newDownload(func(pull *Pull) { l.Send(from, pull) })
		d.pull.Needs = needs
	}
}

func (l *leader) onLoadChunk(m *Chunk) {
	if now := l.env.Now(); l.lanes.Loading && l.load.take(m, now) {
		if len(m.Next) == 0 {
			cp := l.emptyCheckpoint(group.Members{})
			l.must(l.decodeCheckpoint(m.Checkpoint, cp))
			l.lanes.Continue(cp.Lanes)
			m.Checkpoint = l.encodeCheckpoint(cp.Lanes)
		}
		l.proposeLoad(m)
		l.tickLoad(now)
	}
}

// applyLoadChunk runs on every replica. The old data stays until the first
// chunk shows that there is a copy to replace it.
func (c *Cell) applyLoadChunk(m *Chunk) {
	if len(m.Cursor) == 0 {
		c.store.Erase()
		c.lanes.Erased = true
	}
	c.must(c.store.Apply(m.Effects))
	if len(m.Next) == 0 {
		cp := c.emptyCheckpoint(group.Members{})
		c.must(c.decodeCheckpoint(m.Checkpoint, cp))
		c.lanes.Loaded(cp.Lanes)
		c.adopt(c.lanes)
		c.logger.Info("loaded a copy of the data")
	}
}

// Close lets go of the snapshots that are being uploaded.
func (c *Cell) Close() {
	for _, u := range c.uploads {
		u.snapshot.Close()
	}
}
