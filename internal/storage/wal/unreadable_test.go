package wal

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/worn"
)

func TestAnUnreadableSectorCostsOnlyItsRecords(t *testing.T) {
	all := writeLog(vfs.NewMem(), testDir, 20)
	for _, victim := range all {
		for _, offset := range []uint32{0, victim.at.Offset, victim.at.Offset + victim.at.Length} {
			fs, start := vfs.NewMem(), offset/blockBytes*blockBytes
			writeLog(fs, testDir, 20)
			gone := func(at Location) bool {
				return at.Segment == victim.at.Segment && at.Offset < start+blockBytes && at.Offset+frameHeaderBytes+at.Length > start
			}
			expectDamage(t, worn.FS(fs, fs.PathJoin(testDir, fileName(victim.at.Segment, segmentSuffix)), int64(offset)), testDir, all, gone)
		}
	}
}

// A crash leaves no sign of where the log ends, so a bad sector there may hide any number of syncs.
func TestAnUnreadableEndIsNoTornTail(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l, _ := open(disk, testDir)
	var all []logged
	for _, record := range []string{"first", string(make([]byte, blockBytes))} {
		all = append(all, logged{record, l.Append(nil, []byte(record))})
		check(l.Sync())
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	check(l.Close())
	rewrite(disk, testDir, 1, func(b []byte) []byte { return append(b, make([]byte, 2*blockBytes)...) })

	for block, want := range map[int64]struct {
		records int
		damaged bool
	}{2: {1, true}, 3: {1, true}, 4: {2, true}, 5: {2, false}} {
		l, got := open(worn.FS(disk, testDir+"/"+fileName(1, segmentSuffix), block*blockBytes), testDir)
		if !slices.Equal(got, all[:want.records]) || damaged(l) != want.damaged {
			t.Errorf("block %d: replayed %d records; damage: %v", block, len(got), l.Damage())
		}
		if _, err := l.Read(all[1].at); errors.Is(err, ErrDamaged) != (want.records == 1) {
			t.Errorf("block %d: a read ended in %v", block, err)
		}
		check(l.Close())
	}
}
