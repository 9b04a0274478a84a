package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/storage/wal"
)

// countingDisk keeps each record in a segment of its own, and counts reads.
type countingDisk struct {
	records  [][]byte
	released uint32
	reads    int
}

func (d *countingDisk) Append(head, body []byte) wal.Location {
	d.records = append(d.records, append(append([]byte(nil), head...), body...))
	return wal.Location{Segment: uint32(len(d.records)), Length: uint32(len(head) + len(body))}
}

func (d *countingDisk) Read(at wal.Location) ([]byte, error) {
	if d.reads++; at.Segment < d.released {
		return nil, wal.ErrReleased
	}
	return d.records[at.Segment-1], nil
}

// coldReplica returns a replica whose entries are all applied, and only on its disk.
func coldReplica(t *testing.T, last Index) (*replica, *countingDisk) {
	r, disk := newReplica(t), new(countingDisk)
	r.log.disk = disk
	for index := Index(1); index <= last; index++ {
		r.log.synced = r.log.append([]raftpb.Entry{newEntry(Point{Term: 1, Index: index}, raftpb.EntryNormal, []byte{byte(index)})}, 0)
	}
	r.log.trimCache(last, 0)
	return r, disk
}

func TestReadBackLeavesTheDiskToTheBackground(t *testing.T) {
	const last, most = 1000, 100
	r, disk := coldReplica(t, last)
	for next := Index(1); next <= last; disk.reads = 0 {
		var got map[Index][]byte
		r.ReadBack(r.log.coldRun(next, last), most*entryOverheadBytes, func(data map[Index][]byte) { got = data })
		if disk.reads != 0 {
			t.Fatalf("the host's goroutine read the disk %d times", disk.reads)
		}
		if r.sync(); len(got) == 0 || disk.reads > most {
			t.Fatalf("%d entries from %d took %d reads", len(got), next, disk.reads)
		}
		for range len(got) {
			if data := got[next]; len(data) != 1 || data[0] != byte(next) {
				t.Fatalf("entry %d came back as %v", next, data)
			}
			next++
		}
	}
}

func TestReadBackOutlivesTheReleaseOfItsEntries(t *testing.T) {
	r, disk := coldReplica(t, 10)
	var got map[Index][]byte
	r.ReadBack(r.log.coldRun(1, 10), 1<<20, func(data map[Index][]byte) { got = data })
	r.log.Compact(6, 10)
	disk.released = 6
	if r.sync(); got == nil || len(got) != 0 {
		t.Fatalf("the read ended with %v", got)
	}
}

func TestRaftNeverReadsTheDiskItself(t *testing.T) {
	const last = 10
	r, disk := coldReplica(t, last) // and none of them applied, as after a restart
	r.leader = new(leader)
	s := storage{log: r.log, backlog: &backlog{Group: r.Group}}
	if got, err := s.Entries(3, last, inspection); err != nil || len(got) != 1 || pointOf(got[0]) != (Point{Term: 1, Index: 3}) {
		t.Errorf("an inspection gave %v, %v", got, err)
	}
	if got, err := s.Entries(3, last, 1<<20); err == nil || disk.reads != 0 {
		t.Errorf("an append got %d entries at once, in %d reads", len(got), disk.reads)
	}
	if r.sync(); disk.reads == 0 {
		t.Error("nothing was read for the append")
	}
}
