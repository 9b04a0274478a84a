package host

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
)

const ms = time.Millisecond

func pairAt(trip time.Duration) *topology.Cluster {
	return &topology.Cluster{Regions: []string{"a", "b"}, RTT: [][]time.Duration{{0, trip}, {trip, 0}}}
}

// busyRound returns the round of a node that has just proposed on a beat, and when it did.
func busyRound(trip time.Duration, region topology.Region, dateAhead time.Duration) (r round, now time.Duration) {
	r, now = newRound(pairAt(trip), region), time.Hour
	for range 5 {
		now = max(now, r.beatAt)
		r.charge(now)
		r.pass(now, now+dateAhead)
	}
	return r, now
}

func TestRoundsAreAsWideAsTheirPairsSlackAllows(t *testing.T) {
	const far = 60 * ms
	for near := time.Duration(0); near <= far; near += ms / 2 {
		cluster := &topology.Cluster{Regions: []string{"a", "b", "c", "d"}, RTT: [][]time.Duration{
			{0, far, 2 * far, 2 * far}, {far, 0, 2 * far, 2 * far}, {2 * far, 2 * far, 0, near}, {2 * far, 2 * far, near, 0},
		}}
		narrow, wide := newRound(cluster, 0).width, newRound(cluster, 2).width
		if narrow < 3500*time.Microsecond || narrow > minWidth {
			t.Errorf("the far pair's are %v wide", narrow)
		}
		if near+wide > far+minWidth || wide > max(near/2, minWidth) || near == 30*ms && wide < 10*ms {
			t.Errorf("at %v the near pair's are %v wide", near, wide)
		}
	}
}

func TestAQuietNodeProposesAndSyncsAtOnce(t *testing.T) {
	r, now := busyRound(60*ms, 0, 0)
	now += 100 * ms
	m := muster{width: r.width}
	for range 20 {
		now += 30 * ms
		r.pass(now, now)
		if r.proposeAt(cell.Pressing, now) > now || !r.takesWrites(now) {
			t.Fatal("the proposal waits")
		}
		r.charge(now)
		if m.heard(origin{node: 1}, ownPatience(ms), now); m.syncAt(now) > now {
			t.Fatal("the sync waits")
		}
		m.syncing(now)
	}
}

func TestBusyNodesProposeTogetherWhateverTheirOwnClocks(t *testing.T) {
	const ahead = 1234567 * time.Microsecond
	r, now := busyRound(60*ms, 0, 0)
	other, then := busyRound(60*ms, 0, ahead)
	at := r.proposeAt(cell.Pressing, now)
	if apart := (at - other.proposeAt(cell.Pressing, then) - ahead) % r.width; at != now+r.width || apart != 0 {
		t.Fatalf("the next round is %v later, and %v from a neighbour's", at-now, apart)
	}
}

func TestAPartnersBatchArrivesJustBeforeABeat(t *testing.T) {
	for _, trip := range []time.Duration{20 * ms, 30 * ms, 47 * ms, 60 * ms} {
		for region := range topology.Region(2) {
			_, sent := busyRound(trip, region, 0)
			partner, _ := busyRound(trip, 1-region, 0)
			for _, delay := range []time.Duration{ms / 10, ms, 19 * ms / 10} {
				arrived := sent + trip/2 + delay
				partner.beatAt, partner.owedUntil = 0, arrived+time.Second
				partner.pass(arrived-ms, arrived-ms)
				if at := partner.proposeAt(cell.Awaited, arrived); at != partner.beatAt || at-arrived > 2*ms {
					t.Errorf("at %v and %v late, it comes %v before", trip, delay, partner.beatAt-arrived)
				}
			}
		}
	}
}

func TestABatchBetweenBeatsIsProposedAtOnceAndAlone(t *testing.T) {
	r, now := busyRound(60*ms, 0, 0)
	if now += ms; r.proposeAt(cell.Awaited, now) > now || r.takesWrites(now) {
		t.Fatal("it waits, or brings on the node's own writes")
	}
}

func TestASyncWaitsOnlyForTheLastRoundsSources(t *testing.T) {
	expectSyncToWaitFor(t, origin{node: 2})
	expectSyncToWaitFor(t, origin{node: 1, part: 1})
}

func expectSyncToWaitFor(t *testing.T, neighbour origin) {
	r, now := busyRound(60*ms, 0, 0)
	self, m := origin{node: 1}, muster{width: r.width}
	m.heard(self, ownPatience(2*ms), now)
	m.heard(neighbour, musterTime, now)
	m.syncing(now)
	if at := m.syncAt(now); at <= now+r.width {
		t.Fatalf("what nobody waits for is synced after %v", at-now)
	}
	now += r.width
	if m.heard(self, ownPatience(2*ms), now); m.syncAt(now) != now+ms {
		t.Fatalf("the sync waits %v for a neighbour that has yet to send", m.syncAt(now)-now)
	}
	if m.heard(neighbour, musterTime, now); m.syncAt(now) > now {
		t.Fatal("the sync waits although all have sent")
	}
}

func TestWhereCommitsOutlastTwoBeatsALateBatchWaitsForTheNext(t *testing.T) {
	now := time.Hour
	r := round{width: minWidth, beatAt: now + 3*ms, owedUntil: now + 8*minWidth}
	for commitTime, want := range map[time.Duration]time.Duration{3 * ms: now, 2 * minWidth: r.beatAt} {
		if r.commitTime = commitTime; r.proposeAt(cell.Awaited, now) != want {
			t.Errorf("with commits of %v, it waits for %v", commitTime, r.proposeAt(cell.Awaited, now)-now)
		}
	}
}
