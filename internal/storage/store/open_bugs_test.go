package store

import (
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// This is the case that TestASpoiledFileGivesTheRightDataOrDamage leaves out.

func TestAnOldTableOfTheSameSizeIsNoticedAtAnUpgrade(t *testing.T) {
	s := specimen{true, 0, false} // of format 4, whose sizes are fixed
	sound, want := s.files(1)
	others, _ := s.files(0)
	knownbug.Expect(t, "zeros-and-old-files-pass-for-data", func(t testing.TB) {
		for _, name := range slices.Sorted(maps.Keys(sound)) {
			if path.Ext(name) != tableSuffix || len(others[name]) != len(sound[name]) {
				continue
			}
			files := maps.Clone(sound)
			files[name] = others[name]
			if complaint := s.trySpoiled(files, want, giveUp); complaint != nil {
				t.Fatalf("%s from another store: %v", name, complaint)
			}
		}
	})
}
