package lsm

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/pace"
)

func TestCompressionRestsAfterATableThatHardlyShrank(t *testing.T) {
	const values, valueBytes = 1500, 1000
	calm := func() float64 { return 0 }
	config := Config{FS: vfs.NewMem(), Pace: pace.New(calm, calm), Logger: slog.New(slog.DiscardHandler), BlockCacheBytes: 1 << 20}
	config.Pace.Instant = true
	engine := NewPebbleEngine(config)
	defer engine.Close()
	base, err := engine.Open("", func(Base) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = base.Close() }()
	var shrank []bool
	var before int64
	for table := range 11 {
		value, noise := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
		err := base.Write(nil, func(b Batch) (err error) {
			for i := range uint16(values) {
				if table == 1 {
					_, _ = noise.Read(value) // never fails
				}
				err = errors.Join(err, b.Set(binary.BigEndian.AppendUint16([]byte{0}, i), value))
			}
			return err
		})
		size, unknown := base.Size(SpanOfBanks(0, 1))
		if err = errors.Join(err, unknown); err != nil {
			t.Fatal(err)
		}
		shrank, before = append(shrank, size-before < values*valueBytes/2), size
	}
	if want := slices.Concat([]bool{true}, make([]bool, 8), []bool{true, true}); !slices.Equal(shrank, want) {
		t.Errorf("the tables shrank like %v", shrank)
	}
}
