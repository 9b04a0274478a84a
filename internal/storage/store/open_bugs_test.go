package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// This is the case that TestASpoiledFileGivesTheRightDataOrDamage leaves out.

func TestADamagedTableOfFormat4FailsNoCheckpoint(t *testing.T) {
	save := func(files folder, want content, next turn) error {
		sh := openTestShard(files.disk())
		defer func() { check(sh.store.Close()) }()
		if sh.Lost() {
			return nil
		}
		return next.take(sh, want).Freeze(nil).Write()
	}
	knownbug.Expect(t, "a-bit-in-a-footer-or-options", func(t testing.TB) {
		for _, s := range []specimen{{true, 1, true}, {true, 0, true}, {true, 0, false}} {
			sound, want := s.files(1)
			for _, name := range slices.Sorted(maps.Keys(sound)) {
				if path.Ext(name) != tableSuffix {
					continue
				}
				all := spoilings(name, sound[name], "")
				delete(all, "missing")
				for _, how := range slices.Sorted(maps.Keys(all)) {
					files := maps.Clone(sound)
					files[name] = all[how]
					for _, next := range s.turns() {
						if err := save(files, want, next); errors.Is(err, errUncut) {
							t.Fatalf("%v: %s, %s, and %s: %v", s, name, how, next.name, err)
						}
					}
				}
			}
		}
	})
}
