package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/delta"
)

// A replica that starts under load patches carts before it has read them, and nearly always has a checkpoint under way.
func TestAPreloadOutlastsACheckpointOfPatches(t *testing.T) {
	for _, writesGoOn := range []bool{true, false} {
		number, cart, old := testSlots.First, []byte("cart"), []byte(noise(300))
		patched := append([]byte("item"), old...)
		first := NewMemory()
		sh := openShard(first, testSlots)
		check(sh.Apply(appendPut(nil, number, Records, cart, old)))
		check(sh.Freeze(nil).Write())

		second := first.Reopen()
		sh = openShard(second, testSlots)
		check(sh.Apply(appendWrite(nil, number, opPatch, Records, cart, delta.Append(nil, old, patched))))
		cp := sh.Freeze(nil)
		s := sh.slot(number)
		if s.freeze(sh.freezes); writesGoOn {
			check(sh.Apply(appendPut(nil, number, Records, []byte("balance"), old)))
		}
		check(sh.Preload())
		if check(cp.Write()); sh.WorthPreloading() == writesGoOn {
			t.Errorf("writes go on: %v, and another preload is due: %[1]v", writesGoOn)
		} else if !writesGoOn {
			check(sh.Preload())
		}
		if value, _ := s.get(Records, cart, false).stored(); !bytes.Equal(value, patched) || !s.complete().has(Records) {
			t.Errorf("writes go on: %v, and memory has %.10q, with the spaces %b complete", writesGoOn, value, s.complete())
		}

		check(sh.Freeze(nil).Write())
		sh = openShard(second.Reopen(), testSlots)
		check(sh.Preload())
		if value, _ := sh.slot(number).get(Records, cart, false).stored(); !bytes.Equal(value, patched) {
			t.Errorf("writes go on: %v, and the disk has %.10q", writesGoOn, value)
		}
	}
}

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
