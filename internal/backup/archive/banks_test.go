package archive

import (
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/table"
)

// Records lie outside the heap, so they do not bring the next collection any nearer.
func TestBanksReuseTheirMemoryWithoutTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, users := range []int{1, 1000} { // in one slot, and in many
		var banks Banks
		table.ReleaseIdle(0)
		before := table.ResidentBytes()
		for i := range 1000 {
			p := Partition{Name: fmt.Append(nil, "user", i%users)}
			for key := range 5 {
				p.Effects = store.AppendPut(p.Effects, store.Write{Slot: partition.Slot(p.Name), Space: store.Records, Key: []byte{byte(key)}, Value: make([]byte, 500<<key)})
			}
			if _, err := banks.Load(&p); err != nil {
				t.Fatal(err)
			}
		}
		if grown := table.ResidentBytes() - before; grown > 2<<20 {
			t.Errorf("with %d users, memory grew by %d bytes", users, grown)
		}
	}
}
