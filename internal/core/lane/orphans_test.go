package lane

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// Lane 0 follows a handoff at position 2 of lane 1, and lane 2 one in that entry of lane 0.
func TestAnEntryOfFormat4KnowsWhetherItsHandoffWasLost(t *testing.T) {
	for _, modern := range []Position{1, 2, 3} {
		follower, left, next := final(batch(first, Point{}, first, first, first)), final(batch(second, Point{}, second, second, second)), final(batch(third, Point{}, third))
		left.Lane, next.Lane = 1, 2
		follower.Entries[1].After = []Handoff{{Lane: 1, Point: Point{Position: 2}}}
		next.Entries[0].After = []Handoff{{Lane: 0, Point: Point{Position: 2}}}
		left.Entries = left.Entries[:modern]
		left.Final = modern
		for _, e := range []*Entry{&follower.Entries[2], &left.Entries[modern-1]} {
			e.Opens, e.Payload = true, modernOpening
		}
		s, _ := stateWith(t, follower, left, next)
		var orphans []ID
		for id, _, ok := s.Next(0); ok; id, _, ok = s.Next(0) {
			if s.Orphaned(id) {
				orphans = append(orphans, id)
			}
			restarted := new(State)
			if err := wire.Decode(wire.Append(nil, s), restarted); err != nil {
				t.Fatal(err)
			}
			s = restarted
		}
		want := []ID{0, 2}
		if modern > 2 {
			want = nil
		}
		if !slices.Equal(orphans, want) || s.Applied() != (Vector{3, modern, 1}) {
			t.Errorf("with an opening at %d, lanes %v had orphans, and %v is applied", modern, orphans, s.Applied())
		}
		loading, _ := stateWith(t, follower, left, next)
		if loading.Loaded(s.Summary()); loading.Orphaned(2) != s.Orphaned(2) || !loading.Modern(1, modern) {
			t.Errorf("with an opening at %d, a copy differs from its source", modern)
		}
	}
}
