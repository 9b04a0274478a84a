package watches

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// maxNodes is far more than a region has.
const maxNodes = 1 << 16

// An Entry is a WATCH, or a claim to one.
type Entry struct {
	ID  uint64
	Key Key
	// First is as in a Watch. It is zero for a transaction that has none.
	First uint64
	// Age is the time since a WATCH was heard from or lost, or since a claim's connection was opened.
	Age time.Duration
	// Lost says that the connection of a WATCH has ended.
	Lost bool
	// Slot is unknown if it was told of in format 7.
	Slot    topology.Slot
	HasSlot bool
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	wire.Fixed(c, &e.Key)
	wire.Fixed(c, &e.First)
	wire.Int(c, &e.Age)
	if c.Bool(&e.Lost); c.Since(8) {
		wire.Int(c, &e.Slot)
		c.Bool(&e.HasSlot)
	}
}

// A List has the WATCHes of a process that one node is to know of. It replaces those with a lower Serial.
type List struct {
	Run, Serial uint64
	Entries     []Entry
}

// Code implements wire.Value.
func (m *List) Code(c *wire.Codec) {
	wire.Fixed(c, &m.Run)
	wire.Int(c, &m.Serial)
	wire.Slice(c, &m.Entries, MaxOpen, (*Entry).Code)
}

// A Question brings its sender's list to another node of the region.
type Question struct {
	List
	// Survey asks for the Suspects.
	Survey bool
	Claims []Claim
	// Last says that the sender is stopping, and will answer no more.
	Last bool
	// Gateway says that the sender is one, and so is never asked.
	Gateway bool
	// Heir asks for the Legacy. The sender's own comes with its Last.
	Heir   bool
	Legacy Legacy
	// Unheard are the nodes that the sender has no answer from. The others answer for them, from their lists.
	Unheard []topology.NodeID
	// Base, unless zero, says that the list has only what has changed since the one with that serial, beside what has Ended.
	Base  uint64
	Ended []uint64
	// Slots has one of each cell that it is about, and Surveyed limits the Survey.
	Slots    []topology.Slot
	Surveyed []topology.SlotRange
}

// Code implements wire.Value.
func (m *Question) Code(c *wire.Codec) {
	m.List.Code(c)
	c.Bool(&m.Survey)
	c.Bool(&m.Last)
	c.Bool(&m.Gateway)
	wire.Slice(c, &m.Claims, MaxOpen, func(claim *Claim, c *wire.Codec) {
		claim.Code(c)
		c.Bool(&claim.Opening)
	})
	c.Bool(&m.Heir)
	m.Legacy.Code(c)
	if c.Since(8) {
		wire.Ints(c, &m.Unheard, maxNodes)
		wire.Int(c, &m.Base)
		wire.Ints(c, &m.Ended, MaxOpen)
		wire.Ints(c, &m.Slots, topology.Slots)
		wire.Slice(c, &m.Surveyed, topology.Slots, func(slots *topology.SlotRange, c *wire.Codec) {
			wire.Int(c, &slots.First)
			wire.Int(c, &slots.End)
		})
	}
}

// An Answer is for the Question with some run and serial.
type Answer struct {
	AskersRun, Serial uint64
	Run               uint64
	Suspects          []Bucket
	// Met has the ids of the claims that met a WATCH, and Doubted of those that met one in doubt.
	Met, Doubted []uint64
	// Restarted is as in a Report, for this node alone.
	Restarted time.Duration
	Legacy    Legacy
	// Behind says that the node lacks the question's Base, and so has done nothing.
	Behind bool
	// Unvouched are those of the question's Slots whose WATCHes it may not have been told of.
	Unvouched []topology.Slot
	Referrals []Referral
}

// A Referral names a run of some node that a claim must be made at too.
type Referral struct {
	Claim uint64
	Node  topology.NodeID
	Run   uint64
}

// Code implements wire.Value.
func (m *Answer) Code(c *wire.Codec) {
	wire.Fixed(c, &m.AskersRun)
	wire.Int(c, &m.Serial)
	wire.Fixed(c, &m.Run)
	wire.Ints(c, &m.Suspects, buckets)
	wire.Ints(c, &m.Met, MaxOpen)
	wire.Ints(c, &m.Doubted, MaxOpen)
	wire.Int(c, &m.Restarted)
	if m.Legacy.Code(c); c.Since(8) {
		c.Bool(&m.Behind)
		wire.Ints(c, &m.Unvouched, topology.Slots)
		wire.Slice(c, &m.Referrals, math.MaxInt32, func(r *Referral, c *wire.Codec) {
			wire.Int(c, &r.Claim)
			wire.Int(c, &r.Node)
			wire.Fixed(c, &r.Run)
		})
	}
}

func (r Referral) compare(s Referral) int {
	return cmp.Or(cmp.Compare(r.Claim, s.Claim), cmp.Compare(r.Node, s.Node))
}

// sort lets its lists be searched by a claim's id.
func (m *Answer) sort() {
	slices.Sort(m.Met)
	slices.Sort(m.Doubted)
	slices.SortFunc(m.Referrals, Referral.compare)
}
