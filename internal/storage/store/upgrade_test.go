package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/lab/slow"
)

func copyFolder(from vfs.FS, source string, to vfs.FS, target string) {
	must(vfs.Clone(from, to, source, target))
}

func listing(disk vfs.FS, dir string) string {
	alone := vfs.NewMem()
	copyFolder(disk, dir, alone, "/")
	return alone.String()
}

func TestABackupBesideTheStoreIsLeftAlone(t *testing.T) {
	for _, name := range []string{legacyFolder, scratchFolder, trashFolder} {
		disk, want := legacyDisk()
		backup := besideFolder(testDir, name)
		copyFolder(disk, testDir, disk, backup)
		before := listing(disk, backup)
		for start := range 2 {
			if got := converted(t, disk, want); got != "whole whole" || listing(disk, backup) != before {
				t.Fatalf("start %d: the shards are %s, and the disk has\n%v", start, got, disk)
			}
		}
	}
}

func TestABackupThatWasCopiedOverAnUpgradeIsRefused(t *testing.T) {
	for opened := range len(legacyShards) + 1 {
		disk, want := legacyDisk()
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		s := must(Open(testDir, Options{FS: disk, Upgrade: longToHistory}))
		for _, slots := range legacyShards[:opened] {
			openShard(s, slots)
		}
		check(s.Close())
		copyFolder(backup, testDir, disk, testDir)

		before, refusal := disk.String(), CheckUpgrade(disk, testDir)
		if _, err := Open(testDir, Options{FS: disk}); err == nil || refusal == nil || disk.String() != before {
			t.Fatalf("after %d shards, the check gave %v, and a start %v", opened, refusal, err)
		}
		_, advised, _ := strings.Cut(refusal.Error(), "out of it: ")
		for name := range strings.SplitSeq(advised, ", ") {
			check(disk.RemoveAll(testDir + "/" + name))
		}
		if got := converted(t, disk, want); got != "whole whole" {
			t.Fatalf("after %d shards, they are %s", opened, got)
		}
	}
}

// mergedLegacyDisk has both shards in one table.
func mergedLegacyDisk() (*crashableDisk, []content) {
	disk, want := legacyDisk()
	db := must(pebble.Open(testDir, &pebble.Options{FS: disk, DisableWAL: true}))
	bridge := [][]byte{appendKey(nil, testSlots.First, []byte{1}), appendKey(nil, otherSlots.First, []byte{1})}
	check(errors.Join(db.Delete(bridge[0], pebble.NoSync), db.Delete(bridge[1], pebble.NoSync), db.Flush()))
	check(errors.Join(db.Compact(context.Background(), []byte{0}, []byte{0xff}, false), db.Close()))
	return disk, want
}

func TestAPassingErrorOfTheDiskCostsAConversionNothing(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	old, want := mergedLegacyDisk()
	if tables := filesIn(old, testDir, "*.sst"); len(tables) != 1 {
		t.Fatal(tables)
	}
	for first, reached := 1, true; reached; first++ {
		disk, h := vfs.NewMem(), &hiccup{errno: syscall.EIO, first: first, last: first, ended: make(chan any, 1)}
		copyFolder(old, testDir, disk, testDir)
		go func() {
			defer func() { h.exit(recover()) }()
			s, err := Open(testDir, Options{Fatal: h.exitOn, Upgrade: longToHistory, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !h.hasExited() {
					return nil
				}
				return h.MaybeError(op)
			}))})
			h.exitOn(err)
			for shard, slots := range legacyShards {
				sh, _, err := s.Shard(slots)
				h.exitOn(err)
				if got, err := dump(sh); err == nil && !maps.Equal(got, want[shard]) {
					panic(fmt.Sprint("a shard opened with ", len(got), " keys"))
				}
			}
			_ = s.Close() // which fails after a bad read of a blob file
		}()
		if complaint := <-h.ended; complaint != nil {
			t.Errorf("%v: %v", h, complaint)
		}
		reached = h.calls >= first
		if got := converted(t, leftOf(disk), want); got != "whole whole" {
			t.Errorf("%v: the shards are %s", h, got)
		}
	}
}

func TestAnOldStoreWhoseManifestHasLostItsEndKeepsItsTables(t *testing.T) {
	disk, want := legacyDisk()
	tables, manifest := len(filesIn(disk, testDir, "*.sst")), filesIn(disk, testDir, "MANIFEST*")[0]
	check(spoilFile(disk, manifest, int64(len(contentOf(disk, manifest))-2), 0xff))
	if got := converted(t, disk, want); got != "whole lost" || len(filesIn(disk, testDir+"/"+legacyFolder, "*.sst")) != tables {
		t.Errorf("the shards are %s, and the disk has\n%v", got, disk)
	}
}

func TestAConversionThatVersion040BeganNeedsNoWitness(t *testing.T) {
	slow.SkipIfShort(t)
	disk, want := legacyDisk()
	check(errors.Join(disk.RemoveAll(testDir+"/"+witnessFile), disk.Rename(testDir, besideFolder(testDir, legacyFolder))))
	s := must(Open(testDir, Options{FS: disk, Upgrade: longToHistory}))
	openShard(s, legacyShards[0])
	check(s.Close())
	if got := converted(t, disk, want); got != "whole whole" {
		t.Error(got)
	}
}
