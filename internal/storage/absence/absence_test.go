package absence

import (
	"errors"
	"fmt"
	"testing"
)

const ample = 1 << 30

func key(collection, member int) []byte { return fmt.Appendf(nil, "%09d%d", collection, member) }

// A disk has so many members of every collection.
type disk struct {
	members, scanned int
	amid             func()
	err              error
}

func (d *disk) scan(prefix []byte, visit func([]byte) bool) error {
	for i, end := 0, d.members; i < end && visit(fmt.Append(prefix, i)); i++ {
		if d.scanned++; d.amid != nil {
			d.amid()
		}
	}
	return d.err
}

func TestAGrowingCollectionCostsFewLookupsAndLosesNoMember(t *testing.T) {
	const members = 50_000
	var f Filters
	d, lookups := new(disk), 0
	add := func() {
		f.Leaves(0, key(0, d.members))
		d.members++
	}
	d.amid = func() {
		if d.scanned%100 == 0 {
			add()
		}
	}
	for ; d.members < members; add() {
		if next := key(0, -d.members-1); !f.Lack(0, next) {
			lookups++
			f.Missed(0, next, ample, d.scan)
		}
	}
	for i := range members {
		if f.Lack(0, key(0, i)) {
			t.Fatalf("member %d is taken for absent", i)
		}
	}
	if lookups > members/25 || d.scanned > 4*members || f.Bytes() > 3*members {
		t.Errorf("it took %d lookups, scans of %d keys, and %d bytes", lookups, d.scanned, f.Bytes())
	}
}

func TestNothingIsAbsentWithoutAWholeScan(t *testing.T) {
	for _, d := range []*disk{{members: 10, err: errors.New("damage")}, {members: 2 * keysPerMiss}} {
		var f Filters
		if f.Missed(0, key(0, -1), ample, d.scan); f.Lack(0, key(0, -2)) {
			t.Errorf("a key is, with %+v", d)
		}
	}
	var f Filters
	if f.Missed(0, key(0, -1), ample, new(disk).scan); !f.Lack(0, key(0, 1)) || f.Lack(1, key(0, 1)) || f.Lack(0, key(1, 1)) {
		t.Error("a filter does not answer for just its own collection")
	}
}

func TestFiltersKeepToTheirMemoryAndDoNotChurn(t *testing.T) {
	const limit, collections = 64 << 10, 4000
	var f Filters
	d := &disk{members: 500}
	for i := range collections {
		f.Missed(0, key(i, -1), limit, d.scan)
	}
	if f.Bytes() > limit || d.scanned > collections*d.members/8 {
		t.Errorf("they take %d bytes, after scans of %d keys", f.Bytes(), d.scanned)
	}
}
