// Package receiver takes in copies of a shard, for a replica or a cell that the logs cannot
// bring up to date, or whose data is damaged.
//
// It has one rule: nothing is given up before its replacement is durable. Every copy fills the
// store's spare bank, and one checkpoint switches to it (stage.go). A replica that has no room
// for that waits (room.go). Every copy comes by a transfer (transfer.go), from one of two places:
//
//   - A rebuild brings one replica its leader's data (rebuild.go). Its files outlast it (inbox.go).
//     A leader that no member can follow takes another region's (remote.go).
//   - A load brings a whole cell another region's, through the cell's log (load.go, merge.go).
//
// Each runs one transfer of the whole shard. Neither the stage nor the switch depends on that, so
// a copy could be made of several, one for each range of slots.
//
// A Receiver is a state machine, which its replica's goroutine drives.
package receiver

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Env is what a receiver needs from its node.
type Env interface {
	snapshot.Env
	// SendBulk is for messages that must not delay the others.
	SendBulk(to topology.NodeID, message wire.Value)
	// Headroom says how short of room the disk is.
	Headroom() headroom.Level
	// Link returns the way from a region, which the node's cells share to catch up.
	Link(from topology.Region) *flow.Link
	// Bay returns the node's room for a staged copy.
	Bay() *flow.StagingSlot
	// Lookup describes a node of any region.
	Lookup(id topology.NodeID) (topology.Node, bool)
}

// Replica is what a receiver needs from the replica that it serves.
type Replica interface {
	Group() *group.Group
	Lanes() *lane.State
	// Unsound reports that its data is damaged or lost, and NeedsMending that only a copy will help.
	Unsound() bool
	NeedsMending() bool
	// Saturated reports that checkpoints cannot keep up.
	Saturated() bool
	// MaySave reports whether a checkpoint could begin, and Saved whether none is being written, or is due.
	MaySave() bool
	Saved() bool
	// SaveSoon makes one due.
	SaveSoon()
	// Decode returns the checkpoint that came with a copy. Encode makes one of some lanes.
	Decode(data []byte) *Checkpoint
	Encode(lanes *lane.State) []byte
	// ReadBack reads entries of the cell's log in the background.
	ReadBack(sources []lane.Source, maxBytes int, done func(lane.Archive))
	// Adopt takes on lanes that do not continue the present ones.
	Adopt(lanes *lane.State)
	// Install saves a copy's checkpoint, and then calls done.
	Install(cp *Checkpoint, done func())
	// SetAside keeps the data, which is about to be replaced, if its successor may lack confirmed writes.
	SetAside(successor *lane.State)
	// Must stops the node on an error, or only the replica on lane.ErrDiverged.
	Must(err error)
}

// Config describes a receiver as its replica starts.
type Config struct {
	Cluster *topology.Cluster
	Shard   topology.Shard
	Self    topology.Node
	// Store is the live bank.
	Store *store.Bank
	// ChunkBytes is the largest unit in which a copy travels.
	ChunkBytes int
	Env        Env
	Replica    Replica
	Logger     *slog.Logger
}

// A Receiver holds a replica's two banks, and replaces the live one with copies.
type Receiver struct {
	cluster    *topology.Cluster
	shard      topology.Shard
	self       topology.Node
	chunkBytes int
	env        Env
	replica    Replica
	logger     *slog.Logger

	live atomic.Pointer[store.Bank]
	stage

	rebuild  *rebuild
	retryAt  time.Duration // of a rebuild
	refused  bool          // the last, before it had sent anything
	rebuilds uint64
	inbox    inbox
	remote   remote
	noRoom   backoff
	// thawedAt is when the cell was last seen not to be frozen, or else when the replica started.
	thawedAt time.Duration
	// overflowed says that a rebuild has lacked room, and none has ended since.
	overflowed bool
	// shunTime doubles with each load that fails a damaged replica.
	shunTime time.Duration
}

// New returns a receiver. The caller then has it Resume.
func New(cfg Config) *Receiver {
	r := &Receiver{cluster: cfg.Cluster, shard: cfg.Shard, self: cfg.Self, chunkBytes: cfg.ChunkBytes, env: cfg.Env, replica: cfg.Replica, logger: cfg.Logger}
	r.live.Store(cfg.Store)
	return r
}

// Live returns the bank that has the applied data. Any goroutine may call it.
func (r *Receiver) Live() *store.Bank { return r.live.Load() }

// Tick acts on the passing of time.
func (r *Receiver) Tick(now time.Duration) {
	r.tickRebuild(now)
	r.tickInbox(now)
	r.vacateBay()
	if !r.replica.Lanes().Loading || r.thawedAt == 0 {
		r.thawedAt = now
	}
	if !r.replica.Unsound() {
		r.shunTime = 0
	}
}

// Progress describes a copy of the data that is being received.
type Progress struct {
	// From names a node or a region. It is empty while the copy waits for its turn.
	From string `json:"from,omitempty"`
	snapshot.Progress
}
