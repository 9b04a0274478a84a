package lane

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Ack tells a lane's owner how far the lane is final. As that is a fact about
// the lane, it holds whoever says it, and however late it arrives.
type Ack struct {
	Lane     ID
	Final    Point
	Promised Epoch
}

// Code implements wire.Value.
func (m *Ack) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	m.Final.Code(c)
	wire.Int(c, &m.Promised)
}

// Stamp is a reading of one replicator's clock. It means nothing to any other.
type Stamp struct {
	Replicator uint64
	Time       time.Duration
}

// Code implements wire.Value.
func (s *Stamp) Code(c *wire.Codec) {
	wire.Int(c, &s.Replicator)
	wire.Int(c, &s.Time)
}

// A Beacon goes from each cell to each other ten times a second. It is the
// failure detector, the request for leases and their grant, and the probe for
// freshness and its answer.
type Beacon struct {
	Sent Stamp
	// Echo is the Sent of the last beacon from the addressee, which arrived Held
	// ago. So the addressee knows a time, on its own clock, that this beacon is
	// no older than.
	Echo Stamp
	Held time.Duration
	// Delay is how long records are waiting to be applied in the sender's cell.
	Delay time.Duration
	// Able says that the cell could own a lane, and Steady that it has been
	// keeping up for a while.
	Able, Steady, Drained bool
	// Loading is its State's.
	Loading bool
	// InDoubt says that the cell has yet to recover or to join, so its history may be one that was given up.
	InDoubt bool
	// Recoveries are each region's last, for an addressee that has resumed: see endorsement.go.
	Recoveries []Generation
	// Settled is the membership that the cell has committed and acted on, if that is not the founding one: see regions.go.
	Settled membership.Membership
	// ClosedFrom is the Env's.
	ClosedFrom topology.Slot
	Lanes      []Progress
}

// Progress is how a cell stands in one lane.
type Progress struct {
	Promised    Epoch
	First       Position // the oldest entry that it can send
	Final, Last Point
	// Owning asks for a lease on the epoch of Last. Leased says that the cell has
	// one, so that no write beyond Last had been confirmed when it sent this.
	Owning, Leased bool
	// Granted is the epoch that got a lease in answer to the echoed beacon.
	Granted Epoch
}

// Code implements wire.Value.
func (m *Beacon) Code(c *wire.Codec) {
	m.Sent.Code(c)
	m.Echo.Code(c)
	wire.Int(c, &m.Held)
	wire.Int(c, &m.Delay)
	c.Bool(&m.Able)
	c.Bool(&m.Steady)
	c.Bool(&m.Drained)
	if c.Since(5) {
		c.Bool(&m.InDoubt)
		wire.Ints(c, &m.Recoveries, topology.MaxRegions)
	}
	c.Bool(&m.Loading)
	if c.Since(6) {
		m.Settled.Code(c)
	}
	if c.Since(8) {
		wire.Int(c, &m.ClosedFrom)
	}
	wire.Slice(c, &m.Lanes, topology.MaxRegions, func(s *Progress, c *wire.Codec) {
		wire.Int(c, &s.Promised)
		wire.Int(c, &s.First)
		s.Final.Code(c)
		s.Last.Code(c)
		c.Bool(&s.Owning)
		c.Bool(&s.Leased)
		wire.Int(c, &s.Granted)
	})
}

// Fetch asks for the entries after Prev. The answer is a Batch.
type Fetch struct {
	Lane  ID
	Nonce uint64
	Prev  Position
	// MaxBytes is the size at which the batch ends. With zero it is empty.
	MaxBytes int
	// Adopt, if set, asks for entries that are not final too, from a log that
	// reaches at least this far.
	Adopt Point
}

// Code implements wire.Value.
func (m *Fetch) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Nonce)
	wire.Int(c, &m.Prev)
	wire.Int(c, &m.MaxBytes)
	m.Adopt.Code(c)
}

// Prepare asks a cell to let the sender take a lane over. Without an Epoch it only
// asks whether the cell would; with one, the cell seals the lane.
type Prepare struct {
	Lane  ID
	Nonce uint64
	Epoch Epoch
	// Planned says that the owner is alive, and the sender is the better home.
	Planned bool
}

// Code implements wire.Value.
func (m *Prepare) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Nonce)
	wire.Int(c, &m.Epoch)
	c.Bool(&m.Planned)
}

// Promise agrees to the Prepare with the same Nonce and Epoch.
type Promise struct {
	Lane     ID
	Nonce    uint64
	Epoch    Epoch
	Promised Epoch
	Last     Point
}

// Code implements wire.Value.
func (m *Promise) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Nonce)
	wire.Int(c, &m.Epoch)
	wire.Int(c, &m.Promised)
	m.Last.Code(c)
}

// RecoveryRequest is a recovering cell's question. In the second round it has Seals by lane
// and Lineages by region, and Renewals, all of which the addressee commits before it answers.
type RecoveryRequest struct {
	Nonce    uint64
	Seals    []Epoch
	Lineages []Lineage
	Renewals Renewals
}

// Code implements wire.Value.
func (m *RecoveryRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	wire.Ints(c, &m.Seals, topology.MaxRegions)
	wire.Slice(c, &m.Lineages, topology.MaxRegions, (*Lineage).Code)
	m.Renewals.Code(c)
}

// Report answers the RecoveryRequest with the same Nonce.
type Report struct {
	Nonce      uint64
	Generation Generation
	InDoubt    bool
	// Absent are the members that the cell has formed without. If there are any, it has
	// committed nothing for the recovering cell.
	Absent []topology.NodeID
	// Damaged are the sender's Replicator.Damaged.
	Damaged []topology.NodeID
	// Keepers are the sender's Env.Keepers.
	Keepers []topology.NodeID
	// Plans are the sender's Env.Plans.
	Plans    []uint64
	Lineages []Lineage
	Lanes    []LogSummary
	// Members are those of a cell in doubt, and Renewals are of any cell: see amnesia.go.
	Members  []Member
	Renewals Renewals
	// Claims are those of its members that go beyond Lanes.
	Claims []LoadedEnds
}

// LogSummary is what a cell knows of one lane.
type LogSummary struct {
	Promised Epoch
	Last     Point
}

// Code implements wire.Value.
func (t *LogSummary) Code(c *wire.Codec) {
	wire.Int(c, &t.Promised)
	t.Last.Code(c)
}

// Code implements wire.Value.
func (m *Report) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	wire.Int(c, &m.Generation)
	c.Bool(&m.InDoubt)
	wire.Ints(c, &m.Absent, 2*topology.CellSize)
	wire.Ints(c, &m.Damaged, 2*topology.CellSize)
	wire.Ints(c, &m.Keepers, math.MaxInt32)
	wire.Ints(c, &m.Plans, topology.MaxRegions)
	wire.Slice(c, &m.Lineages, topology.MaxRegions, (*Lineage).Code)
	wire.Slice(c, &m.Lanes, topology.MaxRegions, (*LogSummary).Code)
	wire.Slice(c, &m.Members, 3*topology.CellSize, (*Member).Code)
	m.Renewals.Code(c)
	wire.Slice(c, &m.Claims, math.MaxInt16, (*LoadedEnds).Code)
}
