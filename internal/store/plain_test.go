package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/topology"
)

// plainTarget is the alternative to the write-back layer: each Apply is a
// Pebble batch without a log, and each read is a Pebble lookup.
type plainTarget struct {
	base *pebbleBase
	key  []byte
}

func (t *plainTarget) apply(_ int, effects []byte) {
	b := t.base.db.NewBatch()
	for len(effects) > 0 {
		slot, body, rest, _ := cutTransaction(effects)
		for _, r := range records(body, 0) {
			if t.key = appendKey(t.key[:0], slot, r.name()); r.operation() == opPut {
				check(b.Set(t.key, r.value(), nil))
			} else {
				check(b.Delete(t.key, nil))
			}
		}
		effects = rest
	}
	check(b.Commit(pebble.NoSync))
	check(b.Close())
}

func (t *plainTarget) read(_ int, slot topology.Slot, key []byte) {
	t.key = append(appendKey(t.key[:0], slot, []byte{byte(Records)}), key...)
	check(t.base.get(t.key, func([]byte) {}))
}

func (t *plainTarget) checkpoint(int) {} // memtables flush as they fill

func BenchmarkPlainPebbleLoad(b *testing.B) {
	fatal := func(err error) { panic(err) }
	options := pebbleOptions(Options{FS: tableFS{vfs.Default}, Logger: slog.New(slog.DiscardHandler), Fatal: fatal}, loadMemoryBytes)
	options.MemTableSize = 256 << 20
	base := &pebbleBase{db: must(pebble.Open(b.TempDir(), options))}
	defer func() { check(base.close()) }()
	runLoad(b, base, &plainTarget{base: base})
}
