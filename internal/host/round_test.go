package host

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/cell"
)

func TestAnIdleNodeProposesAndSyncsAtOnce(t *testing.T) {
	r, now := round{began: time.Hour, synced: true}, 2*time.Hour
	if r.proposeAt(cell.Pressing) > now {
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
	if r.proposeAt(cell.Leisurely) > now {
		t.Fatal("the node does not join its neighbour's round")
	}
	r.propose(now)
	r.synced = true
	r.heard(late, now+2*musterTime)
	if at := r.proposeAt(cell.Pressing); at != now+roundInterval {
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
