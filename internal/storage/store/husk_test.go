package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// The damage comes before the upgrade has hashed the table, or after.
func TestADamagedTableOfFormat4FailsNoCheckpoint(t *testing.T) {
	slow.SkipIfShort(t)
	for _, s := range []specimen{{true, 1, true}, {true, 0, true}, {true, 0, false}} {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			old, want := s.files(1)
			disk := old.disk()
			sh := openTestShard(disk)
			check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.store.Close()))
			for _, sound := range []folder{old, folderOf(disk, testVolume)} {
				for name := range old {
					if path.Ext(name) != lsm.TableSuffix || sound[name] == "" {
						continue
					}
					all := spoilings(name, sound[name], "")
					delete(all, "missing")
					for i, how := range slices.Sorted(maps.Keys(all)) {
						next := s.turns()[(i+1)%len(s.turns())]
						if complaint := s.trySpoiled(withOnly(sound, name, all[how]), want, next); complaint != nil {
							t.Errorf("%s, %s, and %s: %v", name, how, next.name, complaint)
						}
					}
				}
			}
		})
	}
}

// A husk must hide the table's keys from no way of reading, nor let older versions of them show.
func TestEveryKeyOfATableThatHasChangedIsRightOrDamaged(t *testing.T) {
	old, want := specimen{true, 0, false}.files(1)
	disk := old.disk()
	sh := openTestShard(disk)
	check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.store.Close()))
	sound, met := folderOf(disk, testVolume), 0
	for name, data := range old {
		if path.Ext(name) != lsm.TableSuffix || sound[name] == "" {
			continue
		}
		sh := openTestShard(withOnly(sound, name, "\xa5"+data[1:]).disk())
		for range 2 {
			if err := readEveryWay(sh, want); !sh.Lost() && errors.Is(err, ErrDamaged) {
				met++
			} else {
				t.Errorf("%s: the reads gave %v", name, err)
			}
			check(sh.Freeze([]byte("meta")).Write())
			if err := sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s: a merge gave %v", name, err)
			}
		}
		check(sh.store.Close())
	}
	if met == 0 {
		t.Error("no table was spoiled")
	}
}
