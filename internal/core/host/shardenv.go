package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/transport"
)

// send is for a shard that is running. Outside a run, it also causes a run.
func (s *shard) send(to address, patience cell.Patience, message wire.Value) {
	s.part.outbox.keep(to, patience, s.id, message)
	s.stir()
}

// cellEnv presents a host to one of its cells.
type cellEnv struct {
	Env
	*shard
}

// Send picks the class that suits the message.
func (e cellEnv) Send(to topology.NodeID, message wire.Value) {
	class := transport.Writes
	if series, large := cell.Classify(message); series == cell.Vital {
		class = transport.Control
	} else if e.travelsAsLarge(convoy{to, series}, large) {
		class = transport.Large
	}
	e.send(address{to, class}, cell.PatienceOf(message), message)
}

func (e cellEnv) SendBulk(to topology.NodeID, message wire.Value) {
	e.send(address{to, transport.Bulk}, cell.Prompt, message)
}

func (e cellEnv) Background(work, done func()) {
	e.Env.Background(work, func() { e.post(Task(done)) })
}

func (e cellEnv) LoadFromDevice(reads *store.ReadSet, done func()) bool {
	return e.Env.LoadFromDevice(reads, func() { e.post(Task(done)) })
}

func (e cellEnv) Post(f func()) {
	e.offer(Task(f), true)
	e.host.Flush()
}

func (e cellEnv) AfterSync(done func()) {
	e.unsynced.Push(done)
	e.wantsSync = true
	e.stir()
}

func (e cellEnv) DiskStalled() bool    { return e.host.log.stalled() }
func (e cellEnv) Gauges() *flow.Gauges { return e.host.gauges }

func (e cellEnv) Placement(region topology.Region) []topology.NodeID {
	return e.host.Holders(region, e.id)
}

func (e cellEnv) Lookup(id topology.NodeID) (topology.Node, bool) { return e.host.directory.Lookup(id) }

func (e cellEnv) Answers(id topology.NodeID) bool {
	_, known := e.Lookup(id)
	return known && !e.host.directory.Down(id)
}

func (e cellEnv) RegionDrained() bool { return e.host.directory.Record(e.host.cfg.Self.Region).Drained }

func (e cellEnv) Membership() membership.Membership { return e.host.directory.Membership() }

func (e cellEnv) SettledVersion(region topology.Region) group.Rank {
	return e.host.placement(region, e.id).Settled.Rank()
}

func (e cellEnv) PlanNumber(region topology.Region) uint64 {
	return e.host.directory.Record(region).Version
}

func (e cellEnv) Announce(a *cell.Announcement) {
	for _, member := range a.Members {
		routerEnv{e.shard}.Send(member, a)
	}
}

// routerEnv presents a host to one shard of its router.
type routerEnv struct{ *shard }

func (e routerEnv) Now() time.Duration { return e.host.env.Now() }
func (e routerEnv) Random() uint64     { return e.host.env.Random() }

func (e routerEnv) Strain() call.Strain { return e.host.Strain() }

func (e routerEnv) Background(work, done func()) { cellEnv{e.host.env, e.shard}.Background(work, done) }

func (e routerEnv) Done(c *call.Call) {
	e.ended = append(e.ended, c)
	e.stir()
}

func (e routerEnv) Replica() router.Replica {
	if c := e.host.byShard[e.id].Load(); c != nil {
		return c
	}
	return nil
}

func (e routerEnv) Stuck() bool { return e.host.directory.Stuck(e.id) }

func (e routerEnv) Placement(region topology.Region) []topology.NodeID {
	return e.host.Holders(region, e.id)
}

func (e routerEnv) Send(to topology.NodeID, message wire.Value) {
	if to == e.host.cfg.Self.ID {
		e.take(Event{from: to, shard: e.id, message: message})
		e.stir()
	} else {
		e.send(address{to, transport.Calls}, cell.Prompt, message)
	}
}
