package config

import "testing"

func TestAUserMovesHomesUnlessItsEntrySaysNot(t *testing.T) {
	var p problems // of their names and hashes
	for i, u := range convertUsers(&p, []user{{}, {Moves: new(true)}, {Moves: new(false)}}) {
		if u.NoMove != (i == 2) {
			t.Errorf("user %d has NoMove %v", i, u.NoMove)
		}
	}
}
