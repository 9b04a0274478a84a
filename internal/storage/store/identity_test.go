package store

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/lsm"
)

func TestNoTwoLivesGiveATableTheSameName(t *testing.T) {
	backup, _ := stagedDisk(1, 0, false)
	old, written := folderOf(backup, testVolume), map[string]bool{}
	for range 3 {
		disk := old.disk()
		sh := openTestShard(disk)
		check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("key"), []byte("value"))))
		check(errors.Join(sh.Freeze(nil).Write(), sh.store.Close()))
		for name := range folderOf(disk, testVolume) {
			if _, inBackup := old[name]; !inBackup && path.Ext(name) == lsm.TableSuffix {
				if written[name] {
					t.Fatalf("two lives have written %s", name)
				}
				written[name] = true
			}
		}
	}
	if len(written) < 3 {
		t.Errorf("only %v were written", written)
	}
}

func TestNamesOfTablesBeginWithZeroAndSortByAge(t *testing.T) {
	disk, _ := stagedDisk(1, 0, false)
	var newest string
	for range 12 { // by when the numbers have gained a digit
		sh := openTestShard(disk)
		check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("key"), []byte("value"))))
		check(errors.Join(sh.Freeze(nil).Write(), sh.store.Close()))
		tables := filesIn(disk, testVolume, "0*"+lsm.TableSuffix)
		if all := filesIn(disk, testVolume, "*"+lsm.TableSuffix); len(tables) != len(all) || slices.Max(tables) <= newest {
			t.Fatalf("after %q, the tables are %v", newest, all)
		}
		newest = slices.Max(tables)
	}
}

// Each table and file of ONCE ids in a store that has been upgraded is replaced by that of another life.
func TestAnOldTableOfTheSameSizeIsNoticed(t *testing.T) {
	s := specimen{true, 0, false} // of format 4, whose sizes are fixed
	upgrade := func(life byte) (folder, content) {
		files, want := s.files(life)
		disk := files.disk()
		sh := openTestShard(disk)
		check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.store.Close()))
		return folderOf(disk, testVolume), want
	}
	sound, want := upgrade(1)
	others, _ := upgrade(0)
	tried := map[string]bool{}
	for name, data := range sound {
		if other := others[name]; len(other) != len(data) || other == data || path.Ext(name) != lsm.TableSuffix && !strings.Contains(data, "id0 0") {
			continue
		}
		files := maps.Clone(sound)
		files[name], tried[path.Ext(name)] = others[name], true
		for name, data := range others {
			if strings.HasPrefix(name, lsm.SumsPrefix) { // which a backup would bring too
				files[name] = data
			}
		}
		for _, files := range []folder{files, withOnly(sound, name, others[name])} {
			if complaint := s.trySpoiled(files, want, giveUp); complaint != nil {
				t.Errorf("%s from another store: %v", name, complaint)
			}
		}
	}
	if len(tried) < 2 {
		t.Errorf("only these kinds of file were alike: %v", tried)
	}
}

func withOnly(files folder, name, data string) folder {
	files = maps.Clone(files)
	files[name] = data
	return files
}
