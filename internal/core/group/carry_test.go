package group

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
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
	r.drain()
	return bytes
}

// drain is sync, for what each step then waits for too.
func (r *replica) drain() {
	for len(r.syncing) > 0 {
		waiting := r.syncing
		r.syncing = nil
		for _, done := range waiting {
			done()
		}
	}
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

// A span is some entries of one term, which follow one of the first term.
type span struct {
	term        Term
	first, last Index
}

// restartOn starts a replica on a disk that has each span in a segment of its own.
func restartOn(spans ...span) *replica {
	r := &replica{marks: memoryMarks{}}
	l := NewLog(0, r, nil)
	for i, s := range spans {
		for index, prev := s.first, min(1, Term(s.first-1)); index <= s.last; index, prev = index+1, s.term {
			l.Replay(Header{Point: Point{Term: s.term, Index: index}, PrevTerm: prev}, wal.Location{Segment: uint32(i + 1), Offset: uint32(index)})
		}
	}
	r.Group = New(Config{
		Account: new(balance.Ledger).Open(),
		Self:    3, Checkpoint: Checkpoint{Members: founders}, Log: l, Marks: r.marks,
		Env: r, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	return r
}

func TestTheRestOfACarriedLogsOriginalKeepsNoSegment(t *testing.T) {
	l := restartOn(span{1, 6, 9}, span{1, 1, 9}).log
	if segment, _ := l.SegmentAfter(0); segment != 2 || l.First() != 1 || l.last().Index != 9 {
		t.Fatalf("entries %d to %v need segment %d", l.First(), l.last(), segment)
	}
	if l.truncate(5); len(linksOf(l.remnants)) != 4 {
		t.Errorf("the log gave up four entries, and offers %v", linksOf(l.remnants))
	}
}

func TestARemnantKeepsWhatTheLogLacks(t *testing.T) {
	for name, c := range map[string]struct {
		spans []span
		first Index // of the first segment's entries that are offered
	}{
		"a longer tail":  {[]span{{1, 4, 9}, {1, 1, 6}}, 7},
		"another term's": {[]span{{1, 4, 9}, {1, 1, 5}, {2, 6, 9}}, 6},
		"all of it":      {[]span{{1, 4, 9}, {1, 1, 2}, {2, 3, 9}}, 4},
	} {
		var want []link
		for index := c.first; index <= 9; index++ {
			want = append(want, link{at: wal.Location{Segment: 1, Offset: uint32(index)}})
		}
		l := restartOn(c.spans...).log
		if segment, _ := l.SegmentAfter(0); segment != 1 || !slices.Equal(linksOf(l.remnants), want) {
			t.Errorf("%s: the log needs segment %d, and offers %v", name, segment, linksOf(l.remnants))
		}
	}
}

func TestAnOverwrittenTailIsCarriedWithItsLog(t *testing.T) {
	r, _ := heavyReplica(t)
	r.log.truncate(100)
	for range 3 {
		r.carryPiece()
	}
	if segment, _ := r.log.SegmentAfter(0); segment <= heavyEntries || len(linksOf(r.log.remnants)) != heavyEntries-100 {
		t.Errorf("the log needs segment %d, and offers %d entries", segment, len(linksOf(r.log.remnants)))
	}
}

// overwrite replaces the log's entries from an index on with some of a later term.
func (r *replica) overwrite(term Term, first, last Index) {
	for index := first; index <= last; index++ {
		r.log.synced = r.log.append([]raftpb.Entry{newEntry(Point{Term: term, Index: index}, raftpb.EntryNormal, []byte{byte(term), byte(index)})}, 0)
	}
}

// restartFrom starts a replica on what a heavy disk has between two segments.
func (d *countingDisk) restartFrom(t *testing.T, first, last uint32) (*replica, *countingDisk) {
	disk := &countingDisk{records: slices.Clone(d.records[:last]), released: first}
	r, l := &replica{marks: memoryMarks{}}, NewLog(0, heavyDisk{disk}, func(err error) { t.Fatal(err) })
	for segment := first; segment <= last; segment++ {
		var h Header
		if _, err := wire.DecodePrefix(disk.records[segment-1], &h); err != nil {
			t.Fatal(err)
		}
		l.Replay(h, wal.Location{Segment: segment, Length: 1 << 20})
	}
	l.Replayed(wal.Location{})
	r.Group = New(Config{
		Account: new(balance.Ledger).Open(),
		Self:    3, Checkpoint: Checkpoint{Members: founders}, Log: l, Marks: r.marks,
		Env: r, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
	})
	r.drain()
	return r, disk
}

func (l *Log) describe(links []link) (all []string) {
	for _, e := range l.load(slices.Clone(links)) {
		all = append(all, fmt.Sprintf("%v %x", pointOf(e), e.Data))
	}
	return all
}

// The disk lets go of any segments that are not needed, and a crash costs it any part of the last piece.
func TestCarriesAndCrashesChangeNeitherTheLogNorItsRemnants(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, disk := heavyReplica(t)
		for term := range Term(1 + random.IntN(3)) {
			first := 2 + Index(random.IntN(int(r.log.last().Index-1)))
			r.overwrite(2+term, first, first+Index(random.IntN(60)))
		}
		log, remnants := r.log.describe(linksOf([]run{r.log.run})), r.log.describe(linksOf(r.log.remnants))
		slices.Sort(remnants)
		disk.released = 1
		carry := func(before uint32) bool {
			defer r.drain()
			return r.Carry(before, math.MaxInt) > 0
		}
		for range 12 {
			synced := len(disk.records)
			if carry(uint32(synced + 1)); random.IntN(4) == 0 {
				r, disk = disk.restartFrom(t, disk.released, uint32(synced+random.IntN(len(disk.records)-synced+1)))
			} else if needed, _ := r.log.SegmentAfter(0); needed > disk.released {
				disk.released += uint32(random.IntN(int(needed-disk.released) + 1))
			}
		}
		horizon := uint32(len(disk.records) + 1)
		for range 12 {
			carry(horizon)
		}
		if needed, _ := r.log.SegmentAfter(0); needed < horizon {
			t.Fatalf("seed %d: segment %d is needed, behind %d", seed, needed, horizon)
		}
		for _, first := range []uint32{disk.released, horizon} {
			again, _ := disk.restartFrom(t, first, uint32(len(disk.records)))
			l := again.log
			if got := l.describe(linksOf([]run{l.run})); !slices.Equal(got, log) || again.lacking() {
				t.Fatalf("seed %d: the log has %v, and had %v", seed, got, log)
			}
			got := l.describe(linksOf(l.remnants))
			if slices.Sort(got); len(got) > 2*len(remnants) || !slices.Equal(slices.Compact(got), remnants) { // an original may span several
				t.Fatalf("seed %d: the remnants have %v, and had %v", seed, got, remnants)
			}
			if needed, _ := l.SegmentAfter(0); needed < horizon {
				t.Fatalf("seed %d: after a start, segment %d is needed, behind %d", seed, needed, horizon)
			}
		}
	}
}

func TestAnOfferingFollowsItsRemnantsInTheirOrder(t *testing.T) {
	r, disk := heavyReplica(t)
	r.overwrite(2, 100, 120)
	r.overwrite(3, 110, 111)
	r.offering = offering{links: linksOf(r.log.remnants)}
	want, horizon := r.log.describe(r.offering.links), uint32(len(disk.records)+1)
	for r.Carry(horizon, math.MaxInt) > 0 {
		r.drain()
	}
	if disk.released = horizon; !slices.Equal(r.log.describe(r.offering.links), want) {
		t.Errorf("it offers %v, and not %v", r.log.describe(r.offering.links), want)
	}
	for first := uint32(1); first <= horizon; first++ {
		again, _ := disk.restartFrom(t, first, uint32(len(disk.records)))
		if got := again.log.describe(linksOf(again.log.remnants)); !slices.Equal(got, want) {
			t.Fatalf("a start from segment %d offers %v, and not %v", first, got, want)
		}
	}
}

func TestARunThatDamageHasCutOffIsCarried(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		r, disk := heavyReplica(t)
		disk.records = slices.Delete(disk.records, 40, 50)
		r.log.lost = r.log.last()
		r.NoteEnd()
		restart := func(last int) {
			r, disk = disk.restartFrom(t, max(disk.released, 1), uint32(last))
		}
		restart(len(disk.records))
		found := func() []string { return r.log.describe(linksOf(append([]run{r.log.run}, r.log.strays...))) }
		carry := func(before uint32) {
			r.Carry(before, math.MaxInt)
			r.drain()
		}
		want := found()
		for range 12 {
			synced := len(disk.records)
			if carry(uint32(synced + 1)); random.IntN(4) == 0 {
				restart(synced + random.IntN(len(disk.records)-synced+1))
			} else if needed, _ := r.log.SegmentAfter(0); needed > disk.released {
				r.NoteEnd()
				disk.released += uint32(random.IntN(int(needed-disk.released) + 1))
			}
		}
		horizon := uint32(len(disk.records) + 1)
		for range 12 {
			carry(horizon)
		}
		if needed, _ := r.log.SegmentAfter(0); needed < horizon {
			t.Fatalf("seed %d: segment %d is needed, behind %d", seed, needed, horizon)
		}
		if disk.released = horizon; len(r.log.describe(r.mend.links)) != 100 {
			t.Fatalf("seed %d: the mend has lost entries", seed)
		}
		r.NoteEnd()
		if restart(len(disk.records)); !slices.Equal(found(), want) || len(want) != 140 || !r.lacking() || r.mend.next.Index != 50 {
			t.Fatalf("seed %d: a start finds %d entries of %d, with runs at %v", seed, len(found()), len(want), endsOf(r.log.strays))
		}
	}
}
