package node

import (
	"testing"
	"time"
)

func TestUsersStayAwayUntilTheLastShardHasCaughtUp(t *testing.T) {
	const turn = 2 * time.Second
	var a absence
	now := time.Hour
	for _, step := range []struct {
		what                      string
		after                     time.Duration
		failed, abroad, lanesAway int
		away                      bool
	}{
		{"the whole cluster is starting", 0, 12, 0, 0, true},
		{"it has started", time.Second, 0, 0, 0, false},
		{"two cells are down", 0, 0, 2, 0, false},
		{"the region has just started", time.Second, 8, 4, 0, true},
		{"most shards have caught up", time.Second, 0, 1, 12, true},
		{"all have, but a lane is away", time.Second, 0, 0, 1, true},
		{"that is back", time.Second, 0, 0, 0, true},
		{"the process's turn is near", turn - 1, 0, 0, 0, true},
		{"it has come", 1, 0, 0, 0, false},
		{"a cell is down", time.Second, 0, 1, 0, false},
		{"the region is behind again", time.Second, 0, 12, 0, true},
		{"one shard never catches up", returnTime, 0, 1, 1, false},
	} {
		if now += step.after; a.lasts(finding{12, step.failed, step.abroad, step.lanesAway}, turn, now) != step.away {
			t.Errorf("%s, and users stay away is %v", step.what, !step.away)
		}
	}
}
