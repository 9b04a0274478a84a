package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A forfeit bank goes on taking patches, of values that it does not have. No merge can resolve
// those, and that must neither make up a value nor keep a sound copy from being staged beside them.
func TestAForfeitBankThatTookPatchesIsReplaced(t *testing.T) {
	effects, values := edits(t, 60)
	fs := vfs.NewMem()
	s := must(Open("store", Options{FS: fs, MemoryBytes: 1 << 20, Fatal: func(err error) { t.Error(err) }}))
	sh := openShard(s, patchSlots)
	sh.Forfeit()
	for i, e := range effects[1:] {
		check(sh.Apply(e))
		check(sh.Spare().Apply(effects[i]))
		check(sh.Spare().Apply(appendPut(nil, 0, Records, fmt.Append(nil, i), []byte(noise(20_000)))))
		check(sh.Freeze(nil).Write())
	}
	check(sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
	if _, err := readPatched(sh); !errors.Is(err, ErrDamaged) {
		t.Fatal("a read gave", err)
	}
	sh = sh.Switch()
	for range 2 {
		check(sh.Freeze(nil).Write())
		check(sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
		if must(readPatched(sh)) != values[59] || sh.Damage() != nil {
			t.Fatal("the copy is not sound:", sh.Damage())
		}
		check(s.Close())
		s = must(Open("store", Options{FS: fs, MemoryBytes: 1 << 20}))
		sh = openShard(s, patchSlots)
	}
	check(s.Close())
}
