package cell

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// entryBytes is the size at which writes stop sharing an entry.
	entryBytes = 256 << 10
	// forwardedReplyBytes bounds a reply that travels between regions.
	forwardedReplyBytes = 32 << 20
)

// A sequencer is where one tenure of an owned lane takes orders.
//
// It runs each against the applied state plus the lane's unapplied entries, and
// adds the effects to the lane's next entry. Nothing waits at the sequencer, so one
// user's writes cross the slow link together.
type sequencer struct {
	*leader
	lane    lane.ID
	tenure  lane.Position
	pending *store.Pending

	open      bool // whether the next entry has anything that someone waits for
	entry     payload
	bytes     int // of the entry's receipts
	heldBytes int // of the replies that wait for it in this cell
	after     lane.Vector
	named     lane.Vector // the handoffs that earlier entries have named
	waiting   topology.RegionSet

	next      map[uint64]uint64 // the sequence number that each channel sends next
	waitQueue waitQueue
	replies   []reply // in order of position
	turns     uint64  // see answer.Turn
	backlog   backlog

	shipments []shipment
}

type reply struct {
	to topology.Region
	answer
}

func (l *leader) newSequencer(id lane.ID, tenure lane.Position) *sequencer {
	return &sequencer{
		leader: l, lane: id, tenure: tenure, pending: l.store().NewPending(),
		next: make(map[uint64]uint64), waitQueue: waitQueue{queues: make(map[uint64][]parkedOrder)},
	}
}

// current reports whether the sequencer's tenure still runs.
func (d *sequencer) current() bool { return d.sequencer(d.lane) == d }

// nextPosition returns the position of the entry that writes are going into.
func (d *sequencer) nextPosition() lane.Position { return d.replicator.Head(d.lane) + 1 }

// receive takes an order from another region.
func (d *sequencer) receive(from topology.Region, o *order) {
	if o.Sequence != 0 {
		if !d.replicator.Stamped(o.Expiry) {
			return // it will be sent again, once the sender has heard from this leader
		}
		if next := max(d.next[o.Ticket.Channel], o.Floor, 1); o.Sequence != next {
			return // a repeat, or one before it was lost and all will be sent again
		}
		d.next[o.Ticket.Channel] = o.Sequence + 1
	}
	if d.cluster.ShardOf(o.Request.Slot) == d.shard {
		d.take(parkedOrder{from: from, order: o, until: d.env.Now() + call.Timeout, roll: d.roll.next()})
	}
}

// A runResult says whether a sequencer is done with an order, or what it has to wait for.
type runResult uint8

const (
	dealtWith    runResult = iota
	needsLoad              // of what the transaction missed
	needsHandoff           // which the order has overtaken
	needsWord              // from other nodes: on who leads the cell, on the date, or on a link's speed
)

// run carries out an order. It has a ticket if it comes from this cell, and roll is
// the first roll call since it arrived.
func (d *sequencer) run(from topology.Region, o *order, t *ticket, a attempt, roll rollNumber) runResult {
	r, tx := o.Request, &d.scratch.tx
	logged := o.Sequence != 0
	if r.Kind == call.StrongRead && !logged && !d.roll.passed(roll) {
		return needsWord
	}
	if d.isShipping(o.Ticket) {
		return dealtWith
	} else if d.awaitsLinks(from, o, t) {
		return needsWord
	}
	hash := partition.Hash(r.Partition)
	d.pending.Begin(tx, r.Slot)
	a.limit(tx)
	header := d.header(tx, r.Partition, hash)
	if header.Moves != o.Moves || header.Lane != d.lane {
		switch {
		case d.endedCold(tx):
			return needsLoad
		case header.Moves < o.Moves:
			return needsHandoff
		}
		return dealtWith // the lane shows its sender that the partition has left
	}

	result := &receipt{Ticket: o.Ticket}
	if t != nil {
		result.Reply = t.Reply[:0]
	}
	early := d.execute(from, o, t, &header, hash, result)
	wrote := tx.WrittenBytes() > 0
	if wrote && tx.Err() == nil {
		d.commit(&header)
	}
	if d.endedCold(tx) {
		return needsLoad
	} else if early {
		return needsWord
	}

	// The lane has the last word on a logged order, so any result will do. A read
	// has only the lease to show that no other region has written meanwhile.
	if !logged && !d.replicator.Leased(d.lane) {
		if t != nil {
			d.recallTicket(t)
		}
		return dealtWith
	}
	position, awaited := d.lanes.Logs[d.lane].Applied, lane.Position(tx.DependsOn())
	if t != nil && t.stream.sent > 1 {
		// It must not end before the read ahead of it, which may yet be run again.
		awaited = max(awaited, t.stream.tickets[t.stream.sent-2].position)
	}
	switch {
	case logged || wrote || awaited >= d.nextPosition():
		position = d.nextPosition()
		d.openEntry()
	case awaited > position:
		position = d.replicator.Head(d.lane)
	}
	if t != nil {
		d.settleLocally(t, result, position)
	} else {
		d.settleRemotely(from, logged, result, position)
	}
	if len(d.entry.Effects)+d.bytes+d.heldBytes >= entryBytes {
		d.closeEntry()
	}
	return dealtWith
}

// execute runs an order's request in the open transaction, unless it is too early to
// know the date, or the speed of a link, and it needs that.
func (d *sequencer) execute(from topology.Region, o *order, t *ticket, header *partition.Header, hash uint64, result *receipt) (early bool) {
	r, tx := o.Request, &d.scratch.tx
	if from != d.self.Region && r.Kind.Changes() && (d.env.Now() >= o.Expiry.Time || !d.replicator.Stamped(o.Expiry)) {
		d.logger.Debug("refusing a write that arrived after its deadline")
		result.Outcome, result.Reply = call.Refused, []byte("the write reached the partition's home too late")
		return false
	}
	// A deposed owner may be wrong in this, but then no answer of its own stands.
	if r.After[d.lane] >= d.nextPosition() {
		result.Reply = resp.AppendError(result.Reply, errTokenAhead)
		return false
	}
	if cause := d.admit(o); cause != "" {
		result.Outcome, result.Reply = call.Refused, []byte(cause)
		return false
	}
	if r.Kind == call.Move && tx.Err() != nil {
		return false
	} else if r.Kind == call.Move {
		if cause := d.move(r, *header); cause != "" {
			result.Outcome, result.Reply = call.Refused, []byte(cause)
		} else {
			result.Reply = resp.AppendSimple(result.Reply, "OK")
		}
		return false
	}
	start, now := tx.Savepoint(), d.env.Now()
	env := d.programEnv(r.Partition, d.env.Random(), now)
	env.Full = d.barredBy(r, now)
	reply, report := d.scratch.runner.Run(&r.Program, tx, env, result.Reply)
	if result.Reply = reply; report.Undated {
		d.logger.Debug("holding a call until the date is known")
		tx.Rollback(start)
	} else if from != d.self.Region && len(result.Reply) > forwardedReplyBytes {
		tx.Rollback(start)
		result.Reply = resp.AppendError(nil, "ERR the reply is over the 32 MiB limit for one from another region")
	} else if verdict := d.weigh(from, o, t, result); verdict != flow.InTime {
		tx.Rollback(start)
		return verdict == flow.NotYet
	} else if r.Kind == call.Write && !o.Incidental && tx.Err() == nil {
		d.follow(from, r.Partition, *header, hash)
	}
	return report.Undated
}

// commit adds the open transaction's writes to the next entry, which must then
// be applied after the handoff that brought the partition here.
func (d *sequencer) commit(header *partition.Header) {
	d.entry.Effects = d.pending.Commit(&d.scratch.tx, uint64(d.nextPosition()), d.entry.Effects)
	d.openEntry()
	if header.At > d.named[header.From] {
		d.named[header.From], d.after[header.From] = header.At, header.At
	}
}

func (d *sequencer) settleLocally(t *ticket, result *receipt, position lane.Position) {
	t.result, t.position = result, position
	if ch := t.channel; result.Outcome == call.Answered && position > d.lanes.Logs[d.lane].Applied {
		ch.settling = append(ch.settling, t)
		d.heldBytes += len(result.Reply)
	} else {
		t.position = 0
		d.conclude(t, result)
	}
}

func (d *sequencer) settleRemotely(from topology.Region, logged bool, result *receipt, position lane.Position) {
	if logged {
		d.entry.Receipts, d.bytes = append(d.entry.Receipts, *result), d.bytes+len(result.Reply)
		d.waiting = d.waiting.With(from)
	} else if len(result.Reply) >= lane.LargeBytes {
		d.noteShipment(from, result.Ticket)
	}
	d.turns++
	r := reply{from, answer{Lane: d.lane, Position: position, Turn: d.turns, receipt: *result}}
	if result.Outcome == call.Answered && position > d.lanes.Logs[d.lane].Applied {
		d.replies = append(d.replies, r)
	} else {
		d.Send(from, &r.answer)
	}
}

func (d *sequencer) openEntry() { d.open, d.urgency = true, max(d.urgency, Pressing) }

// closeEntry appends the gathered writes to the lane.
func (d *sequencer) closeEntry() {
	if !d.open {
		return
	}
	size := len(d.entry.Effects) + d.bytes + 24*len(d.entry.Receipts) + 16
	d.replicator.Append(d.lane, d.after, d.format.Append(make([]byte, 0, size), &d.entry), d.waiting)
	d.backlog.appended(size + d.heldBytes)
	d.heldBytes = 0
	effects := d.entry.Effects[:0]
	if cap(effects) > 4*entryBytes {
		effects = nil
	}
	d.open, d.entry, d.bytes, d.after, d.waiting = false, payload{Effects: effects}, 0, lane.Vector{}, 0
}

// applied acts on the lane having been applied up to a position.
func (d *sequencer) applied(position lane.Position) {
	d.pending.Release(uint64(position))
	d.backlog.applied()
	for len(d.replies) > 0 && d.replies[0].Position <= position {
		r := d.replies[0]
		d.replies[0], d.replies = reply{}, d.replies[1:]
		d.Send(r.to, &r.answer)
	}
}
