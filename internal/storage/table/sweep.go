package table

import "github.com/homestead-db/homestead/internal/sys/prefetch"

// A sweep goes through the index a group of places at a time. It takes the groups in a scattered order. If
// it evicted in the order of hashes, the part ahead of it would fill up, and probes there would be very long.
const (
	groupPlaces = 64
	groupStride = 0x9e3779b1 // odd, so that it reaches every group
)

// AnyClass stands for all four in a sweep.
const AnyClass Class = 4

// A Sweep visits a table's records in steps, between which the table may be unlocked. It may miss some,
// or meet some twice, if the table changes meanwhile. The zero value is at the start.
type Sweep struct {
	passed int // places
	batch  prefetch.Batch
}

// Step visits some dozens of places, or fewer if visit returns false. That may remove or compact the record that it is
// given. Step reports whether the table has more places, and if not, is at the start again.
func (s *Sweep) Step(t *Table, class Class, visit func(Place) bool) (more bool) {
	x := t.index()
	if s.passed < len(x) {
		first := s.passed/groupPlaces*groupStride*groupPlaces&(len(x)-1) + s.passed%groupPlaces
		end := min(first|(groupPlaces-1)+1, len(x))
		picks := func(e uint64) bool { return e != 0 && (class == AnyClass || Class(e>>classShift)%AnyClass == class) }
		for i := first; i < end; i++ {
			if e := x.load(i); picks(e) {
				RefIn(e).Expect(&s.batch, 1)
			}
		}
		s.batch.Load()
		for i, goOn := first, true; i < end && goOn; {
			e, used := x.load(i), t.used
			if goOn = !picks(e) || visit(Place{RefIn(e), i, e}); t.used == used { // or else another may have moved here
				i++
				s.passed++
			}
		}
	}
	if more = s.passed < len(x); !more {
		s.passed = 0
		t.Shrink()
	}
	return more
}

// Restart puts the sweep at the start.
func (s *Sweep) Restart() { s.passed = 0 }

// Unmark reports whether a name was marked as read, which it then no longer is.
func (t *Table) Unmark(at Place) bool {
	if at.entry&wasRead != 0 {
		t.index().store(at.i, at.entry&^wasRead)
	}
	return at.entry&wasRead != 0
}

// Compact moves a record to the page that is being filled, if its own has room to spare and nobody holds it.
// Once all of a heap's records have had their turn, the pages that they left are free.
func (t *Table) Compact(at Place) {
	if old := at.Ref; old.header().holds == 1 && t.heap.sparse(old) {
		old.Hold()
		t.Put(nil, at, t.heap.Record(old), Class(at.entry>>classShift)%AnyClass).SetTag(old.Tag())
		t.Release(nil, old)
	}
}
