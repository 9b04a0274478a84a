package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spoilLastSync cuts the power after a sync of some records, and changes the blocks that it wrote.
func spoilLastSync(records [][]byte, spoil func(batch []byte)) (kept int, reported bool) {
	disk := vfs.NewCrashableMem()
	l, _ := open(disk, testDir)
	l.Append(nil, []byte("first"))
	check(l.Sync())
	for _, record := range records {
		l.Append(nil, record)
	}
	check(l.Sync())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	check(l.Close())
	rewrite(disk, testDir, 1, func(b []byte) []byte {
		spoil(b[2*blockBytes:])
		return b
	})
	l, got := open(disk, testDir)
	defer func() { check(l.Close()) }()
	return len(got) - 1, damaged(l)
}

func TestDamageInTheLastSyncIsNoTornWrite(t *testing.T) {
	records := [][]byte{[]byte("confirmed"), []byte("and another")}
	for at := range batchHeaderBytes + 2*frameHeaderBytes + len(records[0]) + len(records[1]) {
		for _, change := range []byte{1, 0x80, 0x5b} {
			if kept, reported := spoilLastSync(records, func(b []byte) { b[at] ^= change }); !reported {
				t.Errorf("with byte %d changed by %#x, the log has %d of 2 synced records, and reports no damage", at, change, kept)
			}
		}
	}
	long := [][]byte{bytes.Repeat([]byte("confirmed"), 2500), []byte("and another")}
	if kept, reported := spoilLastSync(long, func(b []byte) { b[10_000] ^= 4 }); kept != 1 || !reported {
		t.Errorf("of a long record and a short one, %d are kept, and damage is reported: %v", kept, reported)
	}
}

// Or a cluster could not come back from a power cut by itself. Records end at every place around a sector's end.
func TestATornWriteIsNoDamage(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	for length := sectorBytes - 50; length < sectorBytes; length++ {
		for sector := range 2 {
			for _, recycled := range []bool{false, true} {
				if _, reported := spoilLastSync([][]byte{bytes.Repeat([]byte{1}, length), []byte("next")}, func(b []byte) {
					if b = b[sector*sectorBytes:][:sectorBytes]; recycled {
						_, _ = noise.Read(b)
					} else {
						clear(b)
					}
				}); reported {
					t.Errorf("sector %d, after a record of %d bytes, passes for damage", sector, length)
				}
			}
		}
	}
}

// The log then ends before what its machine has noted, which the simulation's test of such a sector takes from there.
// A later record that outlived the hole would hide that.
func TestALogEndsAtASectorThatItsLastSyncHasLost(t *testing.T) {
	const records = 4
	first := bytes.Repeat([]byte{1}, sectorBytes-batchHeaderBytes-frameHeaderBytes)
	others := slices.Repeat([][]byte{bytes.Repeat([]byte{2}, sectorBytes-frameHeaderBytes)}, records-1) // so each has a sector
	for lost := range records {
		if kept, _ := spoilLastSync(append([][]byte{first}, others...), func(b []byte) { clear(b[lost*sectorBytes:][:sectorBytes]) }); kept != lost {
			t.Errorf("without sector %d, %d records are kept", lost, kept)
		}
	}
}
