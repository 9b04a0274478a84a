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

func TestRoundsAreAsWideAsTheRoundTripAllows(t *testing.T) {
	for trip := time.Duration(0); trip < 300*ms; trip += ms / 2 {
		width := newRound(pairAt(trip), 0).width
		if width > maxWidth || width > trip/minRounds+3*ms || trip <= 65*ms && trip+width+workTime > targetLatency {
			t.Errorf("at %v they are %v wide", trip, width)
		}
		if trip >= 30*ms && trip <= 60*ms && width < 7*ms {
			t.Errorf("at %v they are only %v wide", trip, width)
		}
	}
}

func TestAQuietNodeProposesAndSyncsAtOnce(t *testing.T) {
	r, now := busyRound(60*ms, 0, 0)
	now += 100 * ms
	for range 20 {
		now += 30 * ms
		r.pass(now, now)
		if r.proposeAt(cell.Pressing, now) > now || !r.takesWrites(now) {
			t.Fatal("the proposal waits")
		}
		r.charge(now)
		if r.proposed(1, ms, now); r.syncAt(false, now) > now {
			t.Fatal("the sync waits")
		}
		r.syncing(now)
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
			arrived := sent + ms/4 + trip/2 // it leaves as it is proposed
			partner.beatAt, partner.owedUntil = 0, arrived+time.Second
			partner.pass(arrived-ms, arrived-ms)
			if at := partner.proposeAt(cell.Awaited, arrived); at != partner.beatAt || at-arrived > commitAllowance {
				t.Errorf("at %v, it comes %v before", trip, partner.beatAt-arrived)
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

func TestSlowCommitsHalveTheRounds(t *testing.T) {
	r, now := busyRound(60*ms, 0, 0)
	r.proposed(1, commitAllowance+ms, now)
	now = r.beatAt
	if r.pass(now, now); r.beatAt-now > r.width/2+time.Microsecond {
		t.Fatalf("the next round is %v later", r.beatAt-now)
	}
}

func TestASyncWaitsOnlyForTheLastRoundsSources(t *testing.T) {
	const self, neighbour = 1, 2
	r, now := busyRound(60*ms, 0, 0)
	r.proposed(self, 2*ms, now)
	r.heard(neighbour, musterTime, now)
	r.syncing(now)
	if at := r.syncAt(false, now); at <= now+r.width {
		t.Fatalf("what nobody waits for is synced after %v", at-now)
	}
	now += r.width
	if r.proposed(self, 2*ms, now); r.syncAt(false, now) != now+ms {
		t.Fatalf("the sync waits %v for a neighbour that has yet to send", r.syncAt(false, now)-now)
	}
	if r.heard(neighbour, musterTime, now); r.syncAt(false, now) > now {
		t.Fatal("the sync waits although all have sent")
	}
}
