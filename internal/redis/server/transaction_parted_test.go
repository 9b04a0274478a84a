package server

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A watchRegion joins some rigs' ledgers. Its time passes only while a request is in doubt.
type watchRegion struct {
	mu    sync.Mutex
	nodes []*watchNode
	mail  []func()
	now   time.Duration
	cut   bool
}

type watchNode struct {
	Backend
	region   *watchRegion
	id       topology.NodeID
	exchange watches.Exchange
}

func (n *watchNode) Now() time.Duration       { return n.region.now }
func (*watchNode) Random() uint64             { return rand.Uint64() }
func (n *watchNode) Watches() *watches.Ledger { return n.exchange.Ledger }

func (n *watchNode) Send(to topology.NodeID, message wire.Value) {
	if !n.region.cut {
		n.region.mail = append(n.region.mail, func() { n.region.nodes[to].exchange.Receive(n.id, message) })
	}
}

func (n *watchNode) AskOfWatches(request watches.Request, done func(watches.Report)) {
	r := n.region
	r.mu.Lock()
	defer r.mu.Unlock()
	var report *watches.Report
	for n.exchange.Ask(request, func(came watches.Report) { report = &came }); ; n.exchange.Tick() {
		for ; len(r.mail) > 0; r.mail = r.mail[1:] {
			r.mail[0]()
		}
		if report != nil {
			done(*report)
			return
		}
		r.now += watches.DoubtTime / 2
	}
}

// startWatchRegion returns two nodes that each take themselves for the primary of the key b.
func startWatchRegion(t *testing.T) (rigs [2]routedRig) {
	region := new(watchRegion)
	for id := range topology.NodeID(len(rigs)) {
		n := &watchNode{region: region, id: id}
		n.exchange = watches.Exchange{
			Ledger: watches.NewLedger(n.Random()), Env: n,
			Self: id, Up: func(topology.NodeID) bool { return true }, Watched: func() bool { return true },
		}
		n.exchange.Place([]topology.NodeID{0, 1}, []watches.Cell{{Slots: topology.SlotRange{End: topology.Slots}, Holders: []topology.NodeID{0, 1}}})
		region.mu.Lock() // as the first node is running, and a socket orders nothing for the race detector
		region.nodes = append(region.nodes, n)
		region.mu.Unlock()
		rigs[id] = openClusterPort(t, startRig(t, func(o *Options, _ *limits) { n.Backend, o.Backend = o.Backend, n }))
		rigs[id].backend.setLayout(true, func(topology.Shard) topology.NodeID { return 3 })
	}
	return rigs
}

var (
	setB       = multi("SET b 1")
	setBRuns   = setB + " -> [OK]\n"
	setBParted = setB + " -> -TRYAGAIN: …without a WATCH…\n"
)

func TestATransactionThatAMapHasPartedFromItsWatchIsRefused(t *testing.T) {
	nodes := startWatchRegion(t)
	here, there := nodes[0].dialNamed("ioredis"), nodes[1].dialNamed("ioredis")
	another := nodes[0].dialNamed("ioredis")
	there.play(setBRuns)
	here.play("WATCH b -> OK")
	there.play(setBParted + setBParted + multi("SET c 1") + " -> [OK]")
	nodes[1].backend.turn(0, 2, 2, topology.Turning) // so that it would pass the transaction on
	there.play(setBParted)
	another.play(setBRuns)
	nodes[1].anyKey.dialNamed("ioredis").play(setBRuns)
	nodes[1].dialNamed("redis-py").play(setBRuns)

	here.play("WATCH c -> OK\n" + multi("SET c 2") + " -> [OK]")
	there.play(setBRuns)
}

func TestATransactionIsRefusedIfTheConnectionWithItsWatchHasEnded(t *testing.T) {
	slow.SkipIfShort(t)
	for _, client := range []struct {
		library    string
		standalone bool
	}{{"redis-py", false}, {"ioredis", false}, {"ioredis", true}} {
		for _, ending := range []string{"PING -> PONG", "UNWATCH -> OK", "QUIT -> OK", setBRuns} {
			nodes := startWatchRegion(t)
			ports := []*rig{nodes[0].rig, nodes[1].rig}
			if client.standalone {
				ports = []*rig{nodes[0].anyKey, nodes[1].anyKey}
			}
			p := ports[0].dialNamed(client.library)
			p.play("WATCH b -> OK\n" + ending)
			must(t, p.Close())
			eventually(t, "it has ended", func() bool { return len(nodes[0].connections()) == 0 })
			want := setBRuns
			if ending == "PING -> PONG" {
				want = setBParted
			}
			for _, port := range slices.Repeat(ports, 2) {
				port.dialNamed(client.library).play(want + "WATCH b -> OK\n" + setBRuns)
			}
		}
	}
}

func TestEachThreadThatHasLostItsWatchIsRefusedOnAPooledConnection(t *testing.T) {
	nodes := startWatchRegion(t)
	for range 2 {
		p := nodes[0].dialNamed("redis-py")
		p.play("WATCH b -> OK")
		must(t, p.Close())
	}
	eventually(t, "they have ended", func() bool { return len(nodes[0].connections()) == 0 })
	nodes[1].dialNamed("redis-py").play(setBParted + setBParted)
}

func TestWithoutClusterPortsATurnOfIoredisLosesNoWatch(t *testing.T) {
	nodes := startWatchRegion(t)
	here, there := nodes[0].anyKey.dialNamed("ioredis"), nodes[1].anyKey.dialNamed("ioredis")
	there.play(setBRuns)
	here.play("WATCH b -> OK\nREADONLY -> OK")
	there.play("READWRITE -> OK\n" + setBParted)
	here.play("READWRITE -> OK\nWATCH c -> OK")
}

func TestAnUnwatchThatWentToAnotherNodeStrandsNobody(t *testing.T) {
	setC := multi("SET c 1")
	startWatchRegion(t)[0].dialNamed("ioredis").play(`WATCH b -> OK
		WATCH c -> OK
		` + setC + ` -> nil
		WATCH c -> OK
		` + setC + " -> [OK]\n" + setBParted + setBRuns + `WATCH b -> OK
		` + setC + " -> -TRYAGAIN: …another slot…\n" + setC + " -> [OK]\n" + setBParted)
}

func TestATransactionIsRefusedIfOnlyItsClientKnowsOfABrokenConnection(t *testing.T) {
	nodes := startWatchRegion(t)
	nodes[0].anyKey.dialNamed("ioredis").play("WATCH b -> OK")
	nodes[0].dialNamed("redis-py").play("WATCH b -> OK")
	for _, node := range nodes {
		node.anyKey.dialNamed("ioredis").play(setBParted + "WATCH b -> OK\n" + setBRuns)
		node.dialNamed("redis-py").play(setBParted + "WATCH b -> OK\n" + setBRuns)
	}
}

func TestAWatchIsLostIfItsExecIsRefusedAfterAPause(t *testing.T) {
	port := startWatchRegion(t)[0].anyKey
	p := port.dialNamed("ioredis")
	p.play("WATCH b -> OK\nMULTI -> OK\nSET b 1 -> QUEUED")
	_, err := p.Write([]byte("EX"))
	must(t, err)
	port.awaitConn("it is amid the request", func(c *conn) bool { return c.midRequest.Load() })
	port.pulse.resumed.Store(int64(poll.Now()))
	_, err = p.Write([]byte("EC\r\n"))
	must(t, err)
	p.expect("-TRYAGAIN: …paused…")
	port.dialNamed("ioredis").play(setBParted)
}

func TestAFirstTransactionIsRefusedIfTheWholeRegionHasRestarted(t *testing.T) {
	nodes := startWatchRegion(t)
	restart := func(i int) {
		nodes[i].changeExchange(func(n *watchNode) {
			n.exchange.Forgetful, n.exchange.StartedAt = true, -watches.RefusalTime/2 // before any connection was opened
		})
	}
	restart(0)
	nodes[0].dialNamed("ioredis").play(setBRuns)
	restart(0) // which has since met a node that remembered
	restart(1)
	for _, port := range []*rig{nodes[0].rig, nodes[0].anyKey} {
		port.dialNamed("ioredis").play(setB + " -> -TRYAGAIN: …restarted…\n" + setBRuns)
		port.dialNamed("ioredis").play("WATCH b -> OK\n" + setB + " -> -TRYAGAIN: …restarted…\nWATCH b -> OK\n" + setBRuns)
		port.dialNamed("go-redis").play(setBRuns)
	}
}

func TestANodeThatIsCutOffTakesNoWatchAndNoFirstTransaction(t *testing.T) {
	node := startWatchRegion(t)[0]
	region := node.options.Backend.(*watchNode).region
	region.mu.Lock()
	region.cut = true
	region.mu.Unlock()
	node.anyKey.dialNamed("ioredis").play(setB + " -> -TRYAGAIN: …not answered…\n" + setBRuns + "WATCH b -> -TRYAGAIN: …not answered…\nWATCH b -> -TRYAGAIN: …not answered…")
}

// Read later, it would make the WATCH seem heard from when its client had gone on over another connection.
func TestInputBehindAnOpenWatchIsReadAtOnce(t *testing.T) {
	node := startWatchRegion(t)[0]
	p := node.anyKey.dialNamed("ioredis")
	p.play("WATCH b -> OK")
	node.backend.hold()
	p.send("SET c 1", "DBSIZE")
	calls := node.backend.take(t, 1)
	node.awaitConn("it waits", func(c *conn) bool { return c.work != nil })
	p.send("PING")
	node.awaitConn("it has read ahead", func(c *conn) bool { return c.input.Bytes() > 0 })
	node.backend.answer(calls)
}

func TestAWatchIsLostWithTheReplyToItsExec(t *testing.T) {
	nodes := startWatchRegion(t)
	p := nodes[0].dialNamed("redis-py")
	p.play("WATCH b -> OK\nMULTI -> OK\nSET b 1 -> QUEUED")
	nodes[0].backend.hold()
	p.send("EXEC")
	defer nodes[0].backend.answer(nodes[0].backend.take(t, 1))
	must(t, p.Close())
	nodes[0].awaitConn("its client has gone", (*conn).departed)
	nodes[1].dialNamed("redis-py").play(setBParted)
}

func TestASecondWatchHidesNoLostOne(t *testing.T) {
	nodes := startWatchRegion(t)
	p := nodes[0].dialNamed("ioredis")
	p.play("WATCH b -> OK")
	must(t, p.Close())
	eventually(t, "it has ended", func() bool { return len(nodes[0].connections()) == 0 })
	nodes[1].dialNamed("ioredis").play("WATCH {b}2 -> OK\n" + setB + " -> -TRYAGAIN: …earlier WATCH…\nWATCH b -> OK\nWATCH {b}2 -> OK\n" + setBRuns)
	nodes[1].dialNamed("ioredis").play("WATCH b {b}2 -> OK\n" + setB + " -> -TRYAGAIN: …earlier WATCH…")
}

// The node sees the same as if a second thread had a transaction that needs no WATCH.
func TestATransactionIsRefusedOnAnOlderConnectionOfAPool(t *testing.T) {
	node := startWatchRegion(t)[0]
	p := node.dialNamed("redis-py")
	node.dialNamed("redis-py").play("WATCH b -> OK")
	p.send("MULTI", "SET b 1", "EXEC")
	p.expect("OK", "QUEUED")
	reply := p.receive().String()
	knownbug.Expect(t, "a-watch-was-lost-unnoticed", func(t testing.TB) {
		if reply == "[OK]" {
			t.Error("it ran")
		}
	})
}

// The node sees the same as if the first client had connected again.
func TestANewClientsTransactionRunsBesideASilentWatch(t *testing.T) {
	node := startWatchRegion(t)[0]
	node.dialNamed("ioredis").play("WATCH b -> OK")
	p := node.dialNamed("ioredis")
	p.send("MULTI", "SET b 1", "EXEC")
	p.expect("OK", "QUEUED")
	reply := p.receive().String()
	knownbug.Expect(t, "a-watch-was-lost-unnoticed", func(t testing.TB) {
		if reply != "[OK]" {
			t.Error(reply)
		}
	})
}

func TestALoneGatewayRunsFirstTransactionsIfItsRegionHasNeverHadAWatch(t *testing.T) {
	node := startWatchRegion(t)[0]
	n := node.options.Backend.(*watchNode)
	n.region.mu.Lock()
	n.region.cut, n.exchange.Unwatched = true, func() bool { return true }
	n.region.mu.Unlock()
	node.anyKey.dialNamed("ioredis").play(setBRuns + "WATCH b -> -TRYAGAIN: …not answered…")
}

// rueidis gives a dedicated connection back to its pool as it is.
func TestAWatchThatWasLeftInAPoolStrandsNobody(t *testing.T) {
	r := startRoutedRig(t, nil)
	for _, port := range []*rig{r.rig, r.anyKey} {
		port.dialNamed("rueidis").play("WATCH a -> OK\nWATCH b -> -CROSSSLOT…\nWATCH c -> OK\nWATCH b -> OK\n" +
			setB + " -> -TRYAGAIN: …another slot…\nWATCH b -> OK\n" + setBRuns)
	}
}

func TestFailedWatchesDropNoEarlierOne(t *testing.T) {
	startRig(t, nil).dial().play("WATCH b -> OK\nWATCH a -> -CROSSSLOT…\nWATCH c d -> -CROSSSLOT…\nWATCH {b}2 -> OK\n" + setB + " -> -TRYAGAIN…")
}

func TestAnUnknownLibraryLosesAWatchOnlyWithItsNode(t *testing.T) {
	nodes := startWatchRegion(t)
	closed, there := nodes[0].dialNamed("unknown"), nodes[1].dialNamed("unknown")
	closed.play("WATCH b -> OK")
	there.play(setBRuns)
	must(t, closed.Close())
	eventually(t, "its connection has ended", func() bool { return len(nodes[0].connections()) == 0 })
	nodes[0].dialNamed("unknown").play("WATCH c -> OK")
	nodes[0].changeExchange(func(n *watchNode) {
		n.exchange = watches.Exchange{Ledger: watches.NewLedger(n.Random()), Env: n, Up: n.exchange.Up, Watched: n.exchange.Watched}
		n.exchange.Place([]topology.NodeID{0, 1}, nil)
	})
	there.play(setBRuns + multi("SET c 1") + " -> -TRYAGAIN: …without a WATCH…")
	nodes[1].dialNamed("go-redis").play(multi("SET c 1") + " -> [OK]")
}

func (r routedRig) changeExchange(change func(*watchNode)) {
	n := r.options.Backend.(*watchNode)
	n.region.mu.Lock()
	defer n.region.mu.Unlock()
	change(n)
}

func TestAConnectionThatHasOutlivedACellsNodesIsRefused(t *testing.T) {
	nodes := startWatchRegion(t)
	routed, standalone := nodes[0].dialNamed("ioredis"), nodes[0].anyKey.dialNamed("ioredis")
	routed.play(setBRuns)
	standalone.play(setBRuns)
	for _, node := range nodes {
		node.changeExchange(func(n *watchNode) { n.exchange.Forgetful, n.exchange.StartedAt = true, n.Now() })
	}
	routed.play(setB + " -> -TRYAGAIN: …restarted…\n" + setB + " -> -TRYAGAIN: …restarted…")
	standalone.play(setBRuns)
}

// The third connection's open transaction keeps the stop from ending.
func TestTheTimeForWhichAStopHoldsATransactionCountsTowardItsDoubt(t *testing.T) {
	nodes := startWatchRegion(t)
	region := nodes[0].options.Backend.(*watchNode).region
	nodes[0].dialNamed("redis-py").play("WATCH b -> OK")
	held, busy := nodes[1].dialNamed("redis-py"), nodes[1].dialNamed("redis-py")
	busy.play("MULTI -> OK")
	conns := nodes[1].connections()
	c := conns[slices.IndexFunc(conns, func(c *conn) bool {
		return c.socket.RemoteAddr().String() == held.LocalAddr().String()
	})]
	stopped := nodes[1].beginStop()
	locked := func(f func() bool) func() bool {
		return func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return f()
		}
	}
	eventually(t, "it is held", locked(c.held))
	held.send("MULTI", "SET b 1", "EXEC")
	eventually(t, "its transaction waits", locked(func() bool {
		if c.work != nil {
			c.input.NewestAt -= watches.DoubtTime // whenever the round ends
		}
		return c.work != nil
	}))
	held.expect("OK", "QUEUED", "-TRYAGAIN: …without a WATCH…")
	region.mu.Lock()
	if region.now > 0 {
		t.Errorf("it was in doubt for another %v", region.now)
	}
	region.mu.Unlock()
	must(t, errors.Join(held.Close(), busy.Close(), <-stopped))
}
