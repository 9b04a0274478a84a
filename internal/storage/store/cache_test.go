package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A market has users with a cart and some orders each, all checkpointed.
type market struct {
	*Bank
	users, orders int
}

func userKey(user int, name string) []byte {
	return fmt.Appendf([]byte{byte(user >> 8), byte(user)}, "%s{%d}", name, user)
}

func newMarket(s *Store, users, orders int) *market {
	m := &market{openShard(s, testSlots), users, orders}
	order := []byte(noise(600))
	for user := range users {
		effects := appendPut(nil, testSlots.First, Records, userKey(user, "cart"), make([]byte, 100))
		for i := range orders {
			effects = appendPut(effects, testSlots.First, History, userKey(user, fmt.Sprint("order", i)), order)
		}
		if check(m.Apply(effects)); user%8 == 7 || user == users-1 {
			check(m.Freeze(nil).Write())
		}
	}
	return m
}

// find reads a key as a request does, and returns what it had to load.
func (m *market) find(user int, name string) (found bool, loads []miss) {
	var tx Tx
	for rs := (*ReadSet)(nil); ; check(rs.Load()) {
		m.Begin(&tx, testSlots.First)
		tx.Use(rs)
		tx.StayInMemory()
		if _, _, found = tx.Find(userKey(user, name)); tx.End() == nil {
			return found, loads
		}
		rs = tx.ReadSet()
		loads = append(loads, rs.missing...)
	}
}

// expectWarm demands no load for a cart or an absent order, and one that goes straight to its
// file for an old order.
func (m *market) expectWarm(t *testing.T) {
	t.Helper()
	for user := range m.users {
		cart, cartLoads := m.find(user, "cart")
		next, nextLoads := m.find(user, fmt.Sprint("order", m.orders))
		if !cart || next || len(cartLoads)+len(nextLoads) > 0 {
			t.Fatalf("user %d: the cart took %d loads, and an absent order %d", user, len(cartLoads), len(nextLoads))
		}
		for i := range m.orders {
			if found, loads := m.find(user, fmt.Sprint("order", i)); !found || len(loads) > 1 || len(loads) == 1 && loads[0].at.Length == 0 {
				t.Fatalf("user %d: order %d is found: %v, after %+v", user, i, found, loads)
			}
		}
	}
}

func TestAFollowerIsWarmAndOldOrdersEvictNoCart(t *testing.T) {
	s := NewMemory()
	m := newMarket(s, 200, 20) // ten times the memory
	m.SetWarm(true)
	for range 3 {
		m.expectWarm(t)
	}
	if cached := s.Stats().CachedBytes; cached > memoryLimitBytes {
		t.Errorf("%d bytes are cached", cached)
	}
}

func TestTheCacheGivesTheLogsIndexWhatItHasBorrowed(t *testing.T) {
	const limit = 1 << 20
	s := NewMemoryWithCache(limit)
	s.budget.borrowedBytes = limit * 5 / 8
	sh := openShard(s, testSlots)
	sh.SetWarm(true)
	for _, c := range []struct{ index, cached int64 }{{0, limit}, {limit / 4, limit * 3 / 4}, {limit, limit * 3 / 8}, {0, limit}} {
		s.SetLogIndexBytes(c.index)
		for i := range 2 * limit >> 10 {
			if check(sh.Apply(appendPut(nil, testSlots.First, Records, fmt.Append(nil, i), make([]byte, 1<<10)))); i%32 == 31 {
				check(sh.Freeze(nil).Write())
			}
		}
		if cached := s.Stats().CachedBytes; cached > c.cached || cached < c.cached*3/4 || sh.WorthPreloading() {
			t.Errorf("beside an index of %d bytes, %d are cached, or more would be loaded in vain", c.index, cached)
		}
	}
}

func TestOldIndexesEvictNoCart(t *testing.T) {
	for _, leads := range []bool{true, false} {
		s := NewMemory()
		m := newMarket(s, 200, 2)
		m.SetWarm(leads)
		for page := 0; page*500 < 10*memoryLimitBytes; page++ {
			if check(m.Apply(appendPut(nil, testSlots.First, Members, fmt.Append(nil, page), make([]byte, 500)))); page%32 == 0 {
				check(m.Freeze(nil).Write())
			}
		}
		m.expectWarm(t)
		m.Bank = openShard(s.Reopen(), testSlots)
		check(m.Preload())
		m.expectWarm(t)
	}
}

func TestARestartedReplicaIsWarmOncePreloaded(t *testing.T) {
	s := NewMemory()
	m := newMarket(s, 200, 20)
	m.Bank = openShard(s.Reopen(), testSlots)
	check(m.Preload())
	m.expectWarm(t)
}

func TestOneMissLoadsAUsersList(t *testing.T) {
	s := NewMemory()
	m := newMarket(s, 3, 20)
	m.Bank = openShard(s.Reopen(), testSlots)
	m.find(1, "order0")
	if found, loads := m.find(1, "order1"); !found || len(loads) != 1 || loads[0].at.Length == 0 {
		t.Errorf("the next order is found: %v, after %+v", found, loads)
	}
}

func TestAPopularOrderIsCachedAlthoughMemoryIsFull(t *testing.T) {
	m := newMarket(NewMemory(), 200, 20)
	m.SetWarm(true)
	m.expectWarm(t)
	loaded := 0
	for user := range m.users {
		_, loads := m.find(0, "order0")
		loaded += len(loads)
		m.find(user, "order1")
	}
	if loaded > 4 {
		t.Errorf("it was loaded %d times", loaded)
	}
}

func TestKeysThatNoSubgroupTellsApartDoWithoutAList(t *testing.T) {
	s := NewMemoryWithCache(64 << 20)
	m := newMarket(s, 2, maxListEntries+1)
	for _, sh := range []*Bank{m.Bank, openShard(s.Reopen(), testSlots)} {
		m.Bank = sh
		check(m.Preload())
		for user := range m.users {
			first, _ := m.find(user, "order0")
			last, _ := m.find(user, fmt.Sprint("order", maxListEntries))
			if absent, _ := m.find(user, "order"); !first || !last || absent {
				t.Errorf("user %d has the first order: %v, the last: %v, and one never placed: %v", user, first, last, absent)
			}
		}
	}
}

func TestKeysThatShareAHashAreToldApart(t *testing.T) {
	names, twins := map[uint32]string{}, []string(nil)
	for i := 0; twins == nil; i++ {
		name := fmt.Sprint("twin", i)
		hash := hashInList(userKey(0, name))
		if other, ok := names[hash]; ok {
			twins = []string{other, name}
		}
		names[hash] = name
	}
	s := NewMemory()
	m := newMarket(s, 1, 3)
	var want [2]bool
	for _, twin := range []int{0, 1, 0, 1, 1} {
		op := opPut
		if want[twin] = !want[twin]; !want[twin] {
			op = opDelete
		}
		check(m.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte {
			return appendRecord(buf, op, History, userKey(0, twins[twin]), nil)
		})))
		check(m.Freeze(nil).Write())
		for _, replica := range []*market{m, {Bank: openShard(s.Reopen(), testSlots)}} {
			for i, name := range twins {
				if found, _ := replica.find(0, name); found != want[i] {
					t.Fatalf("twin %d is found: %v, want %v", i, found, want)
				}
			}
		}
	}
}

func TestADroppedCollectionLeavesTheCache(t *testing.T) {
	s := NewMemory()
	sh := filledShard(s, 500)
	before := s.budget.heldBytes(memberClass)
	check(sh.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte { return appendRecord(buf, opDrop, Members, []byte{0}, nil) })))
	check(sh.Freeze(nil).Write())
	if after := s.budget.heldBytes(memberClass); after > before/4 {
		t.Errorf("it held %d bytes, and still holds %d", before, after)
	}
}

// Loads, preloads and checkpoints race. An order and its stub always change together.
func TestNoLoadBringsBackAnOldOrder(t *testing.T) {
	const users, orders = 4, 8
	m := newMarket(NewMemoryWithCache(8<<10), users, 0)
	var done atomic.Bool
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			var tx Tx
			for random := rand.New(rand.NewPCG(seed, 0)); !done.Load(); {
				user, n := random.IntN(users), random.IntN(orders)
				var stub, order []byte
				check(m.Read(&tx, testSlots.First, func() {
					if seed == 0 {
						tx.Detach()
					}
					stub = keptFind(&tx, userKey(user, fmt.Sprint("stub", n)))
					order = keptFind(&tx, userKey(user, fmt.Sprint("order", n)))
				}))
				if !bytes.Equal(order, bytes.Repeat(stub, 100)) {
					t.Errorf("the stub is %x, and the order %.4x", stub, order)
					return
				}
				if seed == 1 {
					check(m.Preload())
				}
			}
		})
	}
	var checkpoint sync.WaitGroup
	random := rand.New(rand.NewPCG(9, 0))
	for round := range 3000 {
		user, n, op, stub := random.IntN(users), random.IntN(orders), opPut, numberKey(round)
		if random.IntN(3) == 0 {
			op, stub = opDelete, nil
		}
		check(m.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte {
			buf = appendRecord(buf, op, Records, userKey(user, fmt.Sprint("stub", n)), stub)
			return appendRecord(buf, op, History, userKey(user, fmt.Sprint("order", n)), bytes.Repeat(stub, 100))
		})))
		if round%5 == 0 {
			checkpoint.Wait()
			m.SetWarm(round%200 < 100)
			frozen := m.Freeze(nil)
			checkpoint.Go(func() { check(frozen.Write()) })
		}
	}
	checkpoint.Wait()
	done.Store(true)
	readers.Wait()
}

func fillHot(sh *Bank, bytes int) (keys int) {
	for ; keys*512 < bytes; keys++ {
		if check(sh.Apply(appendPut(nil, sh.bounds.First+topology.Slot(keys%4), Records, numberKey(keys), make([]byte, 480)))); keys%16 == 0 {
			check(sh.Freeze(nil).Write())
		}
	}
	check(sh.Freeze(nil).Write())
	return keys
}

// coldKeys counts those that memory cannot answer for, among some that exist and as many that do not.
func coldKeys(sh *Bank, keys int) (cold int) {
	for i := range 2 * keys {
		var glances Glances
		glances.Add(sh, sh.bounds.First+topology.Slot(i%4), nil, numberKey(i), true)
		if glances.Take(nil); !glances.All[0].Known {
			cold++
		}
	}
	return cold
}

func TestALeaderLosesNothingWhileAFollowerHasAnything(t *testing.T) {
	s := NewMemoryWithCache(1 << 20)
	leader, follower := openShard(s, topology.SlotRange{End: 4}), openShard(s, topology.SlotRange{First: 4, End: 8})
	leader.SetWarm(true)
	fillHot(leader, 10<<10)
	fillHot(follower, 550<<10)
	if cold := coldKeys(leader, fillHot(leader, 700<<10)); cold > 0 {
		t.Errorf("%d of the leader's keys are cold", cold)
	}
	leader.SetWarm(false)
	follower.SetWarm(true)
	if check(follower.Preload()); coldKeys(follower, 1000) > 0 {
		t.Error("the next leader is cold after its preload")
	}
}

func TestWhatABurstOfWritesEvictedComesBack(t *testing.T) {
	sh := openShard(NewMemoryWithCache(1<<20), topology.SlotRange{End: 4})
	sh.SetWarm(true)
	keys := fillHot(sh, 500<<10)
	for i := range 1500 {
		check(sh.Apply(appendPut(nil, 0, History, userKey(i, "order"), make([]byte, 600))))
	}
	sh.store.budget.trim(math.MaxInt)
	if check(sh.Freeze(nil).Write()); coldKeys(sh, keys) == 0 || !sh.WorthPreloading() {
		t.Fatalf("after the burst, %d keys are cold, and a preload is wanted: %v", coldKeys(sh, keys), sh.WorthPreloading())
	}
	if check(sh.Preload()); coldKeys(sh, keys) > 0 || sh.WorthPreloading() {
		t.Errorf("after that, %d keys are cold, and another is wanted: %v", coldKeys(sh, keys), sh.WorthPreloading())
	}
}
