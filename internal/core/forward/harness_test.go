package forward

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	testTick = 10 * time.Millisecond
	testTrip = 60 * time.Millisecond
	// The cell owns lane here, and another region owns lane there.
	here, there lane.ID = 0, 1
)

// A rig is a forwarder, and the cell around it. All calls are for one partition.
type rig struct {
	*testing.T
	*Forwarder
	now      time.Duration
	draws    uint64
	lanes    [2]Lane
	header   partition.Header
	reading  Reading
	cutOff   bool
	floors   lane.Vector
	lookups  int // of the header
	sent     []call.ForwardRequest
	ended    []string // "name", or "name refused", "name unknown" or "name returned"
	finishBg func(Reading, call.Result)
}

func newRig(t *testing.T, home lane.ID) *rig {
	r := &rig{T: t, now: time.Hour, header: partition.Header{Lane: home}}
	r.lanes[here] = Lane{Open: true, Leased: true, Trip: testTrip, FreshUntil: r.now}
	r.lanes[there] = Lane{Owner: 1, Open: true, Trip: testTrip, FreshUntil: r.now}
	r.Forwarder = New(0, len(r.lanes), r, slog.New(slog.DiscardHandler))
	r.Reset(lane.Vector{}, lane.Vector{})
	r.Serve(r)
	return r
}

func (r *rig) Now() time.Duration                    { return r.now }
func (r *rig) TurnEnd() time.Duration                { return r.now + time.Millisecond }
func (r *rig) Random() uint64                        { r.draws++; return r.draws }
func (r *rig) Read(*Request, *store.ReadSet) Reading { return r.reading }
func (r *rig) Dated() bool                           { return true }
func (r *rig) Lane(id lane.ID) Lane                  { return r.lanes[id] }
func (r *rig) Isolated() bool                        { return r.cutOff }
func (r *rig) HeardOf() lane.Vector                  { return lane.Vector{} }

func (r *rig) ReadInBackground(_ *Request, done func(Reading, call.Result)) {
	r.finishBg = done
}

func (r *rig) Header(*Request, *store.ReadSet) (partition.Header, bool) {
	r.lookups++
	return r.header, true
}

// Missed is stalled, as after a scan.
func (r *rig) Missed() *store.ReadSet { return new(store.Tx).ReadSet() }

func (r *rig) Load(*store.ReadSet, bool, func()) string { return "" }

func (r *rig) RaiseFloor(id lane.ID, position lane.Position) bool {
	r.floors[id] = position
	return true
}

func (r *rig) Clear(topology.Region, int, time.Duration) (flow.Verdict, string) {
	return flow.InTime, ""
}

func (r *rig) Send(_ topology.Region, m *call.ForwardRequest) { r.sent = append(r.sent, *m) }

func (r *rig) Run(m *call.ForwardRequest, _ uint64, _ *partition.Header, _ time.Duration) bool {
	r.sent = append(r.sent, *m)
	return false
}

func nameOf(q *call.Request) string { return string(q.Program.Commands[0][0]) }

func (r *rig) Finished(q *Request) {
	r.ended = append(r.ended, nameOf(&q.Request)+[]string{"", " refused", " unknown"}[q.Outcome])
}

func (r *rig) Returned(q *Request) { r.ended = append(r.ended, nameOf(&q.Request)+" returned") }

func (r *rig) submit(kind call.Kind, stream call.Stream, name string) *Request {
	q := &Request{Call: new(call.Call), Hash: partition.Hash([]byte("user")), Deadline: r.now + call.Timeout, Owner: r}
	q.Kind, q.Stream, q.Partition, q.Program.Commands = kind, stream, []byte("user"), [][][]byte{{[]byte(name)}}
	r.Submit(q, r.now)
	return q
}

func (r *rig) pass(span time.Duration) {
	for end := r.now + span; r.now < end; {
		r.now += testTick
		r.Tick(r.now)
		r.Advance()
	}
}

// expectSent lets the forwarder act, and takes what it has sent.
func (r *rig) expectSent(names ...string) []call.ForwardRequest {
	r.Helper()
	r.Advance()
	sent := r.sent
	r.sent = nil
	var got []string
	for _, m := range sent {
		got = append(got, nameOf(m.Request))
	}
	if !slices.Equal(got, names) {
		r.Fatalf("sent %q, want %q", got, names)
	}
	return sent
}

func (r *rig) expectEnded(want ...string) {
	r.Helper()
	if r.Advance(); !slices.Equal(r.ended, want) {
		r.Fatalf("%q ended, want %q", r.ended, want)
	}
	r.ended = nil
}

func response(m call.ForwardRequest, position lane.Position, turn uint64) *call.ForwardResponse {
	return &call.ForwardResponse{Lane: m.Lane, Position: position, Turn: call.Turn{Count: turn}, Receipt: call.Receipt{ID: m.ID}}
}
