// Package split has what shards store while a range of slots moves from a parent to its child, and the rules for
// changing that. Package mover takes the steps.
//
// Each lane keeps a Record in its own partition. That is data, so snapshots, recoveries and new owners all find it.
package split

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// Since is the format that brought splits.
const Since wire.Version = 8

// Moving is the cause for refusing a call whose slot the shard does not serve.
const Moving = "the slot is moving to a new shard"

// MoverLane returns the lane that fills a new shard, and that deletes what a parent has given away. A parent has
// the same as its children, so a copy passes from one to the other within a region.
func MoverLane(cluster *topology.Cluster, shard topology.Shard) lane.ID {
	return lane.ID(int(shard) % cluster.Shards % len(cluster.Founded()))
}

// A Stage is how far a new shard has come. The numbers are stored.
type Stage uint8

// The stages. Before Filled, a shard may go back to Empty by way of Clearing.
const (
	// Empty has none of the range, beyond the slots that are whole.
	Empty Stage = iota
	// Clearing deletes whatever it has beyond those, as that cannot be continued.
	Clearing
	// Copying has a part of a snapshot of the next slots.
	Copying
	// Following has the range as of a cursor in the parent's lanes.
	Following
	// Filled has every write that the parent will ever take for it.
	Filled
	// Linked has ordered all its lanes after that.
	Linked
	// Open serves it.
	Open
	// Feeding also passes its changes to feeds, as those have all of the parent's.
	Feeding
	// Done says that the parent has deleted its copy.
	Done
)

func (s Stage) String() string {
	return [...]string{"waiting", "starting again", "copying", "catching up", "switching", "about to serve", "serving", "cleaning up", "done"}[s]
}

// Progress is what the directory knows of an Arrival.
type Progress struct {
	Stage Stage
	// Percent of the snapshot has been copied.
	Percent uint8
}

// Code implements wire.Value.
func (p *Progress) Code(c *wire.Codec) {
	wire.Int(c, &p.Stage)
	wire.Int(c, &p.Percent)
	c.Require(p.Stage <= Done)
}

// An Arrival is a new shard's side of the move. Only its mover lane has one.
type Arrival struct {
	Progress
	// Serial counts the steps that have been taken, and Author is the random name of the mover that took the last.
	Serial, Author uint64
	// Cursor is the parent's, as of which the copy is.
	Cursor event.Cursor
	// Whole counts the range's first slots that have all their data as of that.
	Whole topology.Slot
	// CopiedAt and FilledAt are the entries with which it came to Following and to Filled.
	CopiedAt, FilledAt lane.Position
	// BackedUp says that a backup has the copy, and follows it.
	BackedUp bool
	// Opened is the date on which it came to Open.
	Opened time.Duration
	// Rollback is the date of the last that the range had before the copy began. Older sessions are refused here too.
	Rollback lane.Date
}

// Code implements wire.Value.
func (a *Arrival) Code(c *wire.Codec) {
	a.Progress.Code(c)
	wire.Int(c, &a.Serial)
	wire.Int(c, &a.Author)
	a.Cursor.Code(c)
	wire.Int(c, &a.Whole)
	wire.Int(c, &a.CopiedAt)
	wire.Int(c, &a.FilledAt)
	c.Bool(&a.BackedUp)
	wire.Int(c, &a.Opened)
	wire.Int(c, &a.Rollback)
}

// A Phase is how far a parent has come with one child. It only rises. The numbers are stored.
type Phase uint8

// The phases. Every lane stores Closed, and only the mover lane the others.
const (
	// Begun says that the child has a history, and must never be started empty again.
	Begun Phase = iota + 1
	// Closed ends the lane's writes to the range.
	Closed
	// Released follows every lane's Closed, and lets the range be deleted.
	Released
	// Gone says that nothing is left to do.
	Gone
)

// A Departure is a parent's side of the move.
type Departure struct {
	Child topology.Shard
	Phase Phase
	// ClosedAt and Date are those of the entry that closed the range.
	ClosedAt lane.Position
	Date     time.Duration
	// Opened is the child's, from Released on. A backup thus learns of it before any of the deletions.
	Opened time.Duration
	// Rollback is the parent's last after which the child is known to have given up any older copy.
	Rollback lane.Date
}

// Code implements wire.Value.
func (d *Departure) Code(c *wire.Codec) {
	wire.Int(c, &d.Child)
	wire.Int(c, &d.Phase)
	wire.Int(c, &d.ClosedAt)
	wire.Int(c, &d.Date)
	wire.Int(c, &d.Opened)
	wire.Int(c, &d.Rollback)
	c.Require(d.Child < topology.Slots && d.Phase <= Gone)
}

// A Record is one lane's.
type Record struct {
	Arrival    Arrival
	Departures []Departure
}

// Since returns the format that event.Encode writes it in.
func (*Record) Since() wire.Version { return Since }

// Code implements wire.Value.
func (r *Record) Code(c *wire.Codec) {
	r.Arrival.Code(c)
	wire.Slice(c, &r.Departures, topology.Slots, (*Departure).Code)
}

// To returns the departure to a child, which has no Phase if the lane has stored none.
func (r *Record) To(child topology.Shard) Departure {
	if i := slices.IndexFunc(r.Departures, func(d Departure) bool { return d.Child == child }); i >= 0 {
		return r.Departures[i]
	}
	return Departure{Child: child}
}

// Records are a shard's, by lane.
type Records [topology.MaxRegions]Record

// Read returns a shard's records, given a way to look a key up in Members.
func Read(cluster *topology.Cluster, shard topology.Shard, get func(topology.Slot, []byte) ([]byte, error)) (all Records, err error) {
	for id := 0; id < len(cluster.Regions) && err == nil; id++ {
		var stored []byte
		if stored, err = get(cluster.SlotsOf(shard).First, layout.SplitKey(event.LanePartition(cluster, lane.ID(id)))); err == nil && stored != nil {
			err = event.Decode(stored, &all[id])
		}
	}
	return all, err
}

// End returns the slot before which a copy of a shard may serve calls: none before it is open, and none that any lane has closed.
func (all *Records) End(cluster *topology.Cluster, shard topology.Shard) topology.Slot {
	slots := cluster.SlotsOf(shard)
	if cluster.SplitOf(shard) > 0 && all[MoverLane(cluster, shard)].Arrival.Stage < Open {
		return slots.First
	}
	for id := range all {
		slots.End = min(slots.End, all[id].End(cluster))
	}
	return slots.End
}

// End returns the first slot that the lane has closed, or else topology.Slots.
func (r *Record) End(cluster *topology.Cluster) topology.Slot {
	end := topology.Slot(topology.Slots)
	for _, d := range r.Departures {
		if d.Phase >= Closed {
			end = min(end, cluster.SlotsOf(d.Child).First)
		}
	}
	return end
}

// MoverDecides reports whether two copies of a shard can differ in a user's partition only by what the mover lane has written, and
// not by the lane in its header. The records and the header are of one copy, and the other would come to the same answer
// wherever that matters.
func (all *Records) MoverDecides(cluster *topology.Cluster, shard topology.Shard, slot topology.Slot, h partition.Header, other lane.Vector) bool {
	id := MoverLane(cluster, shard)
	if a := &all[id].Arrival; cluster.SplitOf(shard) > 0 && (a.Stage < Filled || other[id] < a.FilledAt) {
		return true
	}
	return other[h.From] >= h.At && slices.ContainsFunc(all[h.Lane].Departures, func(d Departure) bool {
		return d.Phase >= Closed && other[h.Lane] >= d.ClosedAt && cluster.SlotsOf(d.Child).Has(slot)
	})
}

// Rehome returns a partition's header for a child. It leaves out where the last handoff was, as that is a position in the parent's lanes.
func Rehome(stored []byte) []byte {
	h, err := partition.DecodeHeader(stored)
	if h.At = 0; err != nil {
		return stored
	}
	return h.Encode()
}
