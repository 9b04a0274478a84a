package store

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// unsalt makes the files as they were before format 5. It lets edit change the body of each entry.
func (m *bazaar) unsalt(edit func(body []byte)) {
	for _, f := range m.files.Load().Files() {
		data := []byte(contentOf(m.fs, f.Path()))
		check((&history.Sweep{Pacer: pace.None{}}).Locate(f, func(at pointer) error {
			entry := data[at.Offset():][:at.Length]
			_, sum := binary.Uvarint(entry)
			edit(entry[sum+5:])
			binary.LittleEndian.PutUint32(entry[sum:], crc32.Update(uint32(at.Address^at.Address>>32), crc32.MakeTable(crc32.Castagnoli), entry[sum+4:]))
			return nil
		}))
		file := must(m.fs.OpenReadWrite(f.Path(), vfs.WriteCategoryUnspecified))
		must(file.WriteAt(data, 0))
		check(file.Sync())
		check(file.Close())
	}
	check(m.commit(nil, func(_ lsm.Batch, next *stamp) error {
		for i := range next.banks[m.bank].files {
			next.banks[m.bank].files[i].Salt = 0
		}
		return nil
	}))
	m.crash()
}

// A passCounter counts the passes over a volume's pointers.
type passCounter struct {
	upkeep.Volume
	upkeep.Bank
	passes int
}

func (c *passCounter) Live() upkeep.Bank { return c }

func (c *passCounter) SomePointers(from []byte, count int, visit func([]byte, pointer, summary)) ([]byte, error) {
	if from == nil {
		c.passes++
	}
	return c.Bank.SomePointers(from, count, visit)
}

func (m *bazaar) rewrite(roomBytes int64) (passes int, done bool) {
	v := &passCounter{Volume: keptVolume{m.volume}, Bank: keptBank{m.Bank}}
	_, left := v.BeginPurge()
	limit := m.files.Load().Bytes() + roomBytes
	done = must(m.store.keeper.Rewrite(m.t.Context(), v, &left, func() int64 { return limit - m.files.Load().Bytes() }))
	return v.passes, done
}

func TestAPurgeOfOldFilesTakesOnePassOverThePointersIfThereIsRoom(t *testing.T) {
	for roomBytes, mostPasses := range map[int64]int{math.MaxInt32: 1, 300 << 10: 3} {
		m := newBazaar(t)
		m.unsalt(func([]byte) {})
		if passes, done := m.rewrite(roomBytes); !done || passes > mostPasses {
			t.Errorf("with room for %d bytes, it took %d passes, and is done: %v", roomBytes, passes, done)
		}
		if slices.ContainsFunc(m.files.Load().Files(), func(f *history.File) bool { return f.Salt == 0 }) {
			t.Error("an old file is left")
		}
		m.expectAll()
	}
}

func TestAPurgeMendsAnOldFileThatLacksAnEntry(t *testing.T) {
	m, peer, edited := newBazaar(t), newBazaar(t), false
	m.unsalt(func(body []byte) {
		if !edited {
			body[body[0]], edited = 'x', true // the key's last byte
		}
	})
	_, done := m.rewrite(math.MaxInt32)
	wanted, _ := m.Salvage()
	if done || len(wanted) != 1 {
		t.Fatalf("%d values are wanted, and the purge is done: %v", len(wanted), done)
	}
	m.Supply(wanted[0], peer.Recall(wanted[0]))
	m.tend()
	m.expectAll()
}
