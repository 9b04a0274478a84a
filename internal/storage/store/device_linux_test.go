package store

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

const shopOrders = 200

func orderKey(i int) []byte { return fmt.Appendf(nil, "ggorder{user}%d", i) }

// A shop has one user's orders on a real disk, and nothing in memory but their list.
type shop struct {
	*Bank
	device *Device
	orders []string
}

func openShop(t *testing.T) *shop {
	device, err := NewDevice()
	if err != nil {
		t.Skip(err)
	}
	s := &shop{device: device}
	store := must(Open(t.TempDir(), Options{}))
	t.Cleanup(func() {
		check(device.Close())
		check(store.Close())
	})
	s.Bank = openShard(store, testSlots)
	for i := range shopOrders {
		s.orders = append(s.orders, noise(300+i*10))
		check(s.Apply(appendPut(nil, testSlots.First, History, orderKey(i), []byte(s.orders[i]))))
	}
	check(s.Freeze(nil).Write())
	return s
}

func (s *shop) find(rs *ReadSet, orders ...int) (values []string, missed *ReadSet) {
	var tx Tx
	s.Begin(&tx, testSlots.First)
	tx.Use(rs)
	tx.StayInMemory()
	for _, i := range orders {
		value := keptFind(&tx, orderKey(i))
		values = append(values, string(value))
	}
	if tx.End() != nil {
		return nil, tx.ReadSet()
	}
	return values, nil
}

func (s *shop) load(rs *ReadSet) (started bool) {
	loaded := false
	started = s.device.Start(rs, func() { loaded = true })
	for s.device.Submit(); started && !loaded; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.device.Signal()), Events: unix.POLLIN}}, -1)
		_, _ = unix.Read(s.device.Signal(), make([]byte, 8))
		s.device.Collect(func(done func()) { done() })
	}
	return started
}

func TestTheDeviceReadsOldOrdersInOneBatch(t *testing.T) {
	s := openShop(t)
	if _, rs := s.find(nil, shopOrders); rs != nil {
		t.Error("an absent order needs the disk")
	}
	wanted := []int{0, 77, shopOrders - 1}
	_, rs := s.find(nil, wanted...)
	if rs == nil {
		t.Skip("the file system has cached what was written")
	} else if !s.load(rs) || rs.indirect {
		t.Fatal("the device has not read them")
	}
	values, rs := s.find(rs, wanted...)
	for i, order := range wanted {
		if rs != nil || values[i] != s.orders[order] {
			t.Fatalf("order %d was not loaded", order)
		}
	}
}

func TestWhatTheDeviceCannotReadIsLeftToALoadThatReportsIt(t *testing.T) {
	s := openShop(t)
	_, rs := s.find(nil, 9)
	if rs == nil {
		t.Skip("the file system has cached what was written")
	}
	at := rs.missing[0].at
	f := s.fileOf(at)
	file := must(os.OpenFile(f.Path(), os.O_WRONLY, 0))
	f.Release()
	must(file.WriteAt([]byte("damage"), at.Offset()+100))
	check(errors.Join(file.Sync(), file.Close()))
	s.load(rs)
	if _, rs = s.find(rs, 9); rs == nil || s.load(rs) {
		t.Fatal("the device served a damaged order, or tried it twice")
	}
	if err := rs.Load(); !errors.Is(err, ErrDamaged) || s.Damage() == nil || !rs.Failed() {
		t.Errorf("the load ended in %v", err)
	}
}

func TestNeighboursShareAReadAndThenComeFromThePageCache(t *testing.T) {
	s := openShop(t)
	_, rs := s.find(nil, 114, 110, 112)
	if rs == nil {
		t.Skip("the file system has cached what was written")
	}
	reads := s.store.Reads()
	if !s.load(rs) || rs.indirect || reads.Disk.Load() != 1 {
		t.Fatalf("three neighbours took %d reads", reads.Disk.Load())
	}
	f := s.fileOf(rs.missing[0].at)
	defer f.Release()
	if new(history.Window).Fetch(f, rs.missing[0].at) == nil {
		t.Skip("the system cannot read its cache without waiting")
	}
	if values, rs := s.find(nil, 111); rs != nil || values[0] != s.orders[111] || reads.PageCache.Load() != 1 {
		t.Error("an order that lies among them was not read at once")
	}
}

func TestADeviceThatIsBehindTakesNoMore(t *testing.T) {
	s, now := openShop(t), time.Unix(1, 0)
	s.store.now = func() time.Time { return now }
	_, first := s.find(nil, 1)
	_, second := s.find(nil, 99, 99)
	if first == nil || second == nil {
		t.Skip("the file system has cached what was written")
	} else if len(second.missing) != 1 {
		t.Errorf("one key has missed %d times", len(second.missing))
	}
	s.device.Start(first, func() {})
	if now = now.Add(2*latency.LongQueue + latency.BurstTime); s.load(second) || !second.Congested() {
		t.Error("a read has joined a queue that is not moving")
	}
	if s.device.Submit(); !s.load(second) || second.Congested() {
		t.Error("a read was refused once it had moved")
	}
}
