package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestScrubReachesEveryShard(t *testing.T) {
	now := time.Unix(1, 0)
	s := must(Open(testDir, Options{FS: vfs.NewMem(), Now: func() time.Time { return now }}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	for first := range topology.Slot(12) {
		sh := openShard(s, topology.SlotRange{First: first, End: first + 1})
		for i := range 50 {
			check(sh.Apply(appendPut(nil, first, History, fmt.Append(nil, i), []byte(noise(100_000+i)))))
		}
		check(sh.Freeze(nil).Write())
	}
	for _, v := range s.opened() { // at its very end
		path := filesIn(s.fs, v.dir, "*.history")[0]
		check(spoilFile(s.fs, path, int64(len(contentOf(s.fs, path))-5000), 1))
	}
	for range 400 { // a pass takes five hours, as with 20 GB
		now = now.Add(time.Hour)
		s.keeper.Scrub(s.kept())
	}
	for i, v := range s.opened() {
		if v.banks[0].Damage() == nil {
			t.Errorf("shard %d was never scrubbed", i)
		}
	}
}

func TestScrubDoesNotResumeInAnotherFileOfTheSameNumber(t *testing.T) {
	fs := vfs.NewMem()
	s := must(Open(testDir, Options{FS: fs}))
	s.Hurry()
	fill := func(sh *Bank, size int) {
		for i := range 50 {
			check(sh.Apply(appendPut(nil, testSlots.First, History, fmt.Append(nil, i), []byte(noise(size+i)))))
		}
		check(sh.Freeze(nil).Write())
	}
	sh := openShard(s, testSlots)
	fill(sh, 100_000)
	s.keeper.Scrub(s.kept())
	sh.Erase()
	check(sh.Freeze(nil).Write())
	check(s.Close())
	s = must(Open(testDir, Options{FS: fs}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	sh = openShard(s, testSlots)
	fill(sh, 90_000)
	if s.keeper.Scrub(s.kept()); sh.Damage() != nil {
		t.Fatal(sh.Damage())
	}
}

func TestScrubKeepsToAWeekHoweverLittleItsUsualRateCovers(t *testing.T) {
	now := time.Unix(1, 0)
	s := must(Open(testDir, Options{FS: vfs.NewMem(), FileBytes: 64 << 20, Now: func() time.Time { return now }}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	sh := openShard(s, testSlots)
	for i := range 300 {
		check(sh.Apply(appendPut(nil, testSlots.First, History, fmt.Append(nil, i), []byte(noise(100_000+i)))))
	}
	check(sh.Freeze(nil).Write())
	path := filesIn(s.fs, sh.dir, "*.history")[0]
	check(spoilFile(s.fs, path, int64(len(contentOf(s.fs, path))-5000), 1))
	for range 12 { // at a megabyte each, these are to 30 MB as six days of seconds are to 1.3 TB
		now = now.Add(12 * time.Hour)
		s.Scrub()
	}
	if sh.Damage() == nil {
		t.Error("six days have not reached the end")
	}
}
