package sequencer

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/redis/command"
)

const (
	// entryBytes is the size at which writes stop sharing an entry.
	entryBytes = 256 << 10
	// backlogBytes bounds a lane's entries that are ordered and not yet applied. Calls that add
	// bulkyBytes or more wait for room under it. The others have as much again to themselves.
	backlogBytes = 16 << 20
	bulkyBytes   = 4 << 10

	backlogFull = "overloaded: writes are arriving faster than the regions can store them"
)

// A Payload is the content of a lane's entry. Regions pass it on as it was written.
type Payload struct {
	Effects []byte
	// Receipts make a write's result as durable as the write, and let the region
	// that sent it confirm it without waiting for the home to hear back.
	Receipts []call.Receipt
	// Handoffs are the partitions that leave the lane with this entry.
	Handoffs []Handoff
}

// A Handoff moves a partition to another lane.
type Handoff struct {
	Partition []byte
	To        lane.ID
	Why       mobility.Reason
}

// Code implements wire.Value.
func (p *Payload) Code(c *wire.Codec) {
	c.Stamp()
	if c.Bytes(&p.Effects); c.Decoding() && !c.Since(3) {
		p.Effects = command.UpgradeEffects(p.Effects)
	}
	wire.Slice(c, &p.Receipts, math.MaxInt, (*call.Receipt).Code)
	wire.Slice(c, &p.Handoffs, math.MaxInt, func(h *Handoff, c *wire.Codec) {
		c.Bytes(&h.Partition)
		wire.Int(c, &h.To)
		wire.Int(c, &h.Why)
	})
}

// An entry is the lane's next, which writes are gathering in.
type entry struct {
	Payload
	open         bool // it has something that someone waits for
	receiptBytes int
	heldBytes    int // of the replies that wait for it in this cell
	bulkyBytes   int // of all that it adds to the backlog
	after        lane.Vector
	waiting      topology.RegionSet
}

// nextPosition returns the position of the entry that writes are going into.
func (s *Sequencer) nextPosition() lane.Position { return s.Log.Head() + 1 }

func (s *Sequencer) openEntry() {
	if !s.entry.open {
		s.entry.open = true
		s.Log.Opened()
	}
}

// commit adds the open transaction's writes to the next entry, which must then
// be applied after the handoff that brought the partition here.
func (s *Sequencer) commit(header *partition.Header) {
	s.entry.Effects = s.pending.Commit(&s.tx, uint64(s.nextPosition()), s.entry.Effects)
	s.openEntry()
	if header.At > s.named[header.From] {
		s.named[header.From], s.entry.after[header.From] = header.At, header.At
	}
}

func (s *Sequencer) closeEntryIfFull() {
	if e := &s.entry; len(e.Effects)+e.receiptBytes+e.heldBytes >= entryBytes {
		s.CloseEntry()
	}
}

// CloseEntry appends the gathered writes to the lane.
func (s *Sequencer) CloseEntry() {
	e := &s.entry
	if !e.open {
		return
	}
	size := len(e.Effects) + e.receiptBytes + 24*len(e.Receipts) + 16
	s.Log.Append(e.after, &e.Payload, size, e.waiting)
	s.backlog.appended(share{size + e.heldBytes, e.bulkyBytes})
	effects := e.Effects[:0]
	if cap(effects) > 4*entryBytes {
		effects = nil
	}
	*e = entry{Payload: Payload{Effects: effects}}
}

// backlog counts a lane's entries that are ordered and not yet applied.
type backlog struct {
	share
	entries ring.Queue[share]
}

type share struct{ bytes, bulkyBytes int }

func (b *backlog) appended(e share) {
	b.entries.Push(e)
	b.bytes, b.bulkyBytes = b.bytes+e.bytes, b.bulkyBytes+e.bulkyBytes
}

func (b *backlog) applied() {
	if b.entries.Len() > 0 {
		e := b.entries.Pop()
		b.bytes, b.bulkyBytes = b.bytes-e.bytes, b.bulkyBytes-e.bulkyBytes
	}
}

func (b *backlog) hasRoom(bytes int) bool { return bytes < bulkyBytes || b.bytes <= backlogBytes }

// admit decides whether to run a call, and gives the cause if not. Its sender could not
// know how much it adds to the lane: a write's effects, or the reply to a logged read,
// which is kept until the lane reaches it.
func (s *Sequencer) admit(t *task) (cause string) {
	switch {
	case !t.Logged():
	case s.backlog.bytes-s.backlog.bulkyBytes > backlogBytes:
		return backlogFull
	case s.Log.Full():
		return "the log is full of writes that two regions have yet to receive"
	}
	return ""
}
