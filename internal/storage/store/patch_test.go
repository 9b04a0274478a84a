package store

import (
	"errors"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

var patchSlots = topology.SlotRange{End: 1}

// edits returns the effects of a value's being put and then changed, and what it is after each.
func edits(t *testing.T, count int) (effects [][]byte, values []string) {
	home := openShard(NewMemory(), patchSlots)
	pending, value := home.NewPending(), noise(1000)
	for i := range count + 1 {
		var tx Tx
		pending.Begin(&tx, 0)
		value = value[:i*7] + strconv.Itoa(i) + value[i*7+1:]
		tx.Put(Records, []byte("k"), []byte(value))
		effects, values = append(effects, pending.Commit(&tx, 1, nil)), append(values, value)
		if check(tx.End()); i > 0 && len(effects[i]) > 50 {
			t.Fatalf("a change logs %d bytes", len(effects[i]))
		}
	}
	return effects, values
}

func readPatched(sh *Shard) (value string, err error) {
	var tx Tx
	err = sh.Read(&tx, 0, func() {
		stored, _ := tx.Get(Records, []byte("k"))
		value = string(stored)
	})
	return value, err
}

func TestPatchesOfAColdValueOutliveCheckpointsAndMerges(t *testing.T) {
	effects, values := edits(t, 100)
	fs := vfs.NewMem()
	for round := range 2 {
		s := must(Open("store", Options{FS: fs, MemoryBytes: 1 << 20}))
		sh := openShard(s, patchSlots)
		for i, e := range effects[50*round : 51+49*round] {
			if round == 0 || i > 0 {
				check(sh.Apply(e))
			}
			if i%5 == 0 {
				check(sh.Freeze(nil).Write())
				sh.Forget(0, func() bool { return true })
			}
		}
		if got := must(readPatched(sh)); got != values[50+49*round] {
			t.Fatalf("round %d: the value is wrong", round)
		}
		check(sh.index().merge(t.Context(), spanOfBanks(0, 1)))
		check(s.Close())
	}
}

// Replicas are alike, so this takes a bug or damage that no checksum has caught.
func TestAPatchThatDoesNotFitIsDamage(t *testing.T) {
	effects, _ := edits(t, 2)
	for _, cold := range []bool{false, true} {
		for _, saved := range []bool{false, true} {
			s := must(Open("store", Options{FS: vfs.NewMem(), MemoryBytes: 1 << 20}))
			sh := openShard(s, patchSlots)
			check(sh.Apply(effects[0]))
			check(sh.Freeze(nil).Write())
			sh.Forget(0, func() bool { return cold })
			if check(sh.Apply(effects[2])); saved {
				check(sh.Freeze(nil).Write())
			}
			if value, err := readPatched(sh); !errors.Is(err, ErrDamaged) || sh.Damage() == nil {
				t.Errorf("cold %v, saved %v: read %d bytes, %v", cold, saved, len(value), err)
			}
			sn := sh.Snapshot()
			if _, err := sn.Digest(); !errors.Is(err, ErrDamaged) {
				t.Errorf("cold %v, saved %v: a snapshot gave %v", cold, saved, err)
			}
			sn.Close()
			if err := sh.index().merge(t.Context(), spanOfBanks(0, 1)); saved && !errors.Is(err, ErrDamaged) {
				t.Errorf("cold %v: a merge gave %v", cold, err)
			}
			check(s.Close())
		}
	}
}
