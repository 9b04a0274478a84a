package server

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// In the rig, 127.0.0.1 is given the node at port 1, and the other leader is at port 2.
const soleNode, otherLeader = `["127.0.0.1" 1 "…" []]`, `["127.0.0.1" 2 "…" []]`

func TestNoSlotOfIoredisHasAReplica(t *testing.T) {
	for _, greeting := range []string{"CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETINFO LIB-NAME iovalkey", "CLIENT SETNAME ioredis-cluster(refresher)"} {
		for self := range 3 {
			p := startRig(t, func(o *Options, _ *limits) { o.Self = o.Cluster.Nodes[self] }).dial()
			p.play(greeting + " -> OK\nCLUSTER SLOTS -> [[0 0 " + soleNode + " " + otherLeader + "] [0 16383 " + soleNode + "]]")
		}
	}
}

func TestAnUnknownLibrarySeesOnePrimaryInEveryView(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) { o.Self = o.Cluster.Nodes[1] })
	for _, greeting := range []string{"HELLO 2", "CLIENT SETNAME shop", "CLIENT SETINFO LIB-NAME shop"} {
		r.dial().play(greeting + ` -> …
			CLUSTER SLOTS -> [[0 16383 ` + soleNode + " " + otherLeader + `]]
			CLUSTER SHARDS -> [["slots" [0 16383] "nodes" [[…"port" 1 …"master"…] […"port" 2 …"replica"…]]]]
			CLUSTER NODES -> "… 127.0.0.1:1@0 master - 0 0 1 connected 0-16383\n… 127.0.0.1:2@0 myself,slave … 0 0 1 connected\n"`)
	}
}

func TestNodeRedisIsNotTurnedFromANodeThatItUses(t *testing.T) {
	const greeting = "CLIENT SETINFO LIB-NAME node-redis -> OK\n"
	r := startRig(t, nil) // whose node leads nothing, and so ranks last
	asking := r.dial()
	r.dial().play("CLIENT SETINFO LIB-NAME ioredis -> OK")
	asking.play(greeting + "CLUSTER SLOTS -> [[0 0 " + otherLeader + "] [0 16383 " + soleNode + "]]")
	r.dial().play(greeting)
	asking.send("CLUSTER SLOTS")
	if view := asking.receive(); view.Len != 2 {
		t.Errorf("it has more than one other node to ask: %s", view)
	}
	asking.play("CLUSTER SLOTS -> [[0 0 " + soleNode + `] [0 16383 ["127.0.0.1" 3 "…" []]]]`)
}

func TestALibraryThatKeepsToOneSlotSeesTheLeaders(t *testing.T) {
	startRig(t, nil).dial().play("HELLO 3 -> …\nCLIENT SETINFO LIB-NAME rueidis -> OK\nCLUSTER SLOTS -> [[0 4095 …")
}

func TestAClientThatSaysNothingAboutItselfSeesOnePrimary(t *testing.T) {
	p := startRig(t, nil).dial()
	knownbug.Expect(t, "cluster-clients-lose-their-order", func(t testing.TB) {
		if p.send("CLUSTER SLOTS"); p.receive().Len > 1 {
			t.Error("it is shown every leader, and so can send one key's commands to two")
		}
	})
}

func TestAnIoredisThatWouldPickAnyReplicaIsShownOne(t *testing.T) {
	r := startRig(t, nil)
	r.backend.allLead.Store(true)
	for greeting, replicas := range map[string]int{
		"CLIENT SETNAME ioredis-cluster(refresher) -> OK":                            1,
		"CLIENT SETINFO LIB-NAME ioredis -> OK\nCLIENT SETINFO LIB-VER 5.11.1 -> OK": 1,
		"CLIENT SETINFO LIB-NAME ioredis -> OK\nCLIENT SETINFO LIB-VER 6.2.0 -> OK":  2,
	} {
		p := r.dial()
		p.play(greeting)
		p.send("CLUSTER SLOTS")
		if view := p.receive(); view.Next().Len != 3+replicas {
			t.Errorf("after %q, it is not shown %d", greeting, replicas)
		}
	}
}

const (
	ioredisRefresher = "CLIENT SETNAME ioredis-cluster(refresher) -> OK\nREADONLY -> OK"
	namesAnother     = "CLUSTER SLOTS -> [[0 0 …] [0 16383 " + soleNode + "]]"
	namesItself      = `CLUSTER SLOTS -> [[0 0 …] [0 16383 ["127.0.0.1" 3 "…" []]]]`
)

// startReplicaRig's node leads nothing, and so ranks last.
func startReplicaRig(t *testing.T) *rig {
	return startRig(t, func(_ *Options, l *limits) { l.fallbackTime = time.Hour })
}

func TestIoredisIsNotTurnedFromAReplicaThatItUses(t *testing.T) {
	r := startReplicaRig(t)
	for _, use := range []string{"GET k -> …", "SET k v -> OK", "WATCH k -> OK"} {
		asking, using := r.dial(), r.dial()
		r.dial().play(ioredisRefresher)
		asking.play(ioredisRefresher + "\n" + namesAnother)
		using.play("READONLY -> OK\ninfo -> …\n" + use)
		asking.play(namesItself)
		using.play("READWRITE -> OK")
		asking.play(namesAnother)
	}
}

func TestIoredisIsNotTurnedToAReplicaThatItDoesNotUse(t *testing.T) {
	r := startReplicaRig(t)
	r.dial().play("info -> …\nREADONLY -> OK\nPING -> PONG")
	r.dial().play("info -> …\nSET k v -> OK\nREADONLY -> OK") // a former primary
	r.dial().play(ioredisRefresher + "\n" + namesAnother)
}

func TestAnOldFallbackTurnsNoOtherIoredis(t *testing.T) {
	r := startReplicaRig(t)
	using := r.dial()
	using.play("info -> …\nREADONLY -> OK\nSET k v -> OK")
	for _, c := range r.connections() {
		id := *c.identity.Load()
		id.fellBack = id.fellBack.Add(-time.Hour)
		c.identity.Store(&id)
	}
	using.play("SET k v -> OK\nREADWRITE -> OK\nREADONLY -> OK\nSET k v -> OK")
	r.dial().play(ioredisRefresher + "\n" + namesAnother)
}

func TestAFreshFallbackTurnsNoOtherIoredis(t *testing.T) {
	r := startReplicaRig(t)
	r.dial().play("info -> …\nREADONLY -> OK\nSET k v -> OK")
	other := r.dial() // of a process that uses the node at port 1
	other.play(ioredisRefresher)
	knownbug.Expect(t, "ioredis-primary-flips", func(t testing.TB) {
		other.send("CLUSTER SLOTS")
		if view := other.receive().String(); strings.Contains(view, `[0 16383 ["127.0.0.1" 3 `) {
			t.Error("it is turned from a healthy node")
		}
	})
}
