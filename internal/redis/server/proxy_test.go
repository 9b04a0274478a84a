package server

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/proxy"
)

func (*fakeBackend) Unhindered(call.Stream, *call.Lookup) bool { return true }

func stoppedClock() time.Duration { return 0 }

func (b *fakeBackend) PassOn(batch *proxy.Batch) {
	go func() {
		new(proxy.Answerer).Answer([]*proxy.Reads{&batch.Reads}, b, stoppedClock, func(*proxy.Reads) { batch.Done() })
	}()
}

// A gatewayBackend reads nothing by itself.
type gatewayBackend struct{ *fakeBackend }

func (gatewayBackend) LookUp(*call.Lookups)    {}
func (gatewayBackend) TryRead(*call.Call) bool { return false }

// startGatewayRig returns a server whose shards are led by two other nodes.
func startGatewayRig(t testing.TB, adjust func(*Options, *limits)) *rig {
	r := startRig(t, func(o *Options, l *limits) {
		if o.Backend = (gatewayBackend{o.Backend.(*fakeBackend)}); adjust != nil {
			adjust(o, l)
		}
	})
	r.backend.setLayout(true, func(shard topology.Shard) topology.NodeID { return topology.NodeID(1 + shard%2) })
	return r
}

func TestPlainReadsArePassedOnWithoutCalls(t *testing.T) {
	r := startGatewayRig(t, nil)
	p := r.dial()
	p.play("SET b 1 -> OK\nHSET c f v -> 1")
	token := p.do("b", "", "RUN 2 INCR b")
	r.backend.hold()
	p.send("GET b", "HGETALL c", "GET c", "GET a", "HS.DO b SESSION "+token+" RUN 2 GET b")
	p.expect(`"2"`, `["f" "v"]`, "-WRONGTYPE…", "nil", `["…" ["2"]]`)
}

func TestAReadOfOnePartitionsKeysIsPassedOnWithoutACall(t *testing.T) {
	r := startGatewayRig(t, nil)
	p := r.dial()
	p.play("MSET {b}x 1 {b}y 2 -> OK\nSADD {b}s m n -> 2\nSADD {b}t n -> 1\nSADD c n -> 1")
	p.play("SINTER {b}s c -> -CROSSSLOT…\nEXISTS {b}x c -> 2")
	r.backend.hold()
	p.send("MGET {b}x {b}z {b}y", "SINTER {b}s {b}t", "SINTER {b}s {b}x", "EXISTS {b}x {b}x", "HS.DO b RUN 3 MGET {b}x {b}y")
	p.expect(`["1" nil "2"]`, `["n"]`, "-WRONGTYPE…", "2", `["…" [["1" "2"]]]`)
}

func TestAReadThatIsPassedOnFollowsAChangeOfProtocol(t *testing.T) {
	p := startGatewayRig(t, nil).dial()
	p.send("HGETALL b", "HELLO 3", "HGETALL b")
	for i, want := range []resp.Kind{resp.Array, resp.Map, resp.Map} {
		if got := p.receive().Kind; got != want {
			t.Errorf("reply %d is of kind %c, want %c", i, got, want)
		}
	}
}

func TestAWaitGivesUpTheRepliesBehindIt(t *testing.T) {
	r := startGatewayRig(t, nil)
	p := r.dial()
	p.send("GET b", "BLPOP c 0", "GET b")
	p.expect("nil")
	r.awaitConn("it keeps no reply", func(c *conn) bool { return c.work != nil && len(c.work.batch.passed.batches) == 0 })
	r.dial().play("SET b 1 -> OK\nRPUSH c x -> 1")
	p.expect(`["c" "x"]`, `"1"`)
}

// An heirBackend takes the lead, and a write, just after the former leader has answered.
type heirBackend struct{ *fakeBackend }

func (b heirBackend) PassOn(batch *proxy.Batch) {
	new(proxy.Answerer).Answer([]*proxy.Reads{&batch.Reads}, b, stoppedClock, func(*proxy.Reads) {})
	name := []byte("b")
	write := &call.Call{Request: call.Request{Kind: call.Write, Partition: name, Slot: partition.Slot(name)}}
	write.Program.Commands = [][][]byte{bytes.Fields([]byte("HSET b f new"))}
	b.locked(func() { b.run(write) })
	batch.Done()
}

func TestAReadThatStaysHereIsFollowedByNoOlderReply(t *testing.T) {
	p := startRig(t, func(o *Options, _ *limits) { o.Backend = heirBackend{o.Backend.(*fakeBackend)} }).dial()
	p.play("HSET b f old -> 1")
	p.send("HMGET b f "+strings.Repeat("g", maxPassedBytes), "HGET b f")
	if first, second := p.receive().String(), p.receive().String(); strings.Contains(first, "new") && !strings.Contains(second, "new") {
		t.Errorf("it read %s, and then %s", first, second)
	}
}

func TestFewConnectionsHoldALongBatch(t *testing.T) {
	const reads = 4 * call.MaxLookups
	r := startGatewayRig(t, nil)
	for range maxLongBatches + 16 {
		p := r.dial()
		p.play("PING -> PONG")
		p.send(append(slices.Repeat([]string{"GET b"}, reads), "BLPOP c 0")...)
		p.expect(slices.Repeat([]string{"nil"}, reads)...)
	}
	long := 0
	for _, c := range r.connections() {
		if c.mu.Lock(); c.work != nil && len(c.work.batch.requests) > call.MaxLookups {
			long++
		}
		c.mu.Unlock()
	}
	if long == 0 || long > maxLongBatches {
		t.Errorf("%d have one", long)
	}
}
