package server

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// The key b is in the first shard, c in the second and a in the last. The rig's node leads only the first.
const movedC = "-MOVED 7365 127.0.0.1:12"

// setLayout has the rig's nodes lead the shards, by their ids.
func (b *fakeBackend) setLayout(direct bool, leaders func(topology.Shard) topology.NodeID) {
	layout := &topology.Layout{Serial: 1, Direct: direct}
	for shard := range topology.Shard(b.cluster.Shards) {
		id := leaders(shard)
		layout.Shards = append(layout.Shards, topology.ShardLayout{Leader: portOf(id, 0), Primary: portOf(id, 10), Phase: topology.Settled})
	}
	for id := range topology.NodeID(3) {
		layout.AnyKeyPorts, layout.Running = append(layout.AnyKeyPorts, portOf(id+1, 0)), append(layout.Running, portOf(id+1, 10))
	}
	b.layout.Store(layout)
}

func portOf(id topology.NodeID, offset int) topology.Endpoint {
	return topology.Endpoint{Node: id, Addr: fmt.Sprint("127.0.0.1:", int(id)+offset)}
}

// turn moves a shard's lead, and puts it in a phase.
func (b *fakeBackend) turn(shard topology.Shard, leader, primary topology.NodeID, phase topology.Phase) {
	layout := *b.Layout()
	layout.Serial, layout.Shards = layout.Serial+1, append([]topology.ShardLayout(nil), layout.Shards...)
	layout.Shards[shard] = topology.ShardLayout{Leader: portOf(leader, 0), Primary: portOf(primary, 10), Phase: phase, Turned: layout.Serial}
	b.layout.Store(&layout)
}

// A routedRig dials its cluster port.
type routedRig struct {
	*rig
	anyKey *rig
}

func startRoutedRig(t *testing.T, adjust func(*limits)) routedRig {
	r := startRig(t, func(o *Options, l *limits) {
		if o.Self.ClusterAddr, l.AwaitedCalls = "127.0.0.1:13", 0; adjust != nil {
			adjust(l)
		}
	})
	r.backend.setLayout(true, func(shard topology.Shard) topology.NodeID { return []topology.NodeID{3, 2, 1, 2}[shard] })
	return openClusterPort(t, r)
}

func openClusterPort(t *testing.T, r *rig) routedRig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = r.ServeCluster(listener) }()
	routed := *r
	routed.addr = listener.Addr().String()
	return routedRig{&routed, r}
}

// dialNamed opens as a library does, or says nothing if it has no name.
func (r *rig) dialNamed(library string) *peer {
	p := r.dial()
	if library != "" {
		p.play("HELLO 2 -> …\nCLIENT SETINFO LIB-NAME " + library + " -> OK")
	}
	return p
}

// Each redirect is then due at once, so that its absence shows something.
func eager(l *limits) { l.RedirectInterval = 0 }

func TestEveryClientIsShownTheClusterPorts(t *testing.T) {
	r := startRoutedRig(t, nil)
	for _, port := range []*rig{r.rig, r.anyKey} {
		for _, library := range []string{"", "go-redis", "node-redis", "rueidis", "shop"} {
			port.dialNamed(library).play(`
				CLUSTER SLOTS -> [[0 4095 ["127.0.0.1" 13 "…" []]] [4096 8191 ["127.0.0.1" 12 …]] [8192 12287 ["127.0.0.1" 11 …]] [12288 16383 …]]
				CLUSTER SHARDS -> [["slots" [0 4095] "nodes" [["id" "…" "port" 13 …]]] ["slots" [4096 8191 12288 16383] …] ["slots" [8192 12287] …]]
				CLUSTER NODES -> "… 127.0.0.1:13@0 myself,master - 0 0 1 connected 0-4095\n… 127.0.0.1:12@0 master - 0 0 1 connected 4096-8191 12288-16383\n…"
				CLUSTER INFO -> "cluster_state:ok\r\n…cluster_known_nodes:3\r\ncluster_size:3\r\n…"
				HS.LAYOUT -> [[0 4095 ["127.0.0.1" 3 "…" []]] [4096 8191 ["127.0.0.1" 2 …]] …]`)
		}
	}
}

func TestWithoutClusterPortsAMapNamesOnlyThePortThatIsAsked(t *testing.T) {
	r := startRoutedRig(t, eager)
	r.backend.setLayout(false, func(topology.Shard) topology.NodeID { return 1 })
	r.dial().play("info -> …\nREADONLY -> OK\nSET k v -> OK") // what other clients do changes nothing
	for number, port := range map[int]*rig{13: r.rig, 3: r.anyKey} {
		for _, library := range []string{"", "go-redis", "ioredis", "node-redis", "rueidis", "shop"} {
			p := port.dialNamed(library)
			p.send("CLUSTER SLOTS")
			if view := p.receive(); view.Len != 1 || view.Next().Len != 3 {
				t.Errorf("%q is shown more than one node", library)
			}
			p.play(strings.ReplaceAll(`
				CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" PORT "…" []]]]
				CLUSTER SHARDS -> [["slots" [0 16383] "nodes" [["id" "…" "port" PORT …]]]]
				CLUSTER NODES -> "… 127.0.0.1:PORT@0 myself,master - 0 0 1 connected 0-16383\n"
				SET c 1 -> OK
				WATCH c -> OK`, "PORT", fmt.Sprint(number)))
		}
	}
	r.anyKey.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 3 "…" []]] [0 0 ["127.0.0.1" 3 "…" []] ["127.0.0.1" "01" "…" []] ["127.0.0.1" "03" "…" []]]]`)
}

func TestAProcessThatLeadsNothingIsStillMyself(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.backend.turn(0, 1, 1, topology.Settled)
	r.anyKey.dialNamed("shop").play(`CLUSTER NODES -> "… 127.0.0.1:13@0 myself,master - 0 0 1 connected\n…"`)
	r.dialNamed("node-redis").play(`CLUSTER SLOTS -> [[0 0 ["127.0.0.1" 13 "…" []]] [0 4095 ["127.0.0.1" 11 "…" []]] …]`)

	gateway := startRig(t, func(o *Options, _ *limits) { o.Self = topology.Node{ClientAddr: "door:7"} })
	gateway.backend.layout.Store(r.backend.Layout())
	gateway.dialNamed("shop").play(`CLUSTER NODES -> "… door:7@0 myself,master - 0 0 1 connected\n… 127.0.0.1:11@0 master …"`)
}

func TestIoredisHasOneMasterAndRoutesByTheLeaders(t *testing.T) {
	r := startRoutedRig(t, nil)
	p := r.dialNamed("ioredis")
	p.play(`CLUSTER SLOTS -> [[0 0 ["127.0.0.1" … "…" []]] [0 4095 ["" 0 "" []] ["127.0.0.1" 13 "…" []]] [4096 8191 ["" 0 "" []] ["127.0.0.1" 12 …]] …]
		HS.DO b RUN 2 INCR b -> -ERR ioredis …FCALL hs.do 1 key…
		FCALL hs.do 1 b RUN 2 INCR b -> ["…" [1]]
		FCALL hs.do 1 c RUN 2 INCR c -> ` + movedC)
	r.anyKey.dialNamed("ioredis").play(`FCALL hs.do 1 c RUN 2 INCR c -> ["…" [1]]`)
}

func TestOnlyTheClusterPortRefusesSeveralSlots(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.anyKey.dial().play("SET b 1 -> OK\nSET c 1 -> OK\nMGET b c -> [\"1\" \"1\"]")
	r.dialNamed("go-redis").play("DEL b c -> -CROSSSLOT…\nMGET b c -> -CROSSSLOT…\n" + multi("DEL b", "DEL c") + " -> -CROSSSLOT…\nMGET b {b}x -> [\"1\" nil]")
}

func TestALoneRequestIsRedirectedOnlyNowAndThen(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.RedirectInterval = time.Hour })
	r.dialNamed("node-redis").play("INCR b -> 1\nINCR c -> " + movedC + "\nINCR a -> 1\nGET b -> \"1\"")
	r.anyKey.dial().play("GET c -> nil")
}

func TestARequestIsNotRedirectedPastOneBehindIt(t *testing.T) {
	r := startRoutedRig(t, eager)
	p := r.dialNamed("ioredis")
	r.backend.hold()
	p.pipeline("INCR c -> 1\nINCR c -> 2\nGET c -> \"2\"", func() { r.backend.answer(r.backend.take(t, 3)) })
}

func TestARedirectWaitsForWhatIsStillComing(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.PassingTime = time.Hour })
	p := r.dialNamed("ioredis")
	r.backend.hold()
	p.send("INCR b", "INCR c")
	first := r.backend.take(t, 1)
	r.backend.hold()
	p.send("INCR c")
	r.awaitConn("it has arrived", func(c *conn) bool { return c.socket.Unread()+c.input.Bytes() > 0 })
	r.backend.answer(first)
	r.backend.answer(r.backend.take(t, 2))
	p.expect("1", "1", "2")
}

func TestATransactionBeginsOnlyAtThePrimary(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.RedirectInterval = time.Hour })
	p := r.dialNamed("ioredis")
	p.play("GET a -> -MOVED…") // which uses up the redirect of a plain request
	p.send("WATCH c", "MULTI", "INCR c", "INCR c", "EXEC")
	p.expect(movedC, "OK", movedC, movedC, "-EXECABORT…")
	p.play("WATCH c -> " + movedC + "\nWATCH b -> OK\n" + multi("SET b 1") + " -> [OK]")
	r.dialNamed("ioredis").play("GET a -> -MOVED…\n" + multi("INCR c") + " -> " + movedC)
	for _, library := range []string{"go-redis", "rueidis", "node-redis"} { // which keep to the connection
		r.dialNamed(library).play("WATCH c -> OK\nGET c -> …\n" + multi("SET c 1") + " -> [OK]")
	}
}

func TestAnOpenTransactionOutlastsATurnAndANewOneWaitsForIt(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.RedirectInterval, l.MaxTurnTime = 0, time.Hour })
	open, late := r.dialNamed("ioredis"), r.dialNamed("ioredis")
	open.play("WATCH b -> OK")
	r.backend.turn(0, 1, 3, topology.Turning)
	late.send("PING", "WATCH b")
	late.expect("PONG") // which leaves as the WATCH begins to wait
	r.dial().play("INCR b -> 1")
	r.backend.turn(0, 1, 1, topology.Settled)
	late.expect("-MOVED 3300 127.0.0.1:11")
	open.play("GET b -> \"1\"\n" + multi("INCR b") + " -> nil")
}

func TestNoPlainRequestIsRedirectedToACellWithoutALeader(t *testing.T) {
	r := startRoutedRig(t, eager)
	r.backend.turn(1, 2, 2, topology.Leaderless)
	r.dial().play("INCR c -> 1")
}

func TestATransactionIsNotRedirectedPastARequestBehindIt(t *testing.T) {
	p := startRoutedRig(t, eager).dialNamed("ioredis")
	p.send("MULTI", "INCR c", "EXEC", "INCR c")
	p.expect("OK", "QUEUED", "[1]", "…")
}

func TestAClientThatDoesNotAwaitItsWritesHasOnlyReadsRedirected(t *testing.T) {
	r := startRoutedRig(t, eager)
	p := r.dialNamed("node-redis")
	r.backend.hold()
	p.send("INCR b")
	first := r.backend.take(t, 1)
	r.backend.hold()
	p.send("INCR b")
	r.backend.answer(append(first, r.backend.take(t, 1)...))
	p.expect("1", "2")
	p.play("INCR c -> 1\nHS.DO c RUN 2 INCR c -> [\"…\" [2]]\nGET c -> " + movedC + "\nINCR c -> 3\nGET c -> " + movedC + "\nINCR c -> 4")
}

func TestAnotherSlotsWatchLetsNoRequestPassARedirectedOne(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.FetchTime = time.Hour })
	p := r.dialNamed("ioredis")
	p.play("INCR c -> " + movedC + "\nWATCH b -> OK")
	p.send("INCR c")
	r.Advance(topology.Redirect{ID: r.awaitHeld(t), State: topology.Answered})
	p.expect("1")
	p.play(multi("SET b 1") + " -> [OK]")
}

func TestRedisPyHasOneNodeAndIsNeverRedirected(t *testing.T) {
	r := startRoutedRig(t, eager)
	r.anyKey.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 1… "…" []]] [0 0 […] […] […] […]]]`)
	r.backend.turn(0, 1, 1, topology.Settled) // and still it stays
	r.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 13 "…" []]] [0 0 ["127.0.0.1" 13 "…" []] ["127.0.0.1" "01" "…" []] ["127.0.0.1" "02" "…" []] ["127.0.0.1" "03" "…" []]]]
		INCR c -> 1
		WATCH c -> OK
		` + multi("INCR c") + " -> [2]\n" + multi("INCR c") + " -> [3]")
	r.anyKey.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 11 "…" []]] …]`) // as at any node behind a balancer
	r.closeHeld()
	r.anyKey.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 11 "…" []]] [0 0 ["127.0.0.1" 11 "…" []] ["127.0.0.1" "02" "…" []] ["127.0.0.1" "01" "…" []]]]`)
}

func TestRedisPyMayHaveWatchedAnySlotAtAFailedNode(t *testing.T) {
	r := startRoutedRig(t, nil)
	layout := *r.backend.Layout()
	layout.Orphaned = layout.Serial
	r.backend.layout.Store(&layout)
	r.dialNamed("redis-py").play(multi("INCR b") + " -> -TRYAGAIN: a node has failed…\n" + multi("INCR b") + " -> [1]")
}

func TestIoredisKeepsTheNodesThatHaveNoSlots(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.backend.setLayout(true, func(topology.Shard) topology.NodeID { return 1 })
	layout := *r.backend.Layout()
	layout.Running = []topology.Endpoint{portOf(1, 10), portOf(3, 10), portOf(2, 10)}
	r.backend.layout.Store(&layout)
	r.dialNamed("ioredis").play(`CLUSTER SLOTS -> [[0 0 ["127.0.0.1" 11 …] ["127.0.0.1" 13 …] ["127.0.0.1" 12 …]] [0 4095 ["" 0 "" []] ["127.0.0.1" 11 …`)
}

func TestNothingStartsThatIoredisIsAboutToSendAgain(t *testing.T) {
	r := startRoutedRig(t, nil)
	p := r.dialNamed("ioredis")
	r.backend.hold()
	p.send("INCR c", "DBSIZE", "INCR c", "INCR c")
	first := r.backend.take(t, 1)
	must(t, p.Conn.(*net.TCPConn).CloseWrite())
	eventually(t, "the end has arrived", r.connections()[0].socket.HungUp)
	r.backend.answer(first)
	p.expect("1", "…", "-…", "-…")
	r.anyKey.dial().play(`GET c -> "1"`)
}

func TestASlotMapIsEncodedOnceForEachLayout(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Cluster.Shards = 1024 })
	r.backend.setLayout(true, func(shard topology.Shard) topology.NodeID { return topology.NodeID(1 + shard%3) })
	p := r.dialNamed("ioredis")
	p.send("CLUSTER SLOTS")
	p.receive()
	c, out := r.connections()[0], make([]byte, 0, 1<<20)
	if n := testing.AllocsPerRun(100, func() { r.slotMaps().OfAnyKeyPort().AppendSlots(out, c.dialect(), "host", false) }); n > 100 {
		t.Errorf("a map of 1,024 shards takes %.0f allocations", n)
	}
	r.backend.turn(0, 2, 2, topology.Settled)
	r.dial().play(`CLUSTER SLOTS -> [[0 15 ["127.0.0.1" 12 …`)
}
