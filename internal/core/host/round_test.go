package host

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/cell"
)

func TestAnIdleNodeProposesAndSyncsAtOnce(t *testing.T) {
	r, now := round{began: time.Hour, synced: true}, 2*time.Hour
	if r.proposeAt(cell.Pressing, now) > now {
		t.Fatal("the proposal waits")
	}
	if r.propose(now); r.syncAt() > now {
		t.Fatal("the sync waits")
	}
}

func TestARoundWaitsOnlyForNeighboursThatWereInStep(t *testing.T) {
	const punctual, late = 2, 3
	r, now := round{synced: true}, time.Hour
	r.heard(punctual, now)
	if r.proposeAt(cell.Leisurely, now) > now {
		t.Fatal("the node does not join its neighbour's round")
	}
	r.propose(now)
	r.synced = true
	r.heard(late, now+2*musterTime)
	if at := r.proposeAt(cell.Pressing, now); at != now+roundInterval {
		t.Fatalf("the next round is %v later", at-now)
	}

	now += roundInterval
	if r.propose(now); r.syncAt() != now+musterTime {
		t.Fatalf("the sync waits %v for a neighbour that has yet to send", r.syncAt()-now)
	}
	if r.heard(punctual, now+musterTime/4); r.syncAt() > now {
		t.Fatal("the sync waits for the neighbour that was late")
	}
}

func TestAnotherRegionsBatchSetsThePace(t *testing.T) {
	r, began := round{synced: true}, time.Hour
	r.propose(began)
	r.synced = true

	justAfter := began + musterTime/2
	if r.proposeAt(cell.Awaited, justAfter) > justAfter {
		t.Fatal("a batch that just missed the round waits for the next")
	}
	if r.propose(justAfter); r.began != began {
		t.Fatal("it begins a round, which puts the node out of step with its neighbours")
	}
	later := began + 2*musterTime
	if at := r.proposeAt(cell.Awaited, later); at <= later || at >= r.proposeAt(cell.Pressing, later) {
		t.Fatalf("a later batch is proposed %v into the round", at-began)
	}
}
