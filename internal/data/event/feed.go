package event

import (
	"math"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Limits on feeds.
const (
	MaxFeeds        = 16
	MaxPatterns     = 8
	MaxPatternBytes = 256
	MaxNameBytes    = 64
	MaxStreams      = 1024
)

// A FeedID is the version of the catalog that defined a feed. One that is dropped and created again has another.
type FeedID uint64

// A Feed is the changes of the keys that match some patterns.
type Feed struct {
	ID            FeedID
	Name          string
	Patterns      [][]byte
	Streams       int
	RetainSeconds int64
	Snapshot      bool
	// Retired says that it has been dropped, and that its streams may still exist.
	Retired bool
}

// Code implements wire.Value.
func (f *Feed) Code(c *wire.Codec) {
	wire.Int(c, &f.ID)
	c.String(&f.Name)
	wire.Slice(c, &f.Patterns, MaxPatterns, func(pattern *[]byte, c *wire.Codec) { c.Bytes(pattern) })
	wire.Int(c, &f.Streams)
	wire.Int(c, &f.RetainSeconds)
	c.Bool(&f.Snapshot)
	c.Bool(&f.Retired)
}

// KeyPrefix begins every Key.
const KeyPrefix = "feed:{"

// Key returns that of one of the feed's streams.
func (f *Feed) Key(stream int) []byte {
	return []byte(KeyPrefix + f.Name + ":" + strconv.Itoa(stream) + "}")
}

// A Catalog lists the feeds. The master is in one partition. Each lane of each shard has a copy, which it writes
// itself, so its owner knows exactly from which entry on to log changes.
type Catalog struct {
	Version uint64
	Feeds   []Feed
	// Since is, in a lane's copy, a position after which the lane has always had some feed.
	Since lanepos.Position
	Fence Fence
}

// A Fence keeps clients from a cluster while a whole restore fills it. It is in the catalog, so that no lane need ask another.
type Fence uint8

// The numbers are stored.
const (
	NeverRaised Fence = iota
	Raised
	Lifted
)

func (f Fence) String() string { return [...]string{"unused", "on", "off"}[min(f, Lifted)] }

// FencesSince is the format that brought fences.
const FencesSince wire.Version = 7

func (g *Catalog) needsFormat7() bool { return g.Fence != NeverRaised }

// Code implements wire.Value.
func (g *Catalog) Code(c *wire.Codec) {
	wire.Int(c, &g.Version)
	wire.Slice(c, &g.Feeds, MaxFeeds, (*Feed).Code)
	if wire.Int(c, &g.Since); c.Since(FencesSince) {
		wire.Int(c, &g.Fence)
	}
}

// Named returns nil if there is no such feed.
func (g *Catalog) Named(name string) *Feed {
	if i := slices.IndexFunc(g.Feeds, func(f Feed) bool { return f.Name == name }); i >= 0 {
		return &g.Feeds[i]
	}
	return nil
}

// Find is Named for an ID.
func (g *Catalog) Find(id FeedID) *Feed {
	for i := range g.Feeds {
		if g.Feeds[i].ID == id {
			return &g.Feeds[i]
		}
	}
	return nil
}

// MasterPartition has the master catalog, in slot 0. No client can reach a name with a tag inside.
const MasterPartition = "{feeds}"

// LanePartition names the partition that has a lane's catalog, in the first slot of each shard. It never moves.
func LanePartition(cluster *topology.Cluster, id lanepos.ID) []byte {
	return []byte(cluster.Regions[id] + partition.LaneSuffix)
}

// A Cursor names an entry in each of a shard's lanes.
type Cursor [topology.MaxRegions]lanepos.Point

// Code implements wire.Value.
func (u *Cursor) Code(c *wire.Codec) {
	for id := range u {
		u[id].Code(c)
	}
}

// Raise moves the cursor up to another, and reports whether that was ahead in any lane.
func (u *Cursor) Raise(other *Cursor) (raised bool) {
	for id := range u {
		if u[id].Before(other[id]) {
			u[id], raised = other[id], true
		}
	}
	return raised
}

// Progress says how much of a shard is in the feeds' streams.
type Progress struct {
	Cursor Cursor
	Scans  []Scan
	// Sends says that the shard has ever had one.
	Sends bool
	// Rollback is the date of the last order to give up data that the streams know of.
	Rollback lanepos.Date
	// While there are Stragglers, every other stream has got to Front.
	Front      Cursor
	Stragglers []Stream
	// Undone rises whenever an order may have cost some stream its last changes. Retold is the last value
	// since which every stream has been given the shard's erasures again.
	Undone, Retold lanepos.Date
	// Stamp is the last Rollback that the streams have stored too, which they do from format 7.
	Stamp lanepos.Date
}

// A Stream is one of a feed's.
type Stream struct {
	Feed   FeedID
	Number int
}

func (p *Progress) needsFormat7() bool {
	return len(p.Stragglers) > 0 || p.Undone > 0 || p.Retold > 0 || p.Stamp > 0
}

// A Scan is how far a feed's snapshot has come.
type Scan struct {
	Feed FeedID
	// Cursor is SCAN's, or ScanDone.
	Cursor uint64
}

// ScanDone is after every cursor.
const ScanDone = math.MaxUint64

// Code implements wire.Value.
func (p *Progress) Code(c *wire.Codec) {
	p.Cursor.Code(c)
	c.Bool(&p.Sends)
	wire.Int(c, &p.Rollback)
	wire.Slice(c, &p.Scans, math.MaxInt, func(s *Scan, c *wire.Codec) {
		wire.Int(c, &s.Feed)
		wire.Int(c, &s.Cursor)
	})
	if c.Since(PartsSince) {
		p.Front.Code(c)
		wire.Slice(c, &p.Stragglers, MaxFeeds*MaxStreams, func(s *Stream, c *wire.Codec) {
			wire.Int(c, &s.Feed)
			wire.Int(c, &s.Number)
		})
		wire.Int(c, &p.Undone)
		wire.Int(c, &p.Retold)
		wire.Int(c, &p.Stamp)
	}
}

// Scanned returns a feed's Scan.Cursor.
func (p *Progress) Scanned(id FeedID) uint64 {
	if i := slices.IndexFunc(p.Scans, func(s Scan) bool { return s.Feed == id }); i >= 0 {
		return p.Scans[i].Cursor
	}
	return 0
}

// Raise merges another progress into this one.
func (p *Progress) Raise(other *Progress) {
	p.Cursor.Raise(&other.Cursor)
	if front := p.Front; front.Raise(&other.Front) {
		p.Front, p.Stragglers = other.Front, other.Stragglers
	}
	if all := p.Cursor; !all.Raise(&p.Front) {
		p.Front, p.Stragglers = Cursor{}, nil
	}
	p.Sends, p.Rollback = p.Sends || other.Sends, max(p.Rollback, other.Rollback)
	p.Undone, p.Retold, p.Stamp = max(p.Undone, other.Undone), max(p.Retold, other.Retold), max(p.Stamp, other.Stamp)
	for _, scan := range other.Scans {
		if scan.Cursor > p.Scanned(scan.Feed) {
			p.Scans = append(slices.DeleteFunc(p.Scans, func(s Scan) bool { return s.Feed == scan.Feed }), scan)
		}
	}
}

// A Batch is all that a run of a shard's entries has for one stream. The stream keeps a cursor for
// each shard, and leaves out what that covers.
type Batch struct {
	Shard topology.Shard
	// After is the end of the batch before this one, if that may not have arrived.
	After, End Cursor
	// Gap says that some entries before End are lost.
	Gap     bool
	Entries []Entry
	// Erasures are the shard's recent ones, as a gap may have some.
	Erasures []Erasure
	// Rollback is the shard's Progress.Stamp, or the one that it is about to get.
	Rollback lanepos.Date
}

// ErasuresSince is the format that brought those.
const ErasuresSince wire.Version = 7

// An Erasure is a partition's last.
type Erasure struct {
	Name     []byte
	AtMillis int64
}

// An Entry is one of a lane's, with only the events for one stream. If it is beyond its batch's End, more of them follow.
type Entry struct {
	Lane lanepos.ID
	lanepos.Point
	Events []byte
	// Skipped counts the changes before those, which were in earlier batches.
	Skipped int
}

func (b *Batch) needsFormat7() bool {
	return len(b.Erasures) > 0 || b.Rollback != 0 || slices.ContainsFunc(b.Entries, func(e Entry) bool { return e.Skipped > 0 || b.End[e.Lane].Before(e.Point) })
}

// Code implements wire.Value.
func (b *Batch) Code(c *wire.Codec) {
	wire.Int(c, &b.Shard)
	b.After.Code(c)
	b.End.Code(c)
	c.Bool(&b.Gap)
	wire.Slice(c, &b.Entries, math.MaxInt, func(e *Entry, c *wire.Codec) {
		wire.Int(c, &e.Lane)
		c.Require(e.Lane < topology.MaxRegions)
		e.Code(c)
		if c.Bytes(&e.Events); c.Since(PartsSince) {
			wire.Int(c, &e.Skipped)
		}
	})
	if c.Since(ErasuresSince) {
		wire.Slice(c, &b.Erasures, math.MaxInt, func(e *Erasure, c *wire.Codec) {
			c.Bytes(&e.Name)
			wire.Int(c, &e.AtMillis)
		})
		wire.Int(c, &b.Rollback)
	}
}

// A Source is how much of a shard a stream has.
type Source struct {
	Cursor Cursor
	// Of one further entry in each lane, it may have the first few changes.
	Partial Cursor
	Changes [topology.MaxRegions]int
	// Rollback is the latest that any batch has had.
	Rollback lanepos.Date
}

// Code implements wire.Value.
func (s *Source) Code(c *wire.Codec) {
	if s.Cursor.Code(c); c.Since(PartsSince) {
		s.Partial.Code(c)
		for id := range s.Changes {
			wire.Int(c, &s.Changes[id])
		}
		wire.Int(c, &s.Rollback)
	}
}

func (s *Source) needsFormat7() bool { return s.Partial != (Cursor{}) || s.Rollback != 0 }

// A Dropped is what a stream's partition keeps once its feed is gone.
type Dropped struct {
	// Feed is the last to have been dropped. It is zero if a restore has left the stream out.
	Feed FeedID
}

// Code implements wire.Value. The note has the shape of a catalog. Format 7 adds a list of lost groups and an ID,
// which are ignored, and a flag. That has a node of v0.8.0, too, take every group for a lost one.
func (d *Dropped) Code(c *wire.Codec) {
	g := Catalog{Version: uint64(d.Feed)}
	if g.Code(c); c.Since(7) {
		groups, millis, sequence, allLost := []uint64(nil), uint64(0), uint64(0), true
		wire.Ints(c, &groups, math.MaxInt)
		wire.Int(c, &millis)
		wire.Int(c, &sequence)
		c.Bool(&allLost)
	}
	d.Feed = FeedID(g.Version)
}

func (*Dropped) needsFormat7() bool { return true }
