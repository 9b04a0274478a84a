package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// Power fails after a sync has ended, and a bit of its record then flips.
func TestDamageInTheLastSyncIsNoTornWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l, _ := open(disk, testDir)
	for _, record := range []string{"first", "confirmed"} {
		l.Append(nil, []byte(record))
		check(l.Sync())
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	check(l.Close())
	rewrite(disk, testDir, 1, func(b []byte) []byte {
		b[bytes.Index(b, []byte("confirmed"))] ^= 1
		return b
	})
	l, got := open(disk, testDir)
	defer func() { check(l.Close()) }()
	knownbug.Expect(t, "fine-print", func(t testing.TB) {
		if len(got) < 2 && !damaged(l) {
			t.Errorf("the log has %d of 2 synced records, and reports no damage", len(got))
		}
	})
}
