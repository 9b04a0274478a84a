package dev

import (
	"errors"
	"testing"
)

func TestAMoveIsConfirmedOnlyToARegionThatAwaitsNothingElse(t *testing.T) {
	const (
		folders = "the folders that a-1 last served from (or give up the writes that only they had with `homestead declare-lost a-1` in a, `homestead declare-lost ab-1` in ab)"
		member  = "word from a-2 (if a-2 is gone for good, `homestead declare-lost a-2` in a gives up the writes that only it still has)"
	)
	for _, c := range []struct {
		region, why string
		want        bool
	}{{"a", folders, true}, {"ab", folders, true}, {"b", folders, false}, {"a", folders + "\n" + member, false}, {"a", "the election of a leader", false}} {
		if asksOnlyForFolders(c.region, errors.New(c.why)) != c.want {
			t.Errorf("%s waits for %s, and is to get the order: %t", c.region, c.why, c.want)
		}
	}
}
