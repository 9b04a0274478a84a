package sequencer

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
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

const (
	tick = 10 * time.Millisecond
	// The sequencer is in region here, and has that region's lane.
	here, there topology.Region = 0, 1
)

// A rig is a sequencer, and the cell around it.
type rig struct {
	testing.TB
	s       *Sequencer
	now     time.Duration
	draws   uint64
	entries [][]byte
	applied lane.Position
	proven  ReadIndex
	unsure  bool // of its lease
	undated bool
	date    time.Duration // since the first
	links   flow.Verdict
	lag     time.Duration // of the other regions

	newestFeed event.FeedID
	background []func()

	sequence uint64
	local    []*call.Request // by number
	results  []string        // replies without their line ends, causes, or "declined"
	last     call.ForwardResponse
}

func newRig(tb testing.TB) *rig {
	shard, _, err := store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	if err != nil {
		tb.Fatal(err)
	}
	cluster := &topology.Cluster{Regions: []string{"here", "there"}, RTT: [][]time.Duration{{0, 6 * tick}, {6 * tick, 0}}, Shards: 1}
	r := &rig{TB: tb, now: time.Hour, links: flow.InTime}
	r.s = New(Config{
		Splits:  &split.State{End: topology.Slots},
		Cluster: cluster, Store: shard, Policy: mobility.New(cluster, here, r.now, 1024), Moves: new(uint64), Budget: budget.For(0),
		Log: r, Regions: r, Local: r, Env: r, Logger: slog.New(slog.DiscardHandler),
	})
	return r
}

func (r *rig) Head() lane.Position        { return lane.Position(len(r.entries)) }
func (r *rig) Applied() lane.Position     { return r.applied }
func (r *rig) AllApplied() lane.Vector    { return lane.Vector{r.applied} }
func (r *rig) Lost(*lane.Cursor) bool     { return false }
func (r *rig) Opened()                    {}
func (r *rig) Full() bool                 { return false }
func (r *rig) Leased() bool               { return !r.unsure }
func (r *rig) NextReadIndex() ReadIndex   { return r.proven + 1 }
func (r *rig) Proven(n ReadIndex) bool    { return r.proven >= n }
func (r *rig) Stamped(lane.Stamp) bool    { return true }
func (r *rig) PartnerTrip() time.Duration { return 6 * tick }
func (r *rig) Lag() time.Duration         { return r.lag }
func (r *rig) Now() time.Duration         { return r.now }
func (r *rig) TurnEnd() time.Duration     { return r.now + time.Millisecond }
func (r *rig) Fail(err error)             { r.Fatal(err) }

func (r *rig) Reach(topology.Region, partition.Header) lane.Reach { return lane.ReachesPartners }

func (r *rig) Append(_ lane.Vector, p *Payload, _ int, _ topology.RegionSet) {
	r.entries = append(r.entries, wire.Newest.Append(nil, p))
}

func (r *rig) Clear(topology.Region, Cargo, time.Duration, bool) (flow.Verdict, string) {
	return r.links, "too large"
}

func (r *rig) ProgramEnv(q *call.Request, _ time.Duration) engine.Env {
	r.draws++
	return engine.Env{Partition: q.Partition, Seed: r.draws, NowMillis: 1_800_000_000_000 + r.date.Milliseconds(), Undated: r.undated}
}

func (r *rig) Fetch(reads *store.ReadSet, _ bool, done func()) string {
	r.Expensive(0, 0, func() { _ = reads.Load() }, func(bool) { done() })
	return ""
}

func (r *rig) Expensive(_ uint64, _ time.Duration, work func(), done func(bool)) {
	r.background = append(r.background, func() {
		work()
		done(true)
	})
}

// work does all that has been left to the background.
func (r *rig) work() {
	for r.s.Advance(); len(r.background) > 0; r.s.Advance() {
		r.background[0]()
		r.background = r.background[1:]
	}
}

func (r *rig) Pending(_ lane.ID, id call.ID) *call.Request { return r.local[id.Number] }
func (r *rig) Declined(lane.ID, call.ID)                   { r.results = append(r.results, "declined") }

func (r *rig) Respond(_ topology.Region, m *call.ForwardResponse) { r.Ran(m) }

func (r *rig) Ran(m *call.ForwardResponse) {
	r.last, r.results = *m, append(r.results, strings.TrimSpace(strings.ReplaceAll(string(m.Reply), "\r\n", " ")))
}

// request returns a message with a command, whose partition is that of its first key.
func (r *rig) request(kind call.Kind, text string) *call.ForwardRequest {
	words := bytes.Fields([]byte(text))
	q := &call.Request{Kind: kind, Partition: partition.Of(words[1]), Program: command.Program{Commands: [][][]byte{words}}}
	q.Slot = partition.Slot(q.Partition)
	m := &call.ForwardRequest{Request: q, Expiry: lane.Stamp{Time: r.now + call.Timeout}, Incidental: true}
	if kind.Changes() {
		r.sequence++
		m.Sequence = r.sequence
	}
	return m
}

// run gives the sequencer a message from its own cell.
func (r *rig) run(m *call.ForwardRequest) {
	m.ID.Number, r.local = uint64(len(r.local)), append(r.local, m.Request)
	r.s.Run(m, partition.Hash(m.Request.Partition), nil, r.now)
}

func (r *rig) write(text string) { r.run(r.request(call.Write, text)) }

// confirm closes the open entry, applies all, and returns the last.
func (r *rig) confirm() (p Payload) {
	for r.s.CloseEntry(); r.applied < r.Head(); {
		if err := wire.Decode(r.entries[r.applied], &p); err != nil {
			r.Fatal(err)
		} else if err := r.s.Store.Apply(p.Effects); err != nil {
			r.Fatal(err)
		}
		r.applied++
		r.s.Applied(r.applied)
	}
	return p
}

func (r *rig) pass(span time.Duration) {
	for end := r.now + span; r.now < end; {
		r.now += tick
		r.s.Tick(r.now)
		r.s.Advance()
	}
}

// expect lets the sequencer act, and takes its results.
func (r *rig) expect(want ...string) {
	r.Helper()
	if r.s.Advance(); !slices.Equal(r.results, want) {
		r.Fatalf("got %.80q, want %.80q", r.results, want)
	}
	r.results = nil
}

// parked counts the tasks that wait.
func (r *rig) parked() (tasks int) {
	for _, q := range r.s.parked.queues {
		tasks += q.tasks.Len()
	}
	return tasks
}

func (r *rig) Feeds() (*event.Catalog, bool) { return new(event.Catalog), true }
func (r *rig) FeedsLag(bool) bool            { return false }
func (r *rig) RefusesSends([]byte) string    { return "" }
func (r *rig) NewestFeed() event.FeedID      { return r.newestFeed }
