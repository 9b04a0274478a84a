package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A checkpoint commits, and only then tells the slots.
func TestALongReadKeepsTheMembersThatAreDroppedMeanwhile(t *testing.T) {
	sh := openShard(NewMemory(), patchSlots)
	check(errors.Join(sh.Apply(appendPut(nil, 0, Members, []byte("hash.field"), []byte("value"))), sh.Freeze(nil).Write()))
	sh = openShard(sh.store.Reopen(), patchSlots)
	var tx Tx
	sh.Begin(&tx, 0)
	tx.Detach()

	check(sh.Apply(appendTransaction(nil, 0, func(buf []byte) []byte { return appendRecord(buf, opDrop, Members, []byte("hash."), nil) })))
	checkpoint := sh.Freeze(nil)
	check(sh.commit(nil, func(b lsm.Batch, next *stamp) error { return checkpoint.banks[0].fill(b, &next.banks[0]) }))
	if value, _ := tx.Get(Members, []byte("hash.field")); string(value) != "value" || tx.End() != nil {
		t.Errorf("read %q", value)
	}
}

func TestWhatPatchesComeToCountsTowardACheckpoint(t *testing.T) {
	const keys = 300
	for _, role := range []string{"leader", "follower", "cold follower that is read"} {
		s, value := NewMemoryWithCache(64<<20), []byte(noise(30_000))
		sh := openShard(s, patchSlots)
		for i := range keys {
			check(sh.Apply(appendPut(nil, 0, Members, numberKey(i), value)))
		}
		if check(sh.Freeze(nil).Write()); role == "cold follower that is read" {
			sh = openShard(s.Reopen(), patchSlots)
		}
		sh.SetWarm(role == "leader")
		change := delta.Append(nil, value, append([]byte("new"), value...))
		for i := range keys {
			check(sh.Apply(appendTransaction(nil, 0, func(buf []byte) []byte { return appendRecord(buf, opPatch, Members, numberKey(i), change) })))
			if tx := new(Tx); role == "cold follower that is read" {
				check(sh.Read(tx, 0, func() { tx.Get(Members, numberKey(i)) }))
			}
		}
		if held, counted := sh.store.Stats().DirtyBytes, sh.DirtyBytes(); held < 5<<20 || counted < held/2 || counted > held {
			t.Errorf("a %s holds %d bytes, and counts %d", role, held, counted)
		}
		if check(sh.Freeze(nil).Write()); sh.DirtyBytes() != 0 {
			t.Errorf("after a checkpoint, a %s counts %d bytes", role, sh.DirtyBytes())
		}
	}
}

func TestASampleDrawsMembersThatAreOnlyPending(t *testing.T) {
	const members, draws = 200, 40_000
	sh := openShard(NewMemory(), patchSlots)
	pending := sh.NewPending()
	for i := range members {
		key := fmt.Append(nil, "ours", i)
		if i < members/2 {
			check(sh.Apply(appendPut(nil, 0, Members, key, key)))
		}
		for range i%4 + i/(members/2) { // however often it is written, it has one chance
			var tx Tx
			pending.Begin(&tx, 0)
			tx.Put(Members, key, key)
			pending.Commit(&tx, 1, nil)
			check(tx.End())
		}
	}
	var tx Tx
	pending.Begin(&tx, 0)
	seen, random := map[string]int{}, rand.New(rand.NewPCG(1, 1))
	for range draws {
		value, _ := tx.Sample([]byte("ours"), members, random.Uint64)
		seen[string(value)]++
	}
	check(tx.End())
	for i := range members {
		if n := seen[fmt.Sprint("ours", i)]; n < draws/members/2 || n > draws/members*3/2 {
			t.Errorf("member %d was drawn %d times", i, n)
		}
	}
}
