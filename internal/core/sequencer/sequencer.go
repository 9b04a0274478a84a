// Package sequencer is a home's side of a call: it runs the calls for one tenure of an
// owned lane, and puts their effects in order.
//
// Each call runs against the applied state plus the lane's unapplied entries, and its
// effects join the lane's next entry. None waits for an earlier one to be confirmed, so
// one user's writes cross the slow link together.
package sequencer

import (
	"log/slog"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Log is the owned lane.
type Log interface {
	// Head is the last entry appended, and Applied the last applied.
	Head() lane.Position
	Applied() lane.Position
	// AllApplied is the last that the cell has applied in every lane.
	AllApplied() lane.Vector
	// Lost reports whether other entries have taken the place of any that a session has seen.
	Lost(*lane.Cursor) bool
	// Opened says that someone waits for CloseEntry.
	Opened()
	// Append adds an entry, and keeps nothing of it. The regions in waiting get it at once.
	Append(after lane.Vector, p *Payload, sizeHint int, waiting topology.RegionSet)
	// Full reports that there is no room for more entries.
	Full() bool
	// Leased reports whether no other region can have taken the lane over.
	Leased() bool
	// NextReadIndex returns the proof of leadership that a strong read arriving now needs.
	// Proven reports whether that has come, or else asks for it and then calls Proved.
	NextReadIndex() ReadIndex
	Proven(ReadIndex) bool
}

// A ReadIndex numbers the rounds in which a quorum confirms its leader.
type ReadIndex uint64

// Regions are the other regions, and the links to them.
type Regions interface {
	// Stamped reports whether a time is on this leader's clock.
	Stamped(lane.Stamp) bool
	// PartnerTrip is the round trip to the region that confirms the lane's entries, and Lag how
	// far storing them is behind, here or in several other regions.
	PartnerTrip() time.Duration
	Lag() time.Duration
	// Reach judges a handoff, to a region, of the partition with a header.
	Reach(topology.Region, partition.Header) lane.Reach
	// Clear judges whether the links can carry a call's cargo by its deadline. If so, and
	// it is leaving, they count on it.
	Clear(from topology.Region, cargo Cargo, deadline time.Duration, leaving bool) (verdict flow.Verdict, cause string)
	// Respond sends a message, which it does not keep.
	Respond(to topology.Region, m *call.ForwardResponse)
}

// Local is the cell's own forwarder. See forward.Forwarder.
type Local interface {
	Pending(lane.ID, call.ID) *call.Request
	Ran(*call.ForwardResponse)
	Declined(lane.ID, call.ID)
}

// Env is the node.
type Env interface {
	// Now may be called from the background.
	Now() time.Duration
	// TurnEnd is when to leave work for a later call of Advance.
	TurnEnd() time.Duration
	// ProgramEnv returns the world for a call that runs now.
	ProgramEnv(r *call.Request, now time.Duration) engine.Env
	// Fetch loads a transaction's misses and then calls done, unless it returns a cause
	// for refusing a call that is not of a bulk load.
	Fetch(reads *store.ReadSet, bulk bool, done func()) (cause string)
	// Expensive does a partition's work in the background when its turn comes, unless that is
	// after the deadline. Then it calls done.
	Expensive(hash uint64, deadline time.Duration, work func(), done func(ran bool))
	// Feeds returns the lane's, as of its last applied entry, once they are known.
	Feeds() (_ *event.Catalog, known bool)
	// NewestFeed returns the last in the latest catalog of any of the shard's lanes, or zero.
	NewestFeed() event.FeedID
	// FeedsLag reports whether the log has no room for more changes until the feeds have caught up a little.
	FeedsLag(bulk bool) bool
	// RefusesSends returns a cause if a client's call may not make the sends among its events.
	RefusesSends(events []byte) (cause string)
	// Fail stops the node, and does not return.
	Fail(err error)
}

// Config describes a tenure.
type Config struct {
	Cluster *topology.Cluster
	Region  topology.Region
	Shard   topology.Shard
	Lane    lane.ID
	Tenure  lane.Position
	Store   *store.Bank
	Splits  *split.State
	Policy  *mobility.Policy
	Budget  *budget.Budget
	// Moves counts the handoffs of partitions that already had a home.
	Moves *uint64

	Log     Log
	Regions Regions
	Local   Local
	Env     Env
	Logger  *slog.Logger
}

// A Sequencer takes one tenure's calls. It is a state machine.
type Sequencer struct {
	Config
	pending *store.Pending
	ahead   store.Lookahead
	tx      store.Tx
	runner  command.Runner
	result  call.ForwardResponse // of the call that is running

	entry    entry
	named    lane.Vector // the handoffs that entries have named
	room     room
	pacer    pacer
	dropped  dropped
	removals removals
	keeper   keeper
	ages     ages
	feeds    feeds
	step     split.Result  // of the call that is running, if that is one of a split
	closed   topology.Slot // the first slot that the tenure has closed, or topology.Slots
	slots    topology.SlotRange

	// These are for Footprint: the unapplied entries that raise floors, and the last to change the catalog or the slots.
	raisedFloors  ring.Queue[change]
	laneChangedAt lane.Position

	next      map[uint64]uint64 // the sequence number that each channel sends next
	parked    parking
	drafts    map[uint64]*draft    // the current one of each partition, by its hash
	responses ring.Queue[response] // for other regions, in order of position
	turns     uint64               // see ForwardResponse.Turn
	shipments []shipment
}

type response struct {
	to topology.Region
	call.ForwardResponse
}

// New starts a sequencer. Until its tenure's opening entry has been applied, it may be given only this cell's
// writes, and only those that lie outside its predecessor's Footprint.
func New(cfg Config) *Sequencer {
	return &Sequencer{
		Config: cfg, pending: cfg.Store.NewPending(), ages: ages{since: cfg.Env.Now()}, room: newRoom(),
		closed: topology.Slots, slots: cfg.Cluster.SlotsOf(cfg.Shard),
		next: make(map[uint64]uint64), drafts: make(map[uint64]*draft), parked: parking{queues: make(map[uint64]*queue)},
	}
}

// Run takes a call from this cell, and keeps nothing of it. It reports whether Local has
// had the result. If not, the call is parked, or the lane will show that its partition has left.
// The header, unless nil, is the partition's in the applied data.
func (s *Sequencer) Run(m *call.ForwardRequest, hash uint64, header *partition.Header, now time.Duration) (ran bool) {
	return s.take(&task{ForwardRequest: *m, from: s.Region, hash: hash, deadline: m.Expiry.Time}, header, now)
}

// Receive takes a call from another region, unless it is early: one before it in its channel has yet to come.
func (s *Sequencer) Receive(from topology.Region, m *call.ForwardRequest) (early bool) {
	return s.inSequence(from, m, func(t *task, now time.Duration) { s.take(t, nil, now) })
}

// Decline is Receive for a call that must not run, as later ones of its connection may have. Its sender learns that it never will.
func (s *Sequencer) Decline(from topology.Region, m *call.ForwardRequest) (early bool) {
	return s.inSequence(from, m, func(t *task, now time.Duration) { s.reject(t, call.Superseded, now) })
}

func (s *Sequencer) inSequence(from topology.Region, m *call.ForwardRequest, act func(*task, time.Duration)) (early bool) {
	if m.Logged() {
		if !s.Regions.Stamped(m.Expiry) {
			return false // it will be sent again, once the sender has heard from this leader
		}
		if next := max(s.next[m.ID.Channel], m.Floor, 1); m.Sequence != next {
			return m.Sequence > next // or else it is a repeat
		}
		s.next[m.ID.Channel] = m.Sequence + 1
	}
	now := s.Env.Now()
	deadline := now + call.Timeout
	if s.Regions.Stamped(m.Expiry) {
		deadline = min(deadline, m.Expiry.Time)
	}
	if s.slots.Has(m.Request.Slot) {
		act(&task{ForwardRequest: *m, from: from, hash: partition.Hash(m.Request.Partition), deadline: deadline}, now)
	}
	return false
}

// Applied acts on the lane's next entry having been applied.
func (s *Sequencer) Applied(position lane.Position) {
	s.pending.Release(uint64(position))
	now := s.Env.Now()
	if position <= s.Tenure {
		s.ages.since = now
		return
	}
	for s.raisedFloors.Len() > 0 && s.raisedFloors.Front().position <= position {
		s.raisedFloors.Pop()
	}
	s.room.applied(now)
	s.ages.applied(position, now)
	for r := s.responses.Front(); r != nil && r.Position <= position; r = s.responses.Front() {
		s.Regions.Respond(r.to, &r.ForwardResponse)
		s.responses.Pop()
	}
}
