package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestReclaimFreesWhatWasDeletedWithoutFurtherWrites(t *testing.T) {
	for _, valueBytes := range []int{200, 4000} {
		fs := vfs.NewMem()
		s := must(Open("store", Options{FS: fs}))
		s.SetThrifty(true)
		sh := openShard(s, topology.SlotRange{End: 1})
		keys := 4 << 20 / valueBytes
		write := func(op operation, first, step int, value []byte) {
			for i := first; i < keys; i += step {
				check(sh.Apply(appendTransaction(nil, 0, func(buf []byte) []byte {
					return appendRecord(buf, op, Records, fmt.Appendf(nil, "%08d", i), value)
				})))
			}
			check(sh.Freeze(nil).Write())
		}
		folderBytes := func() (bytes int64) {
			for _, name := range must(fs.List("store")) {
				if info, err := fs.Stat(fs.PathJoin("store", name)); err == nil {
					bytes += info.Size()
				}
			}
			return bytes
		}
		room := func(bytes int64) func() int64 { return func() int64 { return bytes } }
		write(opPut, 0, 2, make([]byte, valueBytes))
		write(opPut, 1, 2, make([]byte, valueBytes))
		check(s.Reclaim(t.Context(), room(math.MaxInt64)))
		full, _ := s.Footprint()

		write(opDelete, 0, 5, nil) // too few for Pebble to bother
		check(s.Reclaim(t.Context(), room(full/2)))
		if now, _ := s.Footprint(); now < full {
			t.Errorf("values of %d bytes: a merge ran without room", valueBytes)
		}
		check(s.Reclaim(t.Context(), room(math.MaxInt64)))
		for began := time.Now(); folderBytes() > full*85/100; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("values of %d bytes: %d bytes of %d are left after deleting a fifth", valueBytes, folderBytes(), full)
			}
		}
		if left, want := len(must(dump(sh))), keys-(keys+4)/5; left != want {
			t.Errorf("values of %d bytes: %d keys are left, want %d", valueBytes, left, want)
		}
		check(s.Close())
	}
}
