package host

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/transport"
)

// A lonely gateway has many shards and no peer that answers. Time passes as it reads the clock.
type lonely struct {
	Env
	host *Host
	now  time.Duration
	// slept is how long its machine has been suspended.
	slept time.Duration
	// woken are the parts that have been.
	woken [3]bool
}

func newLonely(t *testing.T) *lonely {
	l := &lonely{now: time.Hour}
	cluster := &topology.Cluster{Regions: []string{"a", "b"}, RTT: [][]time.Duration{{0, 1}, {1, 0}}, Shards: 1024}
	for id := range topology.NodeID(2 * topology.CellSize) {
		cluster.Nodes = append(cluster.Nodes, topology.Node{ID: id + 1, Region: topology.Region(id / topology.CellSize)})
	}
	var err error
	l.host, err = New(Config{Cluster: cluster, Self: topology.Node{ID: transport.FirstGatewayID}, Processors: len(l.woken), Env: l, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func (l *lonely) Random() uint64                                { return 1 + uint64(l.slept) }
func (l *lonely) Send(topology.NodeID, transport.Class, []byte) {}

func (l *lonely) Supply() health.Supply { return health.Supply{} }

func (l *lonely) ProcessorTime() time.Duration { return 0 }

func (l *lonely) Now() time.Duration {
	l.now += time.Microsecond
	return l.now
}

func (l *lonely) Clocks() clock.Readings {
	return clock.Readings{Wall: l.now + l.slept, Boot: l.now + l.slept, Monotonic: l.now}
}

func (l *lonely) Wake(part int) { l.woken[part] = true }

func (l *lonely) submit(shard topology.Shard, done func(*call.Call)) {
	request := call.Request{Kind: call.Write, Slot: l.host.cfg.Cluster.SlotsOf(shard).First}
	l.host.Submit(l.host.Prepare(&call.Call{Request: request, Done: done}))
	l.host.Flush()
}

// run takes the turns of a span of time, and returns the shards that they ran.
func (l *lonely) run(span time.Duration) (ran []topology.Shard) {
	var before []time.Duration
	for shard := range topology.Shard(len(l.host.shards)) {
		before = append(before, l.host.Spent(shard))
	}
	for end := l.now + span; l.now < end; {
		l.now = max(min(l.host.Advance(), l.host.Part(1).Advance()), l.now)
	}
	for shard := range topology.Shard(len(before)) {
		if l.host.Spent(shard) > before[shard] {
			ran = append(ran, shard)
		}
	}
	return ran
}

func TestAShardRunsOnlyWhileItHasWork(t *testing.T) {
	l, ended := newLonely(t), 0
	l.submit(7, func(*call.Call) { ended++ })
	if ran := l.run(2 * call.Timeout); !slices.Equal(ran, []topology.Shard{7}) || ended != 1 {
		t.Errorf("shards %v ran, and the call ended %d times", ran, ended)
	}
	if ran := l.run(time.Second); len(ran) > 0 {
		t.Errorf("shards %v ran with nothing to do", ran)
	}
}

func TestAFloodOfCallsLengthensNoTurnAndStarvesNoShard(t *testing.T) {
	const flood = 50_000
	l, ended := newLonely(t), 0
	for range flood {
		l.submit(1, func(*call.Call) { ended++ })
	}
	for range 100 {
		l.submit(2, func(*call.Call) { ended++ })
	}
	began := l.now
	next := l.host.Advance()
	if took := l.now - began; took > 2*turnTime || next > l.now {
		t.Errorf("the turn took %v, and wants the next in %v", took, next-l.now)
	}
	if flooded, other := l.host.shards[1].calls.Len(), l.host.shards[2].calls.Len(); flooded == 0 || other > 0 {
		t.Errorf("%d calls are left of the flood, and %d of the other shard's", flooded, other)
	}
	if l.run(2 * call.Timeout); ended != flood+100 {
		t.Errorf("%d calls ended", ended)
	}
}
