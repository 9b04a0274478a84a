package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

func TestSlotsShareNoLineOfTheProcessorsCache(t *testing.T) {
	if size := unsafe.Sizeof(slot{}); size%prefetch.LineBytes != 0 || frontBytes > 3*prefetch.LineBytes {
		t.Errorf("a slot has %d bytes, of which a write touches %d", size, frontBytes)
	}
}

func appendWrite(effects []byte, slot topology.Slot, op operation, space Space, key, value []byte) []byte {
	return appendTransaction(effects, slot, func(buf []byte) []byte { return appendRecord(buf, op, space, key, value) })
}

func TestApplyingAndGlancingAllocateNothing(t *testing.T) {
	sh := openShard(NewMemoryWithCache(64<<20), testSlots)
	short := []byte(noise(300))
	long := append([]byte(noise(200)), short...)
	var effects []byte
	for user := range 100 {
		slot, cart := testSlots.First+topology.Slot(user%2), userKey(user, "cart")
		effects = appendPut(effects, slot, Records, cart, short)
		effects = appendWrite(effects, slot, opPatch, Records, cart, delta.Append(nil, short, long))
		effects = appendPut(effects, slot, History, userKey(user, "order"), long)
		effects = appendPut(effects, slot, Outcomes, userKey(user, "id"), short)
		effects = appendWrite(effects, slot, opDelete, Records, userKey(user/2, "cart"), nil)
	}
	for range 2 { // which gives the index and both memtables their sizes
		check(errors.Join(sh.Apply(effects), sh.Freeze(nil).Write()))
	}
	var glances Glances
	var buf []byte
	name, key := []byte("99"), userKey(99, "cart")
	if n := testing.AllocsPerRun(10, func() {
		check(sh.Apply(effects))
		glances.Reset()
		glances.Add(sh, testSlots.First+1, name, key, true)
		buf = glances.Take(buf[:0])
	}); n != 0 || !bytes.Equal(glances.All[0].Value, long) {
		t.Errorf("%v allocations, and found %.20q", n, glances.All[0].Value)
	}
}

func TestAKeyThatIsWrittenAgainAndAgainIsHeldOnce(t *testing.T) {
	sh := openShard(NewMemory(), testSlots)
	for i := range 1000 {
		check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("cart"), make([]byte, 500+i))))
	}
	if held := sh.store.Stats().DirtyBytes; held > 2000 || sh.DirtyBytes() < 1000*500 {
		t.Errorf("it holds %d bytes, and counts %d toward a checkpoint", held, sh.DirtyBytes())
	}
}

func TestWhatALongReadHasSeenOutlastsAnyReuse(t *testing.T) {
	for _, saved := range []bool{false, true} {
		sh := openShard(NewMemory(), testSlots)
		write := func(text string) {
			for _, key := range []string{"before", "after"} { // an even number, so that no decoy stands in
				check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte(key), []byte(text))))
			}
		}
		if write("first"); saved {
			check(sh.Freeze(nil).Write())
		}
		var tx Tx
		sh.Begin(&tx, testSlots.First)
		before, _ := tx.Get(Records, []byte("before"))
		tx.Detach()
		after, _ := tx.Get(Records, []byte("after"))
		seen := [][]byte{before, after}
		tx.Scan(Records, nil, nil, func(_, value []byte) bool {
			seen = append(seen, value)
			return true
		})
		write("later")
		check(sh.Freeze(nil).Write())
		sh.Erase()
		check(sh.Freeze(nil).Write())
		write("other")
		if got := fmt.Sprintf("%s", seen); got != "[first first first first]" {
			t.Errorf("saved: %v: it has %q", saved, got)
		}
		check(tx.End())
	}
}

// Each user's header and cart change together, while checkpoints, evictions and loads trade their memory.
func TestAGlanceNeverSeesAnotherUsersData(t *testing.T) {
	const users = 40
	sh := openShard(NewMemoryWithCache(32<<10), testSlots)
	sh.SetWarm(true)
	slotOf := func(user int) topology.Slot { return testSlots.First + topology.Slot(user%2) }
	cartFor := func(header []byte) []byte { return bytes.Repeat(header, int(header[len(header)-1])%4*40) }
	write := func(user, round int) {
		check(sh.Apply(appendTransaction(nil, slotOf(user), func(buf []byte) []byte {
			header := fmt.Appendf(nil, "%02d:%06d", user, round)
			buf = appendRecord(buf, opPut, Headers, numberKey(user), header)
			return appendRecord(buf, opPut, Records, userKey(user, "cart"), cartFor(header))
		})))
	}
	for user := range users {
		write(user, 0)
	}
	var done atomic.Bool
	var readers, checkpoint sync.WaitGroup
	for seed := range uint64(2) {
		readers.Go(func() {
			var glances Glances
			var last [users]string
			for random, known := rand.New(rand.NewPCG(seed, 0)), 0; !done.Load() || known == 0; glances.Reset() {
				user := random.IntN(users)
				glances.Add(sh, slotOf(user), numberKey(user), userKey(user, "cart"), true)
				glances.Take(nil)
				if g, tx := glances.All[0], new(Tx); !g.Known {
					check(sh.Read(tx, slotOf(user), func() {
						tx.Get(Headers, numberKey(user))
						tx.Find(userKey(user, "cart"))
					}))
				} else if !bytes.HasPrefix(g.Header, fmt.Appendf(nil, "%02d:", user)) || string(g.Header) < last[user] || !bytes.Equal(g.Value, cartFor(g.Header)) {
					t.Errorf("user %d has %q after %q, and the cart %.20q", user, g.Header, last[user], g.Value)
					return
				} else {
					last[user], known = string(g.Header), known+1
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(9, 0))
	for round := range 20_000 {
		if write(random.IntN(users), round); round%50 == 0 {
			checkpoint.Wait()
			frozen := sh.Freeze(nil)
			checkpoint.Go(func() { check(frozen.Write()) })
		}
	}
	checkpoint.Wait()
	done.Store(true)
	readers.Wait()
}

// Blocks of one size are no use for another, and a few survivors could keep all their pages.
func TestMemoryStaysWithinItsLimitAsValuesChangeTheirSize(t *testing.T) {
	t.Run("with upkeep", func(t *testing.T) { changeSizes(t, true) })
	t.Run("without", func(t *testing.T) { changeSizes(t, false) })
}

func changeSizes(t *testing.T, reclaims bool) {
	const limit = 4 << 20
	s := NewMemoryWithCache(limit)
	sh := openShard(s, testSlots)
	sh.SetWarm(true)
	var tx Tx
	var popular [][]byte
	var mostAfterSaving int64
	for _, size := range []int{100, 200, 400, 800, 1600, 3200, 20_000} {
		for i := range limit / size {
			key := fmt.Append(nil, size, "/", i)
			if check(sh.Apply(appendPut(nil, testSlots.First, Records, key, make([]byte, size)))); i%20 == 0 {
				popular = append(popular, key)
			}
			if sh.DirtyBytes() < limit/8 {
				continue
			}
			check(sh.Read(&tx, testSlots.First, func() {
				for _, key := range popular {
					tx.Get(Records, key)
				}
			}))
			check(sh.Freeze(nil).Write())
			mostAfterSaving = max(mostAfterSaving, s.Stats().CachedBytes+s.budget.heap.WasteBytes())
			slack := int64(limit / 2)
			if reclaims {
				slack = limit / wasteShare
				s.TendMemory()
			}
			if cached, waste := s.Stats().CachedBytes, s.budget.heap.WasteBytes(); cached > limit || cached+waste > limit+slack {
				t.Fatalf("with values of %d bytes, %d are cached and %d wasted", size, cached, waste)
			}
		}
	}
	if mostAfterSaving <= limit+limit/wasteShare {
		t.Error("checkpoints compact, though there is no hurry")
	}
}

// A restore writes each slot once, and used to leave it a list with room for all of its keys.
func TestASlotThatIsNoLongerWrittenKeepsNoLongList(t *testing.T) {
	for _, checkpoints := range []int{1, 2, 3} {
		sh, keys := openShard(NewMemory(), testSlots), 0
		load := func() {
			for range 5000 {
				check(sh.Apply(appendPut(nil, testSlots.First, History, fmt.Append(nil, keys), []byte("order"))))
				keys++
			}
		}
		load()
		for left := checkpoints; left > 0; left-- {
			frozen := sh.Freeze(nil)
			if left > 1 {
				load()
			}
			check(frozen.Write())
		}
		s := sh.slot(testSlots.First)
		if room := cap(s.active.entries) + cap(s.saving.entries); room > 2*idleEntries || s.tail.Load() != nil {
			t.Errorf("after %d checkpoints, the slot has room for %d entries, and points into a list: %v", checkpoints, room, s.tail.Load() != nil)
		}
	}
}
