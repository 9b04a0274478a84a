package cluster

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

func TestANodeDiesOrFreezes(t *testing.T) {
	w := start(t)
	for _, f := range []struct{ verb, undo string }{{"kill", "start"}, {"pause", "resume"}, {"wipe", "start"}} {
		keys := newKeys(usEast)
		w.incrementAll(usEast, keys...)
		before, leader := w.route(usEast, keys[0]), w.leaderOf(usEast, keys[0])
		w.fault(f.verb, leader)
		w.incrementAll(w.followersOf(usEast, leader)[0], keys...)
		time.Sleep(history.StalenessBound) // time enough for a takeover to show
		if after := w.route(euWest, keys[0]); after != before {
			t.Errorf("%s of one node changed the route from %v to %v", f.verb, before, after)
		}
		w.fault(f.undo, leader)
		w.expectAll(leader, "session", 2, keys...)
		w.awaitReady()
	}
}

func TestAHomeLosesBothFollowers(t *testing.T) {
	w := start(t)
	key := newKey(usWest)
	w.incrementAll(usWest, key)
	// With Europe stopped nobody can take over, yet us-east would still be a partner.
	w.fault("pause", euWest, euNorth)
	w.incrementAll(usWest, key)
	leader := w.leaderOf(usWest, key)
	w.fault("pause", w.followersOf(usWest, leader)...)
	w.expectNoConfirmation(leader, key)
	w.fault("resume", usWest, euWest, euNorth)
	w.incrementAll(usWest, key)
}

// expectNoConfirmation keeps writing for longer than any lease or timeout.
func (w world) expectNoConfirmation(at, key string) {
	w.Helper()
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(10 * time.Millisecond) {
		if err := w.do(at, "INCR", key).Err(); !hasCode(err, "TRYAGAIN") && !hasCode(err, "UNKNOWN") {
			w.Fatalf("a write that cannot be made durable gave %v", err)
		}
	}
}

func TestEveryNodeCrashesAtOnce(t *testing.T)    { testEveryNodeStops(t, "kill") }
func TestEveryNodeLosesPowerAtOnce(t *testing.T) { testEveryNodeStops(t, "power-off") }

func testEveryNodeStops(t *testing.T, verb string) {
	w := start(t)
	w.underLoad(func() {
		var keys []string
		for _, region := range w.cluster.Regions {
			keys = append(keys, newKeys(region)...)
		}
		w.incrementAll(euWest, keys...)
		w.fault(verb, w.cluster.Regions...)
		w.fault("start", w.cluster.Regions...)
		w.expectEverywhere(1, keys...)
	})
}

func TestARestoreFromAnOldBackup(t *testing.T)           { testRestore(t, "start") }
func TestARestoreFromAnOldBackupAndAReboot(t *testing.T) { testRestore(t, "reboot") }

func testRestore(t *testing.T, verb string) {
	w := start(t)
	w.underLoad(func() {
		for _, victim := range []string{w.cluster.NodesOf(usEast)[0].Name, usEast} {
			keys := append(newKeys(usEast), newKeys(usWest)...)
			w.incrementAll(usEast, keys...)
			w.must(w.cluster.SaveDisks(victim))
			w.awaitReady()
			w.incrementAll(usEast, keys...)
			w.must(w.cluster.RestoreDisks(victim))
			w.fault(verb, victim)
			// The first answers are the ones that an old disk could spoil.
			w.expectAll(victim, "session", 2, keys...)
			w.expectAll(victim, "strong", 2, keys...)
			w.awaitReady()
		}
	})
}
