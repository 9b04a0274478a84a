// Package stream lets a reader copy a shard, and then follow its changes. Backups, exports
// and imports are such readers.
//
// A reader takes a snapshot, which comes with a cursor, and then pulls the final entries after
// that. It may turn to any other replica between two reads. All is served from what a replica
// keeps anyway, its store and its log, so a write does nothing for a reader and never waits for one.
//
// A reader's hold makes every replica keep the log after its cursor, but only within the budget
// that lagging regions have. Past that the reader is told of a gap, and needs a new snapshot.
package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Since is the format that brought dates to entries, and this package's messages.
const Since wire.Version = 6

// maxBytes bounds a response, but for its last record or entry.
const maxBytes = 4 << 20

// Env is what a server needs from its host.
type Env interface {
	snapshot.Env
	Send(to topology.NodeID, message wire.Value)
	// Placement returns the nodes that a region's cell is expected to be on.
	Placement(region topology.Region) []topology.NodeID
	Headroom() headroom.Level
}

// A Replica is what a server reads.
type Replica interface {
	// Unfit says what keeps the replica's data from being relied on, if anything.
	Unfit() string
	// Doubted reports that its data may differ from the other replicas'. Reading a snapshot can bring that out.
	Doubted() bool
	Lanes() *lane.State
	Splits() *split.State
	// Snapshot may leave out all but some slots.
	Snapshot(within topology.SlotRange) snapshot.Source
	// ReadBack is lane.Env's.
	ReadBack(sources []lane.Source, maxBytes int, done func(lane.Archive))
	// Leader returns the cell's, or zero.
	Leader() topology.NodeID
	// Staleness says, at a leader, how long ago a write must have been confirmed to be sure to be applied.
	Staleness() (_ time.Duration, known bool)
	// Date bounds the present date. Both are zero while that is unknown.
	Date() (earliest, latest Date)
}

// A Server serves the readers of one replica. It is a state machine.
type Server struct {
	cluster *topology.Cluster
	self    topology.NodeID
	env     Env
	replica Replica

	snapshots    []*openSnapshot
	holds        []hold
	watermarks   []Watermark      // the last few, from the oldest
	awaited      map[awaited]Date // since when
	lackingUntil map[topology.NodeID]time.Duration
}

// NewServer returns a server without readers.
func NewServer(cluster *topology.Cluster, self topology.NodeID, env Env, replica Replica) *Server {
	return &Server{cluster: cluster, self: self, env: env, replica: replica, awaited: map[awaited]Date{}, lackingUntil: map[topology.NodeID]time.Duration{}}
}

// Serve answers a request, at once or after work in the background.
func (s *Server) Serve(r *Request, done func(*Response)) {
	respond := func(response *Response) {
		response.Leads, response.Splits, response.Moves = s.replica.Leader() == s.self, s.cluster.Splits(), s.moves()
		done(response)
	}
	r.MaxBytes = min(max(r.MaxBytes, 1), maxBytes)
	switch cause := s.unfit(r.ForEvents); {
	case r.Op == Close:
		s.closeIf(func(o *openSnapshot) bool { return o.id == r.Snapshot })
		respond(&Response{})
	case r.Op == Chunk: // a snapshot outlasts an election
		s.chunk(r, respond)
	case cause != "":
		respond(failure(Unavailable, cause))
	case !r.ForEvents && !r.ForMover && s.replica.Splits().DoubtfulFrom() < topology.Slots: // so a backup could not tell that some slots are elsewhere
		respond(failure(Unavailable, "the shard has lost data, and has yet to hear from one that was split from it"))
	case r.Op == Open:
		respond(s.open(cmp.Or(r.Slots, topology.SlotRange{End: topology.Slots})))
	case r.Op == Read:
		s.read(r, respond)
	case r.Op == Keep:
		respond(s.keep(&r.Hold))
	default:
		respond(&Response{Holds: s.Holds()})
	}
}

func failure(f Failure, cause string) *Response { return &Response{Failure: f, Cause: cause} }

func (s *Server) unfit(forEvents bool) string {
	if cause := s.replica.Unfit(); cause != "" {
		return "the replica waits for " + cause
	} else if slices.ContainsFunc(s.replica.Lanes().Logs[:len(s.cluster.Founded())], func(l lane.Log) bool { return l.Modern == 0 }) {
		return "a lane has yet to get an owner" // until then, replicas may leave out some of its writes
	} else if splits := s.replica.Splits(); !splits.Known || !forEvents && splits.Progress().Stage < split.Following {
		return "the shard is new, and has yet to get its data, or the replica has just started"
	}
	return ""
}

func (s *Server) moves() (all []Move) {
	splits := s.replica.Splits()
	if opened := splits.Own().Arrival.Opened; opened != 0 {
		all = append(all, Move{To: splits.Shard, Open: true, Date: Date(opened)})
	}
	for _, d := range splits.Own().Departures {
		if d.Phase >= split.Closed {
			all = append(all, Move{To: d.Child, Open: d.Opened != 0, Date: Date(cmp.Or(d.Opened, d.Date))})
		}
	}
	return all
}

// Receive handles a message from another replica.
func (s *Server) Receive(from topology.NodeID, message wire.Value) {
	switch m := message.(type) {
	case *Hold:
		s.note(from, m)
	case *Query:
		if w, known := s.watermark(); known {
			s.env.Send(from, &w)
		}
	case *Watermark:
		s.learn(*m)
	}
}

// Tick lets go of what readers have abandoned.
func (s *Server) Tick(now time.Duration) {
	if len(s.snapshots) > 0 {
		full := s.env.Headroom() >= headroom.Overdrawn // a snapshot keeps deleted data on the disk
		s.closeIf(func(o *openSnapshot) bool { return full || now-o.usedAt > snapshot.Patience })
	}
	s.holds = slices.DeleteFunc(s.holds, func(h hold) bool { return now-h.at >= h.For })
}

// applied returns the cursor after all that the replica has applied.
func (s *Server) applied() (c Cursor) {
	logs := s.replica.Lanes().Logs
	for id := range logs {
		c[id] = logs[id].PointAt(logs[id].Applied)
	}
	return c
}
