// Package founding tells a cluster's data from that of any other founding, and a new
// cluster from one whose folders are missing.
//
// Empty folders look the same in both, so only an operator's order founds a cluster
// (order.go). It draws an ID, which every folder then keeps. A process that has none does
// nothing but ask its peers for theirs (survey.go), and processes with different ones
// exchange nothing else.
//
// A Member is a state machine without goroutines.
package founding

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
)

// ID names one founding of a cluster. Zero is none.
type ID uint64

// Inherited is the ID of every cluster that a release before format 4 founded. Its nodes
// thus agree without a word, and no order draws it.
const Inherited ID = 1

// An even ID with its highest bit set names, in the rest of its lowest byte, the format that its cluster
// began in and, from format 7, whether it was restored. Releases up to format 5 drew only odd ones.
const drawn, restored, formatBits ID = 1 << 63, 0x80, 0x7f

// NewID returns an ID for a cluster that begins in a format.
func NewID(random uint64, format wire.Version) ID {
	if format <= lastUnnamedFormat {
		return ID(random) | drawn | 1
	}
	return ID(random)&^(restored|formatBits) | drawn | ID(format)<<1
}

// NewRestoredID returns an ID for a cluster that begins with copies of another's folders.
func NewRestoredID(random uint64) ID { return NewID(random, wire.Newest) | restored }

// IsRestored reports whether this release's NewRestoredID could have returned the ID.
func (id ID) IsRestored() bool { return id == NewRestoredID(uint64(id)) }

const lastUnnamedFormat wire.Version = 5

// Format returns the version that the cluster began in, or 5 if that was any up to 5.
func (id ID) Format() wire.Version {
	if id&drawn == 0 || id&1 == 1 {
		return lastUnnamedFormat
	}
	return wire.Version(id & formatBits >> 1)
}

// OldestData returns the oldest format in which any of the cluster's data may have been written, or 5 if that is any up to 5.
func (id ID) OldestData() wire.Version {
	if id&restored != 0 {
		return lastUnnamedFormat
	}
	return id.Format()
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// LogValue shows an ID in logs as in status.
func (id ID) LogValue() slog.Value { return slog.StringValue(id.String()) }

// A Record is what a folder keeps.
type Record struct {
	ID ID
	// Unfinished says that the founder may still start shards empty, for all that this node knows.
	// The node serves nothing until it hears otherwise, so no such shard can have had a write.
	Unfinished bool
}

// Env is what a member needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Send may lose, repeat or reorder messages.
	Send(to topology.NodeID, message wire.Value)
	// Submit runs a call as a client's would be, and ends it on the host's goroutine.
	Submit(c *call.Call)
	// Background runs work on another goroutine, and then done on the host's.
	Background(work, done func())
	// IsNode reports whether a process is one, and not a gateway. The cluster's file may not list it.
	IsNode(id topology.NodeID) bool
	// Reads returns the newest format that a node is known to read.
	Reads(id topology.NodeID) wire.Version
	// Founded reports that the process has come by an ID.
	Founded()
}

// Storage is a process's memory of its founding.
type Storage struct {
	// Saved is what was last given to Save, which returns once that is durable.
	// A gateway has neither.
	Saved Record
	Save  func(Record)
	// Noted is what was last given to Save on the node's machine, in whichever folder. Save notes it first.
	Noted Record
	// HasData says that the folder had a store or a log at the start. It is then not empty, even if it has lost its record.
	HasData bool
	// Misplaced says where else the node's machine has its data, if it has.
	Misplaced string
	// Outlived tells a gateway that the cluster has been founded again. All that it
	// knows is then of the wrong cluster, so it must start afresh.
	Outlived func()
}

// A Member is one process's part in its cluster's founding.
type Member struct {
	Storage
	env     Env
	logger  *slog.Logger
	cluster *topology.Cluster
	self    topology.Node
	// nodes are those in the cluster's file. The first is the founder.
	nodes []topology.Node
	added []topology.NodeID // those that the first file lacked, unless they are gone
	// outdated says that some process has listed a node that this one does not, and so cannot call.
	outdated bool

	id         atomic.Uint64 // Saved.ID
	unfinished atomic.Bool   // Saved.Unfinished
	saving     bool
	called     uint64 // the nonce of the last roll call that it answered
	ticket     uint64 // what this run of the founder gives to orders
	started    time.Duration
	askAt      time.Duration
	asked      int                    // times
	met        map[topology.NodeID]ID // nodes of other foundings that have been logged

	survey  *survey  // set while it looks for the cluster's ID
	request *request // set while operators wait for an order that they gave to it
	task    *task    // set while it is the founder, and has such an order
}

// New returns a member with the saved founding, or else one that looks for it.
func New(cluster *topology.Cluster, self topology.Node, storage Storage, env Env, logger *slog.Logger) *Member {
	m := &Member{
		Storage: storage, env: env, logger: logger, cluster: cluster, self: self,
		nodes: slices.Concat(cluster.Nodes, cluster.Newcomers), started: env.Now(), met: map[topology.NodeID]ID{},
	}
	for _, n := range cluster.Newcomers {
		if !gone(n) {
			m.added = append(m.added, n.ID)
		}
	}
	if m.mayHaveFinished() {
		m.Saved.Unfinished = false
		m.Save(m.Saved)
	}
	m.unfinished.Store(m.Saved.Unfinished)
	if m.id.Store(uint64(m.Saved.ID)); m.Saved.ID == 0 {
		m.startSurvey()
	}
	return m
}

// mayHaveFinished judges a folder from amid the founding. That may be a snapshot or a stand-in, while shards have
// had writes in others. So the founder, which would start them empty, believes it only if its machine agrees.
func (m *Member) mayHaveFinished() bool {
	return m.Saved.Unfinished && (m.Noted == Record{ID: m.Saved.ID} || m.self.ID == m.founder() && m.Noted != m.Saved)
}

// ID returns the process's founding, if it has one. Any goroutine may call it.
func (m *Member) ID() ID { return ID(m.id.Load()) }

// Unfinished is the saved Record's. Any goroutine may call it.
func (m *Member) Unfinished() bool { return m.unfinished.Load() }

func (m *Member) founder() topology.NodeID { return m.nodes[0].ID }

// Unfounded reports that the process has no founding, and has had time to hear of one.
func (m *Member) Unfounded() bool {
	return m.ID() == 0 && !m.saving && len(m.survey.witnesses) == 0 && m.env.Now()-m.started >= patience
}

// Tick acts on the passing of time.
func (m *Member) Tick() {
	if now := m.env.Now(); now >= m.askAt && !m.saving {
		m.askAt = now + askInterval
		m.tickSurvey(now)
		m.tickRequest(now)
		m.tickTask(now)
	}
}

// Receive handles one of this package's messages.
func (m *Member) Receive(from topology.NodeID, message wire.Value) {
	if m.saving {
		return // neither the old record nor the new one is sure to be true
	}
	switch msg := message.(type) {
	case *Query:
		m.compareFiles(msg.Added)
		m.meet(from, msg.ID, nil)
		m.onQuery(from, msg)
	case *Answer:
		m.compareFiles(msg.Added)
		m.meet(from, msg.ID, msg)
		m.onRollAnswer(from, msg)
		m.onProgress(from, msg)
	}
}

func (m *Member) onQuery(from topology.NodeID, q *Query) {
	if m.saving || m.ID() == 0 && !m.Unfounded() {
		return // it may be about to have one, which the founder must not miss
	}
	a := &Answer{Record: m.Saved, Nonce: q.Nonce, Added: m.added, Unused: m.Saved == Record{NewID(m.called, m.ID().Format()), true}}
	if q.Order {
		if m.ticket == 0 {
			m.ticket = m.env.Random() | 1
		}
		a.Awaited, a.Ticket = m.takeOrder(q), m.ticket
	} else if q.Nonce != 0 && m.ID() == 0 && m.holding() != "" {
		a.Awaited = m.holding()
	} else if q.Nonce != 0 && m.ID() == 0 {
		m.called = q.Nonce
	}
	m.send(from, a)
}

func (m *Member) send(to topology.NodeID, message wire.Value) {
	if to == m.self.ID {
		m.Receive(to, message)
	} else {
		m.env.Send(to, message)
	}
}

// keep acts on a record once it is durable.
func (m *Member) keep(r Record) {
	kept := func() {
		first := m.ID() == 0
		m.Saved, m.saving, m.survey, m.askAt = r, false, nil, 0
		m.unfinished.Store(r.Unfinished)
		if m.id.Store(uint64(r.ID)); first {
			m.spendRequest()
			m.env.Founded()
		}
		if m.self.ID == m.founder() && m.task != nil {
			m.proclaim()
		}
	}
	if m.Save == nil {
		kept()
		return
	}
	m.saving = true
	m.env.Background(func() { m.Save(r) }, kept)
}
