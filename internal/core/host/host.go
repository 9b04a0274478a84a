// Package host is all of a node that decides anything: its replicas of many
// cells, and its router.
//
// A Host is a state machine. It has no goroutines, sockets or clock of its own,
// so the same code runs in a process and in a simulation. Its driver hands it
// Events, one goroutine at a time, and then calls Advance.
//
// What the host adds to its cells is sharing. One sync of one log covers them
// all, one frame carries all their messages to a peer, and their proposals are
// gathered into rounds so that both happen together. The shards are independent of each
// other and of the host, so a driver may divide them among cores: see Part.
package host

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/core/quiescence"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/transport"
)

// Env is the world as a host sees it. Any goroutine may call its methods.
type Env interface {
	clock.Env
	// Send sends a frame, which it does not keep, as transport.Transport does.
	Send(to topology.NodeID, class transport.Class, frame []byte)
	// Background runs work on another goroutine, and then hands done to the host
	// as an Event.
	Background(work, done func())
	// LoadFromDevice is store.Device.Start, with done handed over as for Background.
	LoadFromDevice(reads *store.ReadSet, done func()) (started bool)
	// SyncLog is Background for work that only syncs the Disk, and then for the save of
	// Marks.TakeProgress, unless that is nil. It may do both by other means.
	SyncLog(work, save, done func())
	// Wake causes a call of a part's Advance, or for part 0 of the host's, that begins after this one.
	Wake(part int)
	// Post hands f to the host as an Event, and does not wait.
	Post(f func())
	// InTurn is cell.Env's.
	InTurn(partitionHash uint64, timeout time.Duration, work func()) (done bool)
	// ProcessorTime and Supply are health.Env's.
	ProcessorTime() time.Duration
	Supply() health.Supply
	// Headroom says how short of room the disk is.
	Headroom() headroom.Level
	// Fail stops the node, and does not return.
	Fail(err error)
}

// Config describes a node as it starts.
type Config struct {
	Cluster *topology.Cluster
	// Self is the node. A gateway has an ID outside the cluster's, and no Store or Marks.
	Self  topology.Node
	Store *store.Store
	Marks Marks
	// OpenDisk opens the node's log, and replays it.
	OpenDisk func(replay Replay) (Disk, error)
	// OpenLater leaves it to the driver to call ReadDisk and OpenReplicas.
	OpenLater bool
	// As much of the log as would fill KeptSegments is kept for replicas and regions that lag.
	KeptSegments uint32
	Limits       cell.Limits
	Founding     founding.Storage
	// Processors is how many the process may use at once. The host has as many parts, up to MaxParts.
	Processors int
	// LogAwaited says that the store was once found without any log, which may have been on a volume.
	LogAwaited bool
	// FirstGateway is the lowest ID that a gateway may have, if that is not transport.FirstGatewayID.
	FirstGateway topology.NodeID
	// These three are optional; see directory.Config.
	SavedDirectory []byte
	SaveDirectory  func([]byte)
	LostAfter      time.Duration
	// SavedFormat is what was last given to SaveFormat, which may be nil. That is called in
	// the background, once the format has risen further.
	SavedFormat wire.Version
	SaveFormat  func(wire.Version)
	// PeerReads returns the newest version that a peer reads, and may be nil if all
	// are of this release. Any goroutine may call it.
	PeerReads func(topology.NodeID, transport.Class) wire.Version
	Env       Env
	Logger    *slog.Logger
}

// A Host is one node, or one gateway.
type Host struct {
	cfg    Config
	env    Env
	format wire.Format

	clock         *clock.Clock
	shards        []shard
	cells         []*cell.Cell
	byShard       []atomic.Pointer[cell.Cell]
	founding      *founding.Member
	unfounded     atomic.Bool // as of the last turn
	overheard     atomic.Pointer[foundingFormat]
	formatAdopted atomic.Bool
	directory     *directory.Directory
	router        *router.Router
	batches       *proxy.Sender // or nil
	health        *health.Monitor
	strain        atomic.Int64 // the most of any part
	log           sharedLog
	outbox        *outbox // the first part's
	links         *flow.Links
	gauges        *flow.Gauges
	coordinator   flow.LinkCoordinator
	coordinatorID atomic.Uint64 // the region's, as of the last tick, or zero
	stages        stages.Times
	leads         balance.Ledger

	canvassAt time.Duration
	answers   quiescence.Repeats

	parts     []Part
	first     *Part
	unflushed atomic.Uint64 // the parts that Flush is to summon, as bits
	vitals    vitals
	barrier   barrier
	exclusive []func() // work that reaches into cells, and waits for the barrier
	alone     bool     // such work is running
}

// New opens a host.
func New(cfg Config) (*Host, error) {
	h := &Host{cfg: cfg, env: cfg.Env, byShard: make([]atomic.Pointer[cell.Cell], cfg.Cluster.MaxShards())}
	h.format.Raise(max(cfg.SavedFormat, cfg.Founding.Saved.ID.Format()))
	h.clock = clock.New(cfg.Self.Region, cfg.Env, cfg.Logger)
	h.links = flow.NewLinks(cfg.Cluster, cfg.Self.Region, cfg.Limits.ChunkBytes, cfg.Limits.BatchBytes)
	h.founding = founding.New(cfg.Cluster, cfg.Self, cfg.Founding, foundingEnv{directoryEnv{h.env, h}}, cfg.Logger)
	h.barrier.env = cfg.Env
	h.openParts()
	h.openDirectory()
	h.openShards()
	h.gauges = flow.NewGauges(gaugeEnv{cfg.Env, h})
	h.health = health.New(cfg.Cluster, cfg.Self.Region, healthEnv{h})
	h.log.cfg, h.log.health = cfg, h.health
	if h.directory.Opening = cfg.Store != nil; cfg.Store == nil || cfg.OpenLater {
		return h, nil
	}
	if err := h.ReadDisk(); err != nil {
		return nil, err
	}
	return h, h.OpenReplicas()
}

// An Event is something for a host to handle.
type Event struct {
	from    topology.NodeID
	shard   topology.Shard
	message wire.Value
	request *forward.Request
	task    func()
	// exclusive says that the task reaches into cells.
	exclusive bool
}

// Task returns an event that runs f on the host's goroutine.
func Task(f func()) Event { return Event{task: f} }

// Exclusive is Task for a function that may use the host's cells and router too.
func Exclusive(f func()) Event { return Event{task: f, exclusive: true} }

// IsCall reports whether an event brings a call. Calls must be handled in their
// order, but other events may overtake them.
func (e Event) IsCall() bool {
	_, dispatched := e.message.(*router.Dispatch)
	return dispatched || e.request != nil
}

// TryRead answers a read if that needs no waiting. Any goroutine may call it.
func (h *Host) TryRead(c *call.Call) bool { return h.router.TryRead(c) }

// Prepare returns the event that submits a call. Any goroutine may call it.
func (h *Host) Prepare(c *call.Call) Event { return Event{request: h.router.Prepare(c)} }

// Reject refuses a prepared call instead. Any goroutine may call it.
func (h *Host) Reject(e Event, cause string) { h.router.Reject(e.request, cause) }

// Submit is Handle for a prepared call. Any goroutine may call it, and Flush must follow.
func (h *Host) Submit(e Event) {
	if h.unfounded.Load() && !h.founded() {
		h.Reject(e, unfounded)
		return
	}
	h.shards[h.cfg.Cluster.Route(e.request.Slot, e.request.Target)].offer(e, e.request.Kind == call.Write)
}

// Route hands other routers' messages straight to their shards, and returns the other events, for Handle.
// Any goroutine may call it.
func (h *Host) Route(events []Event) (rest []Event) {
	defer h.Flush()
	rest = events[:0]
	for _, e := range events {
		if !isForRouter(e) {
			rest = append(rest, e)
			continue
		}
		m, dispatched := e.message.(*router.Dispatch)
		h.shards[e.shard].offer(e, dispatched && m.Call.Kind == call.Write)
	}
	return rest
}

// Handle takes an event. What is for a shard waits for Advance, as do all effects.
func (h *Host) Handle(e Event) {
	if !h.first.summoned.Load() {
		h.first.summoned.Store(true) // as Advance follows
	}
	switch m := e.message.(type) {
	case nil:
		if e.request != nil {
			h.Submit(e)
			h.Flush()
		} else if h.watchClock(); e.exclusive {
			h.exclusively(func() {
				h.wakeAll()
				e.task()
			})
		} else {
			e.task()
		}
	case *proxy.Batch:
		h.proxy().Send(m, h.env.Now())
	case *proxy.Reads:
		h.proxy().Receive(e.from, m)
		m.Release()
	case *founding.Query, *founding.Answer:
		h.founding.Receive(e.from, e.message)
	case *directory.Ping, *directory.Fetch, *directory.Record, *directory.News, *directory.Barrier, *watches.Question, *watches.Answer:
		h.directory.Receive(e.from, e.message)
	case *quiescence.Repeats:
		h.hearRepeats(e.from, *m)
	case *flow.TurnRequest:
		h.outbox.add(e.from, transport.Control, 0, h.answerTurns(e.from, m))
	case *flow.TurnGrant:
		h.links.Granted(m, h.env.Now())
	case *clock.Query:
		h.outbox.add(e.from, transport.Control, 0, h.clock.Answer(m))
	case *clock.Answer:
		if node, known := h.directory.Lookup(e.from); h.watchClock() && known {
			h.clock.Hear(e.from, node.Region, m)
		}
		h.noteAnswer(e.from)
	default:
		h.noteUnlistedSender(e.message)
		if s := &h.shards[e.shard]; s.cell != nil || isForRouter(e) {
			s.post(e)
		} else {
			h.handleWithoutCell(e)
		}
	}
}

// Router returns the host's router, for its counters and what it can reach.
func (h *Host) Router() *router.Router { return h.router }

// SyncTimes returns how long the log's syncs took. Any goroutine may call it.
func (h *Host) SyncTimes() *tally.Histogram { return &h.log.syncTimes }

// StageTimes returns where writes have waited. Any goroutine may call it.
func (h *Host) StageTimes() *stages.Times { return &h.stages }

// DiskStalled reports whether a sync is long overdue, or the disk has no room for one.
func (h *Host) DiskStalled() bool { return h.log.stalled() }

// Cells returns the node's replicas, for an Exclusive task.
func (h *Host) Cells() []*cell.Cell { return h.cells }
