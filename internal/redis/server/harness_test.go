package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// testTimeout is only ever reached by a test that is failing.
const testTimeout = 30 * time.Second

// A fakeBackend runs calls for real on one store, when its test lets it.
type fakeBackend struct {
	connect func() (net.Conn, error) // of the last order

	barriers atomic.Pointer[chan barrier] // unless nil, takes what AwaitDrains is given
	heir     atomic.Pointer[Server]       // unless nil, is notified

	longestWriteWait time.Duration
	layout           atomic.Pointer[topology.Layout]
	holdsCounts      bool

	cluster *topology.Cluster

	mu       sync.Mutex
	shard    *store.Bank
	writes   *store.Pending
	runner   command.Runner
	backlog  published.Backlog // of all shards, so a test's channels must share one
	position lane.Position
	removed  map[uint64]uint64 // the position of each key's last removal
	far      bool              // TryRead declines
	holding  bool              // Submit only collects
	refusal  string            // unless empty, the cause for which Submit refuses
	held     []*call.Call
	surveyAt int64        // the date that SCAN goes by
	last     call.Request // without its memory
}

func newFakeBackend(t testing.TB, cluster *topology.Cluster) *fakeBackend {
	shard, _, err := store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	must(t, err)
	return &fakeBackend{cluster: cluster, shard: shard, writes: shard.NewPending(), removed: map[uint64]uint64{}, backlog: published.Backlog{MaxBytes: 1 << 20}}
}

func (b *fakeBackend) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *fakeBackend) LookUp(lookups *call.Lookups) {
	b.locked(func() {
		var glances store.Glances
		for _, l := range lookups.Keys {
			glances.Add(b.shard, l.Slot, l.Partition, layout.AppendRecordKey(nil, l.Key), l.Plain && !b.far)
		}
		glances.Take(nil)
		for i, g := range glances.All {
			lookups.Keys[i].Ready, lookups.Keys[i].Stored = g.Known, g.Value
			if g.Known {
				b.standIn(&lookups.Keys[i])
			}
		}
		lookups.Env = engine.Env{NowMillis: 1}
	})
}

// standIn notes the read that a lookup stands in for.
func (b *fakeBackend) standIn(l *call.Lookup) {
	if b.last = (call.Request{Kind: call.Read, NoMove: l.NoMove}); l.NoMove {
		b.last.Kind = call.BoundedRead
	}
	if c := l.Cursors; c != nil {
		b.last.After, c.Seen = c.Session.Positions, lane.Cursor{Positions: lane.Vector{b.position}}
	}
}

func (b *fakeBackend) TryRead(c *call.Call) (ok bool) {
	b.locked(func() {
		c.Cold = strings.HasPrefix(string(c.Partition), "cold")
		if ok = !b.far && !c.Cold; ok {
			before := c.Reply
			if b.run(c); c.Brief && len(c.Reply)-len(before) > briefBytes {
				c.Reply, c.Expensive, ok = before, true, false
			}
		}
	})
	return ok
}

func (b *fakeBackend) Submit(c *call.Call) {
	b.locked(func() {
		if q, counts := c.Program.CountRequest(); counts && q.InPassing && !b.holdsCounts { // INFO's, which no test awaits
			c.Reply = append(c.Reply, "*2\r\n:0\r\n:0\r\n"...)
			go c.Done(c)
			return
		}
		if published.IsRequest(&c.Request) {
			c.Reply = b.backlog.Answer(nil, c.Program.Commands[0], lane.Vector{b.position})
			time.AfterFunc(time.Millisecond, func() { c.Done(c) })
			return
		}
		if b.refusal != "" {
			go endAs(c, call.Refused, b.refusal)
			return
		}
		if b.holding {
			b.held = append(b.held, c)
			return
		}
		b.run(c)
		go c.Done(c)
	})
}

func (b *fakeBackend) run(c *call.Call) {
	if c.Kind.Changes() {
		b.longestWriteWait = max(b.longestWriteWait, c.Waited)
	}
	b.last = call.Request{Kind: c.Kind, Promoted: c.Promoted, After: c.After, Region: c.Region, Pin: c.Pin, NoMove: c.NoMove}
	var tx store.Tx
	var effects []byte
	var err error
	env := engine.Env{Partition: c.Partition, NowMillis: 1, Seed: uint64(b.position) + 1, Format: wire.Newest}
	env.Outdated = slices.ContainsFunc(c.Program.Watches, func(w command.Watch) bool { return b.removed[engine.KeyHash(w.Key)] > w.Since })
	switch c.Kind {
	case call.Home, call.Move:
		c.Reply = resp.AppendSimple(c.Reply, string(c.Partition))
	case call.Survey:
		c.Reply, err = b.runner.Survey(&c.Program, b.shard, b.cluster.SlotsOf(b.cluster.ShardOf(c.Slot)), b.surveyAt, func() bool { return false }, c.Reply)
	case call.Write:
		b.position++
		b.writes.Begin(&tx, c.Slot)
		c.Reply, _ = b.runner.Run(&c.Program, &tx, env, c.Reply)
		for _, hash := range b.runner.Removed() {
			b.removed[hash] = uint64(b.position)
		}
		b.backlog.Applied(0, b.position, b.runner.Events(), func() time.Duration { return 0 })
		effects = b.writes.Commit(&tx, uint64(b.position), nil)
		err = errors.Join(tx.End(), b.shard.Apply(effects))
		b.writes.Release(uint64(b.position))
	default:
		b.shard.Begin(&tx, c.Slot)
		var report engine.Report
		if c.Reply, report = b.runner.Run(&c.Program, &tx, env, c.Reply); report.Versions {
			binary.BigEndian.PutUint64(c.Reply[len(c.Reply)-8:], uint64(b.position))
		}
		err = tx.End()
	}
	if err != nil {
		panic(err)
	}
	c.Seen = lane.Vector{b.position}
}

func (*fakeBackend) Time() time.Time { return time.UnixMicro(1_800_000_000_000_042) }

type barrier struct {
	requests []topology.Redirect
	done     func(topology.Drained)
}

func (*fakeBackend) Serving() (locally, anywhere bool) { return false, true }

func (b *fakeBackend) AwaitDrains(requests []topology.Redirect, done func(topology.Drained)) {
	if barriers := b.barriers.Load(); barriers != nil {
		*barriers <- barrier{requests, done}
	} else {
		done(topology.Drained{})
	}
}

func (b *fakeBackend) Notify(_ topology.NodeID, r topology.Redirect, done func()) {
	if heir := b.heir.Load(); heir != nil {
		heir.Note(r)
	}
	done()
}

func (*fakeBackend) Watches() *watches.Ledger { return watches.NewLedger(0) }

func (*fakeBackend) AskOfWatches(_ watches.Request, done func(watches.Report)) {
	done(watches.Report{})
}

func (b *fakeBackend) Layout() *topology.Layout { return b.layout.Load() }

func (b *fakeBackend) Admin(ctx context.Context, args [][]byte) ([]byte, error) {
	b.locked(func() { b.connect = Connector(ctx) })
	if !is(args[0], "echo") {
		return nil, errors.New("no such order")
	}
	return bytes.Join(args[1:], []byte(" ")), nil
}

func (b *fakeBackend) hold() { b.locked(func() { b.holding = true }) }

func (b *fakeBackend) lastRequest() (r call.Request) {
	b.locked(func() { r = b.last })
	return r
}

// take waits until n calls are held, and returns them. Later ones run at once.
func (b *fakeBackend) take(t testing.TB, n int) (calls []*call.Call) {
	t.Helper()
	eventually(t, "calls are submitted", func() (ok bool) {
		b.locked(func() {
			if ok = len(b.held) >= n; ok {
				calls, b.held, b.holding = b.held, nil, false
			}
		})
		return ok
	})
	if len(calls) != n {
		t.Fatalf("%d calls were submitted, want %d", len(calls), n)
	}
	return calls
}

// answer runs calls in order, and reports their results in the opposite one.
func (b *fakeBackend) answer(calls []*call.Call) {
	for _, c := range calls {
		b.locked(func() { b.run(c) })
	}
	for _, c := range slices.Backward(calls) {
		c.Done(c)
	}
}

func endAs(c *call.Call, outcome call.Outcome, cause string) {
	c.Outcome, c.Reply = outcome, []byte(cause)
	c.Done(c)
}

// A rig is a running server.
type rig struct {
	*Server
	t       testing.TB
	backend *fakeBackend
	addr    string
}

func startRig(t testing.TB, adjust func(*Options, *limits)) *rig {
	cluster := &topology.Cluster{ID: "test", Regions: []string{"west", "east"}, Shards: 4, Nodes: []topology.Node{
		{ID: 1, Name: "west-1", ClientAddr: "127.0.0.1:1"},
		{ID: 2, Name: "west-2", ClientAddr: "127.0.0.1:2"},
		{ID: 3, Name: "west-3", ClientAddr: "127.0.0.1:3"},
	}}
	r := &rig{t: t, backend: newFakeBackend(t, cluster)}
	options, bounds := Options{Cluster: cluster, Self: cluster.Nodes[2], Backend: r.backend, TokenKey: []byte("key")}, defaultLimits
	bounds.expensiveTime, bounds.MaxWaitTime = time.Hour, time.Hour // as tests hold such requests for as long as they need
	bounds.pauseTime = time.Hour                                    // as a crowded host makes pauses that no test has asked for
	loop, err := poll.New()
	must(t, err)
	if options.Loop = loop; adjust != nil {
		adjust(&options, &bounds)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	if r.addr = listener.Addr().String(); options.Self.ClientAddr == "" {
		options.Self.ClientAddr = r.addr
	}
	r.backend.setLayout(false, func(topology.Shard) topology.NodeID { return 1 })
	r.Server, err = newServer(options, bounds)
	must(t, err)
	go loop.Run(r.Queue().Work)
	served := make(chan error)
	go func() { served <- r.Serve(listener) }()
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		must(t, errors.Join(r.Shutdown(ctx), <-served))
		loop.Stop()
		if held := r.Stats().BufferedBytes; held != 0 {
			t.Errorf("%d bytes are still charged to the budget", held)
		}
	})
	return r
}

// stopWindows keeps calls from growing old in the windows for writes. Those take only a trickle once the
// oldest has waited for 40 ms, and a busy host may need longer to submit the hundreds that a test holds.
func (r *rig) stopWindows() {
	later := poll.Now() + 1000*time.Hour // a window's time never goes back
	for i := range r.windows {
		w := &r.windows[i].writes
		seat, _ := w.Enter(admission.Applicant{}, later)
		w.Abandon(seat, later)
	}
}

// A peer is a client that shows replies as text.
type peer struct {
	net.Conn
	t   testing.TB
	buf []byte
}

func (r *rig) dial() *peer {
	c, err := net.Dial("tcp", r.addr)
	must(r.t, err)
	must(r.t, c.SetDeadline(time.Now().Add(testTimeout)))
	r.t.Cleanup(func() { _ = c.Close() })
	return &peer{Conn: c, t: r.t}
}

// send writes requests, whose words are separated by spaces, all at once.
func (p *peer) send(requests ...string) {
	p.t.Helper()
	var out []byte
	for _, request := range requests {
		out = resp.AppendCommand(out, strings.Split(request, " ")...)
	}
	p.sendRaw(string(out))
}

func (p *peer) sendRaw(data string) {
	p.t.Helper()
	_, err := io.WriteString(p, data)
	must(p.t, err)
}

func (p *peer) next() (resp.Value, error) {
	for {
		v, size, err := resp.ParseReply(p.buf)
		if size > 0 || err != nil {
			p.buf = p.buf[size:]
			return v, err
		}
		p.buf = slices.Grow(p.buf, max(512, len(p.buf)))
		n, err := p.Read(p.buf[len(p.buf):cap(p.buf)])
		if p.buf = p.buf[:len(p.buf)+n]; n == 0 {
			return resp.Value{}, err
		}
	}
}

func (p *peer) receive() resp.Value {
	p.t.Helper()
	v, err := p.next()
	must(p.t, err)
	return v
}

// expect checks the next replies. In a pattern, … stands for any text.
func (p *peer) expect(patterns ...string) {
	p.t.Helper()
	for _, pattern := range patterns {
		got := p.receive().String()
		if got != pattern && !regexp.MustCompile("^"+strings.ReplaceAll(regexp.QuoteMeta(pattern), "…", ".*")+"$").MatchString(got) {
			p.t.Fatalf("got %.600s, want %.600s", got, pattern)
		}
	}
}

func (p *peer) expectEnd() {
	p.t.Helper()
	if v, err := p.next(); !errors.Is(err, io.EOF) {
		p.t.Fatalf("got %.100s, %v; want the end of the stream", v, err)
	}
}

// play runs a transcript whose lines are "request -> reply".
func (p *peer) play(transcript string) {
	p.t.Helper()
	requests, replies := parseTranscript(transcript)
	for i := range requests {
		p.send(requests[i])
		p.expect(replies[i])
	}
}

func parseTranscript(transcript string) (requests, replies []string) {
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		request, reply, _ := strings.Cut(strings.TrimSpace(line), " -> ")
		requests, replies = append(requests, request), append(replies, reply)
	}
	return requests, replies
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (*fakeBackend) Flush() {}
