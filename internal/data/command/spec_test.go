package command

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestLookupAgreesWithASearch(t *testing.T) {
	check := func(name []byte) {
		var want *Spec
		if i := slices.IndexFunc(All(), func(s *Spec) bool { return engine.Is(name, s.Name) }); i >= 0 {
			want = All()[i]
		}
		if got := Lookup(name); got != want {
			t.Fatalf("%q gives %v, want %v", name, got, want)
		}
	}
	for _, spec := range All() {
		for at := range len(spec.Name) {
			name := []byte(spec.Name)
			check(name[:at])
			check(slices.Insert(slices.Clone(name), at, name[at]))
			for b := range 256 {
				name[at] = byte(b)
				check(name)
			}
		}
	}
}
