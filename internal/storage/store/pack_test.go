package store

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

const bazaarUsers, pageOrders = 100, 20

// A bazaar has users whose orders were each saved by another checkpoint.
type bazaar struct {
	*Bank
	t    *testing.T
	fs   *vfs.MemFS
	now  time.Time
	want content
}

func newBazaar(t *testing.T) *bazaar {
	m := &bazaar{t: t, fs: vfs.NewCrashableMem(), want: content{}}
	m.open()
	t.Cleanup(func() { check(m.store.Close()) })
	for order := range pageOrders {
		for user := range bazaarUsers {
			m.put(user, order, 0)
		}
		check(m.Freeze(nil).Write())
	}
	return m
}

func (m *bazaar) open() {
	s := must(Open(testDir, Options{FS: m.fs, FileBytes: 256 << 10, Now: func() time.Time { return m.now }}))
	s.Hurry()
	m.Bank = openShard(s, testSlots)
}

// crash also empties the cache, of all but the lists.
func (m *bazaar) crash() {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	check(m.store.Close())
	m.open()
	m.store.pace.Hurried.Store(false)
	check(m.Preload())
	m.store.Hurry()
}

func bazaarKey(user, order int) []byte {
	return fmt.Appendf([]byte{0, byte(user)}, "order{u}%d", order)
}

func (m *bazaar) put(user, order, version int) {
	m.remove(user, order)
	value := noise(300 + user + bazaarUsers*(order+pageOrders*version))[:300]
	m.want[contentKey(testSlots.First, History, bazaarKey(user, order))] = value
	check(m.Apply(appendPut(nil, testSlots.First, History, bazaarKey(user, order), []byte(value))))
}

func (m *bazaar) remove(user, order int) {
	delete(m.want, contentKey(testSlots.First, History, bazaarKey(user, order)))
	check(m.Apply(appendTransaction(nil, testSlots.First, func(b []byte) []byte { return appendRecord(b, opDelete, History, bazaarKey(user, order), nil) })))
}

// askForPage runs a read of all a user's orders as far as memory allows. It returns the bytes from the first to the last.
func (m *bazaar) askForPage(user int) (spanBytes uint64) {
	var tx Tx
	m.Begin(&tx, testSlots.First)
	tx.StayInMemory()
	for order := range pageOrders {
		tx.Find(bazaarKey(user, order))
	}
	if tx.End() == nil {
		m.t.Fatal("a page is in memory")
	}
	var addresses []uint64
	for _, missed := range tx.ReadSet().missing {
		if missed.at.Length > 0 {
			addresses = append(addresses, missed.at.Address)
		}
	}
	return slices.Max(addresses) - slices.Min(addresses)
}

// scattered counts the users whose page is not in one place.
func (m *bazaar) scattered() (users int) {
	for user := range bazaarUsers {
		if m.askForPage(user) > 8<<10 {
			users++
		}
	}
	return users
}

func (m *bazaar) tend() {
	m.now = m.now.Add(10 * time.Second)
	check(m.store.Reclaim(m.t.Context(), func() int64 { return math.MaxInt64 }))
}

func (m *bazaar) expectAll() {
	m.t.Helper()
	for range 2 {
		if err := readEveryWay(m.Bank, m.want); err != nil {
			m.t.Fatal(err)
		}
		m.crash()
	}
}

func TestACollectionBringsEachUsersOrdersTogether(t *testing.T) {
	m := newBazaar(t)
	for order := 0; order < pageOrders; order += 2 {
		for user := range bazaarUsers {
			m.remove(user, order)
		}
	}
	check(m.Freeze(nil).Write())
	m.tend()
	if users, packs := m.scattered(), len(m.files.Load().Files()); users >= packs || packs < 2 {
		t.Errorf("%d users' orders are apart, in %d packs", users, packs)
	}
	m.expectAll()
}

// A busyBank is written to just after its census has read the pointers, and counts the entries that are then looked up.
type busyBank struct {
	upkeep.Volume
	upkeep.Bank
	upkeep.Mover
	write   func()
	lookups int
}

func (b *busyBank) Live() upkeep.Bank { return b }

func (b *busyBank) SomePointers(from []byte, count int, visit func([]byte, pointer, summary)) ([]byte, error) {
	defer b.write()
	return b.Bank.SomePointers(from, count, visit)
}

func (b *busyBank) BeginMoving() (_ upkeep.Mover, err error) {
	b.Mover, err = b.Bank.BeginMoving()
	return b, err
}

func (b *busyBank) LookUp(moves []*upkeep.Move, breathe func()) error {
	b.lookups += len(moves)
	return b.Mover.LookUp(moves, breathe)
}

func TestACollectionLooksUpNothingThatItsCensusFoundDead(t *testing.T) {
	m := newBazaar(t)
	for user := range bazaarUsers {
		for order := 2; order < pageOrders; order++ {
			m.remove(user, order)
		}
	}
	check(m.Freeze(nil).Write())
	before := m.files.Load().Bytes()
	b := &busyBank{Volume: keptVolume{m.volume}, Bank: keptBank{m.Bank}, write: func() {
		for user := range bazaarUsers {
			m.put(user, 0, 1)
		}
		check(m.Freeze(nil).Write())
	}}
	check(m.store.keeper.Tend(t.Context(), []upkeep.Volume{b}, func() int64 { return math.MaxInt64 }))
	if after := m.files.Load().Bytes(); b.lookups > 3*bazaarUsers || after > before/5 {
		t.Errorf("%d bytes became %d, by %d lookups", before, after, b.lookups)
	}
	m.expectAll()
}

func TestOrdersThatAreReadTogetherAreGathered(t *testing.T) {
	m := newBazaar(t)
	if m.tend(); m.scattered() != bazaarUsers {
		t.Fatal("orders were gathered before anyone had read them")
	}
	m.remove(3, 5) // these are on their way to a pack
	m.put(4, 5, 1)
	check(m.Freeze(nil).Write())
	m.remove(5, 5)
	commits := m.saved.count
	if check(m.store.Reclaim(t.Context(), func() int64 { return 1000 })); m.saved.count != commits {
		t.Error("they were gathered without room")
	}
	m.tend()
	check(m.Freeze(nil).Write())
	if users := m.scattered(); users > 4 { // the one whose order changed, and those at the end of a pack
		t.Errorf("%d users' orders are apart", users)
	}
	m.put(6, 5, 1)
	m.remove(7, 5)
	check(m.Freeze(nil).Write())
	m.expectAll()
	if m.tend(); m.files.Load().Bytes() > bazaarUsers*pageOrders*400 {
		t.Errorf("the files take %d bytes", m.files.Load().Bytes())
	}
}

func TestSmallPacksDoNotPileUp(t *testing.T) {
	m := newBazaar(t)
	for i := range 40 { // so that the garbage is too little to bother with
		check(m.Apply(appendPut(nil, testSlots.First, History, fmt.Append(nil, "zz", i), []byte(noise(1000)))))
		m.want[contentKey(testSlots.First, History, fmt.Append(nil, "zz", i))] = noise(1000)
		check(m.Freeze(nil).Write())
		keptBank{m.Bank}.Seal(m.saved.banks[m.bank].files)
	}
	if m.tend(); len(m.files.Load().Files()) > 20 {
		t.Errorf("there are %d files", len(m.files.Load().Files()))
	}
	m.expectAll()
}

func TestASpoiledPackGivesNoWrongAnswerAndIsMended(t *testing.T) {
	m := newBazaar(t)
	before := folderOf(m.fs.CrashClone(vfs.CrashCloneCfg{}), testVolume) // a copy, as Pebble deletes files in the background
	m.askForPage(1)
	m.askForPage(2)
	m.tend()
	m.crash()
	sound := folderOf(m.fs.CrashClone(vfs.CrashCloneCfg{}), testVolume)
	files := m.files.Load().Files()
	name := files[len(files)-1].Number.Name()
	if before[name] != "" {
		t.Fatal("there is no pack")
	}
	all := spoilings(name, sound[name], sound[files[0].Number.Name()])
	for i, how := range slices.Sorted(maps.Keys(all)) {
		if how[0] == 'z' && i%6 > 0 || how[0] == 'a' && i%2 > 0 {
			continue
		}
		spoiled := maps.Clone(sound)
		if spoiled[name] = all[how]; all[how] == "" {
			delete(spoiled, name)
		}
		sh := openTestShard(spoiled.disk())
		unread := readEveryWay(sh, m.want)
		if scrubAll(sh); unread != nil && sh.Damage() == nil {
			t.Errorf("%s: a read met %v, and the bank noted nothing", how, unread)
		}
		reclaim(sh.store)
		wanted, _ := sh.Salvage()
		for _, key := range wanted {
			sh.Supply(key, m.Recall(key))
		}
		if reclaim(sh.store); readEveryWay(sh, m.want) != nil || sh.Damage() != nil {
			t.Errorf("%s: after %d values were supplied, %v", how, len(wanted), sh.Damage())
		}
		check(sh.store.Close())
	}
}

func TestAPurgeReachesPacks(t *testing.T) {
	m := newBazaar(t)
	secret := m.want[contentKey(testSlots.First, History, bazaarKey(1, 9))]
	copies := func() (n int) {
		for _, path := range filesIn(m.fs, testVolume, "*.history") {
			n += strings.Count(contentOf(m.fs, path), secret)
		}
		return n
	}
	m.askForPage(1)
	m.askForPage(2)
	if m.tend(); copies() != 2 {
		t.Fatalf("a gathered order is in %d places", copies())
	}
	for order := range pageOrders {
		m.remove(1, order)
	}
	m.want[contentKey(testSlots.First, Members, []byte(TombstonePrefix))] = "1"
	check(m.Apply(appendPut(nil, testSlots.First, Members, []byte(TombstonePrefix), []byte("1"))))
	check(m.Freeze(nil).Write())
	if m.tend(); copies() > 0 {
		t.Errorf("an erased order is in %d places", copies())
	}
	m.expectAll()
}
