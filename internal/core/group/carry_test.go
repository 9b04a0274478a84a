package group

import (
	"math"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// heavyDisk says that each record has a megabyte.
type heavyDisk struct{ *countingDisk }

func (d heavyDisk) Append(head, body []byte) wal.Location {
	at := d.countingDisk.Append(head, body)
	at.Length = 1 << 20
	return at
}

const heavyEntries = 150

// heavyReplica has no leader, and a log of 150 MiB.
func heavyReplica(t *testing.T) (*replica, *countingDisk) {
	r, disk := coldReplica(t, heavyEntries)
	r.sync()
	r.log.disk = heavyDisk{disk}
	for i := range r.log.entries {
		r.log.entries[i].at.Length = 1 << 20
	}
	return r, disk
}

func (r *replica) carryPiece() (bytes int) {
	bytes = r.Carry(heavyEntries+1, math.MaxInt)
	for len(r.syncing) > 0 {
		waiting := r.syncing
		r.syncing = nil
		for _, done := range waiting {
			done()
		}
	}
	return bytes
}

// replayFrom returns the log that a start would find, once the segments before one were released.
func (d *countingDisk) replayFrom(t *testing.T, first uint32) *Log {
	l := NewLog(0, d, nil)
	for i, record := range d.records[first-1:] {
		var h Header
		if _, err := wire.DecodePrefix(record, &h); err != nil {
			t.Fatal(err)
		}
		l.Replay(h, wal.Location{Segment: first + uint32(i)})
	}
	l.Replayed(wal.Location{})
	return l
}

func TestALongLogIsCarriedInPieces(t *testing.T) {
	r, disk := heavyReplica(t)
	for range 3 {
		if bytes := r.carryPiece(); bytes == 0 || bytes > 64<<20 {
			t.Fatalf("a piece has %d bytes", bytes)
		}
	}
	segment, _ := r.log.SegmentAfter(0)
	if segment != heavyEntries+1 || r.carryPiece() != 0 {
		t.Fatalf("the log needs segment %d, of %d", segment, len(disk.records))
	}
	if l := disk.replayFrom(t, segment); l.First() != 1 || l.last() != r.log.last() {
		t.Errorf("a start finds entries %d to %v", l.First(), l.last())
	}
	if r.log.Compact(math.MaxUint32, 10); r.log.First() != 11 {
		t.Error("the log no longer lets go of what is saved")
	}
}

func TestACarryThatIsCutShortCostsTheLogNoEntry(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r, disk := heavyReplica(t)
		if r.carryPiece() == 0 {
			t.Fatal("nothing was carried")
		}
		l := r.log
		if restarts {
			l = disk.replayFrom(t, 1)
		}
		l.Compact(math.MaxUint32, 10)
		segment, _ := l.SegmentAfter(0)
		if found := disk.replayFrom(t, segment).last(); found != l.last() {
			t.Errorf("the log ended at %v, and a start finds it to end at %v", l.last(), found)
		}
	}
}
