package storebench

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// BenchmarkOrders appends orders to a history file.
func BenchmarkOrders(b *testing.B) {
	for _, format := range []string{"noise", "letters", "json"} {
		b.Run(format, func(b *testing.B) {
			keys, orders := make([][]byte, 50_000), make([][]byte, 50_000)
			for i := range orders {
				var r driver.Request
				ledger.FillHistory(&r, uint64(i), 0, ledger.Placed, ledger.Shape{OrderBytes: orderBytes, JSONOrders: format == "json"})
				for j := 0; format == "letters" && j < len(r.Payload); j++ {
					r.Payload[j] = byte('a' + rand.IntN(26))
				}
				keys[i], orders[i] = fmt.Appendf(nil, "hashedorder:{us-west/u%d}:0", i), r.Payload
			}
			w := history.NewFolder(vfs.Default, b.TempDir()).NewWriter(nil, history.MaxFileBytes, pace.None{})
			defer w.Close()
			cpu, _ := usage()
			stored := 0
			for i := 0; b.Loop(); i = (i + 1) % len(orders) {
				stored += int(must(w.Add(keys[i], orders[i])).Length)
			}
			cpuNow, _ := usage()
			b.ReportMetric(float64(cpuNow-cpu)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(stored)/float64(b.N), "stored-B/op")
		})
	}
}

// BenchmarkDecoding decodes JSON orders that have been read from a history file.
func BenchmarkDecoding(b *testing.B) {
	w := history.NewFolder(vfs.Default, b.TempDir()).NewWriter(nil, history.MaxFileBytes, pace.None{})
	defer w.Close()
	places := make([]history.Pointer, 50_000)
	for i := range places {
		var r driver.Request
		ledger.FillHistory(&r, uint64(i), 0, ledger.Placed, ledger.Shape{OrderBytes: orderBytes, JSONOrders: true})
		places[i] = must(w.Add(fmt.Appendf(nil, "hashedorder:{us-west/u%d}:0", i), r.Payload))
	}
	file := must(w.Finish())[0]
	stored := must(os.ReadFile(file.Path()))
	var decoder history.Decoder
	for i := 0; b.Loop(); i = (i + 1) % len(places) {
		_, _, err := decoder.Decode(file, places[i], stored[places[i].Offset():])
		check(err)
	}
}
