package node

import (
	"testing"
	"time"
)

func TestUsersStayAwayUntilTheLastShardHasCaughtUp(t *testing.T) {
	var a absence
	now := time.Hour
	for _, step := range []struct {
		what           string
		after          time.Duration
		failed, abroad int
		away           bool
	}{
		{"two cells are down", 0, 0, 2, false},
		{"the region has just started", time.Second, 8, 4, true},
		{"most shards have caught up", time.Second, 0, 1, true},
		{"all have", time.Second, 0, 0, false},
		{"a cell is down", time.Second, 0, 1, false},
		{"the region is behind again", time.Second, 0, 12, true},
		{"one shard never catches up", returnTime, 0, 1, false},
	} {
		if now += step.after; a.lasts(12, step.failed, step.abroad, now) != step.away {
			t.Errorf("%s, and users stay away is %v", step.what, !step.away)
		}
	}
}
