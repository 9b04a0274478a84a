package server

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const slotB, slotC = 3300, 7365

func (r *rig) watched(slot topology.Slot) (is bool) {
	r.WithWatches(func(watched func(topology.Slot) bool) { is = watched(slot) })
	return is
}

func TestASlotIsWatchedUntilItsTransactionEnds(t *testing.T) {
	r := startRoutedRig(t, nil)
	for _, ending := range []string{multi("SET b 1") + " -> [OK]", "UNWATCH -> OK", "MULTI -> OK\nDISCARD -> OK", "QUIT -> OK"} {
		p := r.dialNamed("ioredis")
		if p.play("WATCH b -> OK\nWATCH {b}2 -> OK"); !r.watched(slotB) {
			t.Fatal("the slot is not watched")
		}
		p.play(ending)
		eventually(t, "the slot is let go after "+ending, func() bool { return !r.watched(slotB) })
	}
}

func TestAnUnknownLibrarysWatchKeepsItsSlot(t *testing.T) {
	r := startRoutedRig(t, nil)
	if r.dialNamed("shop").play("WATCH b -> OK"); !r.watched(slotB) {
		t.Fatal("maps may turn under the open WATCH")
	}
}

func TestASlotIsLetGoWhenItsWatcherHangsUp(t *testing.T) {
	r := startRoutedRig(t, nil)
	for _, opening := range []string{"WATCH b -> OK", "WATCH b -> OK\nMULTI -> OK\nSET b 1 -> QUEUED"} {
		p := r.dialNamed("ioredis")
		if p.play(opening); !r.watched(slotB) {
			t.Fatal("the slot is not watched")
		}
		_ = p.Close()
		eventually(t, "the slot is let go", func() bool { return !r.watched(slotB) })
	}
}

func TestARedirectedWatchLeavesAnOpenOneItsSlot(t *testing.T) {
	r := startRoutedRig(t, nil)
	if r.dialNamed("ioredis").play("WATCH b -> OK\nGET b -> nil\nWATCH c -> " + movedC); !r.watched(slotB) {
		t.Fatal("maps may turn under the open WATCH")
	}
}

func TestAWatchIsTakenOnlyWhereMapsSendItsExec(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxTurnTime = 0 })
	for _, phase := range []topology.Phase{topology.Leaderless, topology.Turning} {
		r.backend.turn(1, 3, 2, phase)
		r.dialNamed("ioredis").play("WATCH c -> " + movedC)
	}
	r.backend.turn(1, 2, 2, topology.Settled)
	layout := *r.backend.Layout()
	layout.Shards = append([]topology.ShardLayout(nil), layout.Shards...)
	layout.Shards[1].Kept = map[topology.Slot]topology.Endpoint{slotC: portOf(3, 10)}
	r.backend.layout.Store(&layout)
	r.dialNamed("shop").play(`WATCH c -> OK
		CLUSTER SLOTS -> [[0 4095 …] [4096 7364 ["127.0.0.1" 12 …]] [7365 7365 ["127.0.0.1" 13 …]] [7366 8191 ["127.0.0.1" 12 …]] …]`)
}

func TestANewPrimaryLetsEarlierRequestsPass(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.FetchTime = time.Hour })
	barriers := make(chan barrier, 8)
	r.backend.barriers.Store(&barriers)
	p, other := r.dialNamed("ioredis"), r.dialNamed("go-redis") // which awaits all that it sends, and so never waits
	heldUp := func(key, value string, redirecting bool) {
		t.Helper()
		p.send("GET " + key)
		select {
		case b := <-barriers:
			other.play("SET " + key + " " + value + " -> OK")
			b.done(topology.Drained{Redirecting: redirecting})
		case <-time.After(time.Minute):
			t.Fatalf("%s was not held up", key)
		}
		p.expect(`"` + value + `"`)
	}
	r.backend.turn(1, 3, 2, topology.Turning)
	heldUp("c", "before-the-news", false)
	r.backend.turn(1, 3, 3, topology.Settled)
	r.backend.turn(3, 3, 3, topology.Settled)
	heldUp("c", "first", false)
	p.play(`GET c -> "first"`)
	heldUp("a", "redirected", true) // as it may be turned for each shard at another time
	heldUp("a", "with-a-new-map", false)
}

func TestADrainWaitsForWhatIsPassedOn(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime = time.Hour })

	p := r.dialNamed("ioredis")
	r.backend.turn(1, 2, 2, topology.Turning) // so that nothing is redirected
	r.backend.hold()
	p.send("INCR c", "INCR c")
	calls, drained := r.backend.take(t, 2), make(chan topology.Drained)
	go func() { drained <- r.Drain() }()
	select {
	case <-drained:
		t.Fatal("it did not wait")
	case <-time.After(50 * time.Millisecond):
	}
	r.backend.answer(calls)
	<-drained
}

func TestADrainDoesNotWaitForABlockingRead(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime = time.Hour })
	blocked := r.dialNamed("ioredis")
	blocked.send("PING", "BLPOP b 0", "PING")
	blocked.expect("PONG")
	if r.Drain().Redirecting {
		t.Error("it reports a redirect")
	}
}
