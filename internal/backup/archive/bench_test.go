package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// BenchmarkCopy stores orders of 600 bytes, which do not compress and come in no order.
func BenchmarkCopy(b *testing.B) {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 600)
	chunks, bytes := make([][]byte, 128), 0
	for i := range chunks {
		for n := 0; len(chunks[i]) < 1<<20; n++ {
			key := fmt.Appendf(nil, "order:{u%d}:%d-%d", random.Uint64()%40_000, i, n)
			_, _ = random.Read(value)
			chunks[i] = store.AppendPut(chunks[i], store.Write{
				Slot: partition.Slot(partition.Of(key)), Space: store.History, Key: layout.AppendRecordKey(nil, key), Value: value,
			})
		}
		bytes += len(chunks[i])
	}
	b.SetBytes(int64(bytes))
	b.ReportAllocs()
	a := must(Create(b.Context(), bucket.Folder(b.TempDir()), nil, origin))
	for b.Loop() {
		g := a.NewGeneration(0, 1, stream.Cursor{})
		w := g.NewCopyWriter(nil)
		for _, chunk := range chunks {
			if err := w.Add(b.Context(), chunk); err != nil {
				b.Fatal(err)
			}
		}
		must(w.Close(b.Context()))
		must(0, g.Delete(b.Context()))
	}
}
