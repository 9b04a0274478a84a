package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestAScanVisitsNothingBeyondAFailedRead(t *testing.T) {
	const count = 60
	slot, disk := testSlots.First, vfs.NewMem()
	var want []string
	var saved, unsaved []byte
	for i := range count {
		key := fmt.Appendf(nil, "%03d", i)
		want = append(want, string(key))
		for _, space := range []Space{Members, History} {
			if i%3 == 2 {
				unsaved = appendPut(unsaved, slot, space, key, []byte("new"))
			} else {
				saved = appendPut(saved, slot, space, key, []byte(noise(4000+i)))
			}
		}
	}
	s := must(Open(testDir, Options{FS: disk}))
	s.Hurry()
	sh := openShard(s, testSlots)
	check(errors.Join(sh.Apply(saved), sh.Freeze(nil).Write(), s.Close()))

	type visitor = func(key, value []byte) bool
	inTx := func(space Space) func(*Bank, visitor) error {
		return func(sh *Bank, visit visitor) error {
			var tx Tx
			sh.Begin(&tx, slot)
			tx.Scan(space, nil, nil, visit)
			return tx.End()
		}
	}
	for name, scan := range map[string]func(*Bank, visitor) error{
		"a scan of tables":  inTx(Members),
		"a scan of history": inTx(History),
		"a walk": func(sh *Bank, visit visitor) error {
			sn := sh.Snapshot()
			defer sn.Close()
			return sn.Walk(slot, Members, nil, visit)
		},
		"a list of keys": func(sh *Bank, visit visitor) error {
			sn := sh.Snapshot()
			defer sn.Close()
			return sn.EachKey(Members, nil, nil, func(_ topology.Slot, key []byte) bool { return visit(key, nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			failures := 0
			for soundKeys := 0; soundKeys < count; soundKeys += 7 {
				var failing atomic.Bool
				carryOn := func(error) {} // as Pebble's own reads may fail too
				s := must(Open(testDir, Options{Fatal: carryOn, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && failing.Load() {
						return syscall.ENOMEM
					}
					return nil
				}))}))
				sh := openShard(s, testSlots)
				check(sh.Apply(unsaved))
				var got []string
				failing.Store(soundKeys == 0)
				err := scan(sh, func(key, _ []byte) bool {
					got = append(got, string(key))
					failing.Store(len(got) >= soundKeys)
					return true
				})
				if failing.Store(false); !slices.Equal(got, want[:len(got)]) || (err == nil) != (len(got) == count) {
					t.Errorf("reads failed after %d keys, and it visited %v, with %v", soundKeys, got, err)
				}
				if err != nil {
					failures++
				}
				check(s.Close())
			}
			if failures < 2 {
				t.Error("no read failed midway")
			}
		})
	}
}
