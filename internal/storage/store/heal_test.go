package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/delta"
)

// A few bytes of log may patch far more than fits in memory.
func TestAPreloadOfPatchedValuesKeepsToTheMemory(t *testing.T) {
	for _, frozen := range []bool{true, false} {
		const keys, limitBytes = 400, 1 << 20
		number, old := testSlots.First, []byte(noise(30_000))
		patched := append([]byte("item"), old...)
		first, patch := NewMemory(), delta.Append(nil, old, patched)
		sh := openShard(first, testSlots)
		for i := range keys {
			check(sh.Apply(appendPut(nil, number, Records, fmt.Append(nil, i), old)))
		}
		check(sh.Freeze(nil).Write())

		second := first.Reopen()
		second.budget.limitBytes = limitBytes
		sh = openShard(second, testSlots)
		for i := range keys {
			if frozen && i == keys-1 {
				sh.Freeze(nil)
			}
			check(sh.Apply(appendWrite(nil, number, opPatch, Records, fmt.Append(nil, i), patch)))
		}
		if check(sh.Preload()); second.Stats().DirtyBytes > 2*limitBytes {
			t.Errorf("frozen: %v, and %d bytes await a checkpoint", frozen, second.Stats().DirtyBytes)
		}
		for i := range keys {
			var tx Tx
			var value []byte
			if check(sh.Read(&tx, number, func() { value = keptGet(&tx, Records, fmt.Append(nil, i)) })); !bytes.Equal(value, patched) {
				t.Fatalf("frozen: %v, and key %d has %.10q", frozen, i, value)
			}
		}
	}
}
