package sequencer

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// entryBytes is the size at which writes stop sharing an entry.
	entryBytes = 256 << 10
	// receiptBytes is about what a receipt takes beside its reply.
	receiptBytes = 24
	// framingBytes is the most that a payload takes for its lengths, date and counts.
	framingBytes = 32
)

// A Payload is the content of a lane's entry. Regions pass it on as it was written.
type Payload struct {
	Effects []byte
	// Receipts make a write's result as durable as the write, and let the region
	// that sent it confirm it without waiting for the home to hear back.
	Receipts []call.Receipt
	// Handoffs are the partitions that leave the lane with this entry.
	Handoffs []Handoff
	// Stays are those that it writes for, if they came by a handoff.
	Stays []Stay
	// Date is the owner's as it ordered the entry, or zero if it knew none.
	Date time.Duration
	// Keys is how the effects change the number of users' keys, if they are Counted, as they are since format 6.
	Keys    keycount.Count
	Counted bool
	// Events are for feeds and sends: see package event.
	Events []byte

	buffer   []byte // see codeEffects
	unshrunk int    // see mayShrink
}

// A Handoff moves a partition to another lane.
type Handoff struct {
	Partition []byte
	To        lane.ID
	Why       mobility.Reason
	// Quiet has the position in each lane since which the partition has lost no key, or zero.
	Quiet lane.Vector
}

// Code implements wire.Value.
func (p *Payload) Code(c *wire.Codec) {
	c.Stamp()
	if p.codeEffects(c); c.Decoding() && !c.Since(3) {
		p.Effects = layout.UpgradeEffects(p.Effects)
	}
	wire.Refill(c, &p.Receipts, math.MaxInt, (*call.Receipt).Code)
	wire.Refill(c, &p.Handoffs, math.MaxInt, func(h *Handoff, c *wire.Codec) {
		c.Bytes(&h.Partition)
		wire.Int(c, &h.To)
		wire.Int(c, &h.Why)
		if c.Since(5) {
			h.Quiet.Code(c)
		}
	})
	if c.Since(5) {
		wire.Refill(c, &p.Stays, math.MaxInt, (*Stay).Code)
	}
	if c.Since(6) {
		wire.Int(c, &p.Date)
		codeChange(c, &p.Keys.Keys)
		codeChange(c, &p.Keys.Expiring)
		c.Bytes(&p.Events)
		p.Counted = true
	}
}

// Reset empties the payload for another, and keeps the room in its lists.
func (p *Payload) Reset() {
	clear(p.Receipts)
	clear(p.Handoffs)
	clear(p.Stays)
	*p = Payload{Receipts: p.Receipts[:0], Handoffs: p.Handoffs[:0], Stays: p.Stays[:0], buffer: p.buffer, unshrunk: p.unshrunk}
}

// codeChange takes a byte for a small number of either sign.
func codeChange(c *wire.Codec, n *int64) {
	zigzag := uint64(*n<<1 ^ *n>>63)
	wire.Int(c, &zigzag)
	*n = int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Apply carries out the effects.
func (p *Payload) Apply(data *store.Bank) error {
	if p.Counted {
		return data.ApplyCounted(p.Effects, p.Keys)
	}
	return data.Apply(p.Effects)
}

// An entry is the lane's next, which writes are gathering in.
type entry struct {
	Payload
	open         bool // it has something that someone waits for
	watched      bool // a WATCH or the feeds' progress has been dated with it, so it takes no more
	writtenBytes int  // which is more than the effects take, if those have patches
	receiptBytes int
	heldBytes    int    // of the replies that wait for it in this cell
	share        share  // of the window
	names        []byte // of the Stays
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
func (s *Sequencer) commit(name []byte, hash uint64, header *partition.Header) {
	delete(s.drafts, hash)
	s.entry.writtenBytes += s.tx.WrittenBytes()
	s.entry.Effects = s.pending.Commit(&s.tx, uint64(s.nextPosition()), s.entry.Effects)
	s.openEntry()
	s.ages.unapplied.Push(change{hash, s.nextPosition()})
	s.entry.noteStay(name, header)
	s.name(header.From, header.At)
}

// name has the next entry applied only after one of another lane.
func (s *Sequencer) name(id lane.ID, position lane.Position) {
	if position > s.named[id] {
		s.named[id], s.entry.after[id] = position, position
	}
}

func (s *Sequencer) closeEntryIfFull() {
	if e := &s.entry; e.watched || max(len(e.Effects), e.writtenBytes)+len(e.Events)+e.receiptBytes+e.heldBytes >= entryBytes {
		s.CloseEntry()
	}
}

// CloseEntry appends the gathered writes to the lane.
func (s *Sequencer) CloseEntry() {
	e := &s.entry
	if !e.open {
		return
	}
	size := len(e.Effects) + len(e.Events) + e.receiptBytes + receiptBytes*len(e.Receipts) + framingBytes
	s.Log.Append(e.after, &e.Payload, size, e.waiting)
	s.room.appended(e.share, s.Env.Now())
	effects, events := e.Effects[:0], e.Events[:0]
	if cap(effects)+cap(events) > 4*entryBytes {
		effects, events = nil, nil
	}
	e.Reset()
	*e = entry{Payload: e.Payload, names: e.names[:0]}
	e.Effects, e.Events = effects, events
}
