package stream

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
)

// A Date is a time since the Unix epoch, by the cluster's agreed clock. Zero is unknown.
type Date time.Duration

// DateOf converts a time. One that a Date cannot hold gives the nearest that it can.
func DateOf(t time.Time) Date { return Date(max(t.Sub(time.Unix(0, 0)), 0)) }

// Time converts the date.
func (d Date) Time() time.Time { return time.Unix(0, int64(d)).UTC() }

// A Cursor names the last entry that a reader has of each lane. Every replica applies the
// same entries, so it means the same to all of them, in any region.
type Cursor [topology.MaxRegions]lane.Point

// Positions returns the cursor without its epochs and terms.
func (c *Cursor) Positions() (v lane.Vector) {
	for id := range c {
		v[id] = c[id].Position
	}
	return v
}

// Covers reports whether the cursor is as far as some positions in every lane.
func (c *Cursor) Covers(positions lane.Vector) bool {
	own := c.Positions()
	return own.Covers(&positions)
}

// Count returns the number of entries up to the cursor.
func (c *Cursor) Count() (entries uint64) {
	for id := range c {
		entries += uint64(c[id].Position)
	}
	return entries
}

// Code implements wire.Value.
func (c *Cursor) Code(codec *wire.Codec) {
	for id := range c {
		c[id].Code(codec)
	}
}

// An Entry is a lane's final entry, as a reader gets it.
type Entry struct {
	Lane lane.ID
	lane.Point
	// After has the positions of the handoffs in other lanes that it follows.
	After lane.Vector
	// Date is when its owner ordered it: after its writes began, and before any was confirmed.
	Date Date
	// Effects are for store.Bank.Apply. Each transaction in them is of one partition.
	Effects []byte
	// Events are for the replica's own relay, and are not encoded.
	Events []byte
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Codec) {
	wire.Int(c, &e.Lane)
	c.Require(e.Lane < topology.MaxRegions)
	e.Point.Code(c)
	e.After.Code(c)
	wire.Int(c, &e.Date)
	c.Bytes(&e.Effects)
}

// An Op is what a request asks for.
type Op uint8

// The requests, with the fields that each takes, and those of the response that it sets.
const (
	// Describe sets Holds. Like any other, it fails unless the replica could serve a reader.
	Describe Op = iota
	// Open takes a snapshot, and sets Snapshot, Cursor and Date.
	Open
	// Chunk takes Snapshot, Place and MaxBytes, and sets Effects, Place and Share.
	Chunk
	// Close takes Snapshot, and lets go of that.
	Close
	// Read takes Cursor and MaxBytes, and sets Entries, Cursor, More and Date.
	Read
	// Keep takes Hold, and tells every replica of the shard.
	Keep
)

// A Request is a reader's, to one replica.
type Request struct {
	Op       Op
	Shard    topology.Shard
	Snapshot uint64
	// Place is where in a snapshot a chunk begins. It is empty at both ends.
	Place    []byte
	Cursor   Cursor
	MaxBytes int
	Hold     Hold
	// ForEvents says that the reader is the replica's own relay, which takes no effects, and so may read a new shard's copy. ForMover
	// says that it is the mover. Its snapshot needs only some Slots, and its read may have to end at a snapshot's cursor, Until. None is encoded.
	ForEvents, ForMover bool
	Slots               topology.SlotRange
	Until               *Cursor
}

// Code implements wire.Value.
func (r *Request) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &r.Op)
	c.Require(r.Op <= Keep)
	wire.Int(c, &r.Shard)
	wire.Int(c, &r.Snapshot)
	c.Bytes(&r.Place)
	r.Cursor.Code(c)
	wire.Int(c, &r.MaxBytes)
	r.Hold.Code(c)
}

// A Failure says why a replica did not do as it was asked.
type Failure uint8

// The failures. Another replica may do better after any of them.
const (
	// Unavailable lasts only for a while.
	Unavailable Failure = iota + 1
	// Gap means that the replica no longer has the entries after the cursor, or no longer the snapshot.
	Gap
	// Diverged means that the cursor is of a history that the cluster has given up.
	Diverged
)

// A Response answers a Request.
type Response struct {
	// Failure is zero, or else Cause explains it.
	Failure Failure
	Cause   string
	// Leads says that the replica leads its cell, so that another member has more time to spare.
	Leads bool

	Snapshot uint64
	Effects  []byte
	Place    []byte
	// Share estimates how much of the snapshot comes before Place, in millionths.
	Share int

	// Entries come in an order in which they can be applied. More says that the replica has others.
	Entries []Entry
	More    bool
	// Cursor is that after the snapshot, or after the entries.
	Cursor Cursor
	// Date is, for a snapshot, one that none of its entries is later than. For entries it
	// is zero, or says that every write that was confirmed before it is within Cursor.
	Date Date

	Holds []Held

	// Splits is how often the cluster's shards have been doubled. Moves has those of this shard's slots, as of Cursor or later.
	Splits int
	Moves  []Move
}

// A Move says when a range of slots was closed in its former shard, or else when it was opened in its new one.
type Move struct {
	To   topology.Shard
	Open bool
	Date Date
}

// Code implements wire.Value.
func (m *Move) Code(c *wire.Codec) {
	wire.Int(c, &m.To)
	c.Bool(&m.Open)
	wire.Int(c, &m.Date)
	c.Require(m.To < topology.Slots)
}

// Code implements wire.Value.
func (r *Response) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &r.Failure)
	c.String(&r.Cause)
	c.Bool(&r.Leads)
	wire.Int(c, &r.Snapshot)
	c.Bytes(&r.Effects)
	c.Bytes(&r.Place)
	wire.Int(c, &r.Share)
	wire.Slice(c, &r.Entries, math.MaxInt, (*Entry).Code)
	c.Bool(&r.More)
	r.Cursor.Code(c)
	wire.Int(c, &r.Date)
	wire.Slice(c, &r.Holds, maxHolds, (*Held).Code)
	if c.Since(split.Since) {
		wire.Int(c, &r.Splits)
		wire.Slice(c, &r.Moves, topology.Slots, (*Move).Code)
	}
}

// A Hold asks a replica to keep the entries that a reader has yet to store.
type Hold struct {
	Reader string
	After  lane.Vector
	// For is how long it lasts, up to MaxHoldTime. Zero ends it.
	For time.Duration
	// Complete is the date up to which the reader has stored every write, for operators to see.
	Complete Date
	// Copy lets the scheduled backup's replicas tell who should do the work.
	Copy CopyStage
}

// A CopyStage says how a backup stands with its next copy of the shard.
type CopyStage uint8

// StagesSince is the first format whose holds have one.
const StagesSince wire.Version = 8

// The stages. Before that a backup always seems to be Copying.
const (
	Copying CopyStage = iota
	Copied
	CopyDue // and it waits for its turn
)

// Code implements wire.Value.
func (h *Hold) Code(c *wire.Codec) {
	c.String(&h.Reader)
	c.Require(len(h.Reader) <= maxReaderBytes)
	h.After.Code(c)
	wire.Int(c, &h.For)
	if wire.Int(c, &h.Complete); c.Since(StagesSince) {
		wire.Int(c, &h.Copy)
	}
}

// Held is a hold that a replica has.
type Held struct {
	Hold
	// Via is the node that passed it on last, and Age how long ago.
	Via topology.NodeID
	Age time.Duration
}

// Code implements wire.Value.
func (h *Held) Code(c *wire.Codec) {
	h.Hold.Code(c)
	wire.Int(c, &h.Via)
	wire.Int(c, &h.Age)
}

// A Query asks a cell's leader for a Watermark.
type Query struct{}

// Code implements wire.Value.
func (*Query) Code(*wire.Codec) {}

// A Watermark says that every write that was confirmed before a date is within a cursor.
type Watermark struct {
	Date   Date
	Cursor Cursor
}

// Code implements wire.Value.
func (w *Watermark) Code(c *wire.Codec) {
	wire.Int(c, &w.Date)
	w.Cursor.Code(c)
}
