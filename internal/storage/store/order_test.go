package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/table"
)

func TestSorterFindsTheNewestOfEachName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var s sorter
	for range 500 {
		m := memtable{heap: table.NewHeap(false)}
		want := map[string]byte{}
		for i := range random.IntN(200) {
			// Names part ways at every depth, and some differ only by zeros at their ends.
			key := strings.Repeat("\x00", random.IntN(3)*random.IntN(10)) + []string{"", "a", "b"}[random.IntN(3)]
			r := newRecord(opPut, Headers+Space(random.IntN(2)), []byte(key), []byte{byte(i)})
			m.entries = append(m.entries, uint64(m.heap.Store(nil, r)))
			want[string(r.name())] = byte(i)
		}
		var writes []loggedWrite
		for at := range m.entries {
			writes = append(writes, newLoggedWrite(m.record(at).name(), at))
		}
		if !slices.EqualFunc(s.newest(&m, writes), slices.Sorted(maps.Keys(want)), func(w loggedWrite, name string) bool {
			return string(w.in(&m).name()) == name && w.in(&m).value()[0] == want[name]
		}) {
			t.Fatalf("wrong for %q", want)
		}
	}
}
