package outbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/mover"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

type inlineEnv struct{ setClock }

func (*inlineEnv) Background(work, done func()) {
	work()
	done()
}

type storedReplica struct {
	Replica
	data *store.Bank
}

func (r storedReplica) Store() *store.Bank     { return r.data }
func (storedReplica) Date() (clock.Date, bool) { return clock.Date{}, true }

// courierOnFailingDisk returns one whose shard has sends 1 and 2 in a table and 3 in memory.
func courierOnFailingDisk(t *testing.T, fails func(stack string) bool) (*courier, *inlineEnv) {
	t.Helper()
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	send := func(number uint64) []byte {
		key := append(binary.BigEndian.AppendUint64([]byte(store.OutboxPrefix), number), "from"...)
		value := event.Encode(&event.Send{From: []byte("from"), To: []byte("to"), Number: number})
		return store.AppendPut(nil, store.Write{Space: store.Members, Key: key, Value: value})
	}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && fails(string(debug.Stack())) {
			return syscall.ENOMEM
		}
		return nil
	}))
	cluster := &topology.Cluster{Regions: []string{"west", "east"}, Shards: 1}
	s, err := store.Open("store", store.Options{FS: disk, Fatal: func(error) {}}) // Pebble's own reads may share a failure
	must(err)
	t.Cleanup(func() { must(s.Close()) })
	data, _, err := s.Shard(cluster.SlotsOf(0))
	must(err)
	must(data.Apply(slices.Concat(send(1), send(2))), data.Freeze(nil).Write(), data.Apply(send(3)))

	env := &inlineEnv{setClock{now: time.Hour}}
	r := &Relay{cluster: cluster, heldBytes: defaultHeldBytes, knowledge: new(knowledge), env: env, replica: storedReplica{data: data}}
	r.Splits, r.mover = split.State{Cluster: cluster, End: topology.Slots}, new(mover.Mover)
	r.courier = newCourier(r)
	return r.courier, env
}

func queuedNumbers(c *courier) (numbers []uint64) {
	for _, q := range c.queues {
		for _, s := range q.sends.All() {
			numbers = append(numbers, s.Number)
		}
	}
	return numbers
}

func TestNoSendOvertakesOneThatCannotBeRead(t *testing.T) {
	mended := false
	c, env := courierOnFailingDisk(t, func(stack string) bool { return strings.Contains(stack, "(*Snapshot).Walk") && !mended })
	for range LateSeconds + 2 {
		env.now += time.Second
		c.tickScanner(env.now)
	}
	if got := queuedNumbers(c); len(got) > 0 {
		t.Fatalf("it offers %v, and cannot read the first", got)
	}
	if got := c.Status().SendTrouble; !strings.Contains(got, syscall.ENOMEM.Error()) {
		t.Errorf("its status says %q", got)
	}
	mended = true
	c.tickScanner(env.now + time.Second)
	if got := queuedNumbers(c); !slices.Equal(got, []uint64{1, 2, 3}) || c.due || c.Status().SendTrouble != "" {
		t.Errorf("it offers %v, and its status is %+v", got, c.Status())
	}
}

func TestAScanIsRepeatedIfOnlyItsFencesCannotBeRead(t *testing.T) {
	c, env := courierOnFailingDisk(t, func(stack string) bool { return strings.Contains(stack, "FencedPartitions") })
	if c.tickScanner(env.now); c.fences.known || !c.due {
		t.Errorf("the fences are known: %t, and another scan is due: %t", c.fences.known, c.due)
	}
}

// Each of many senders has left far more sends than a scan has room for.
func TestScansGoRoundTheSendersAndTakeEachSendOnce(t *testing.T) {
	const senders, each = 40, 30
	c, env := courierOnFailingDisk(t, func(string) bool { return false })
	c.heldBytes = 64 << 10
	for i := range senders * each {
		from, number := fmt.Append(nil, "sender", i%senders), uint64(1+i/senders)
		key := append(binary.BigEndian.AppendUint64([]byte(store.OutboxPrefix), number), from...)
		write := store.Write{Slot: partition.Slot(from), Space: store.Members, Key: key, Value: event.Encode(&event.Send{From: from, To: []byte("seller"), Number: number})}
		if err := c.replica.Store().Apply(store.AppendPut(nil, write)); err != nil {
			t.Fatal(err)
		}
	}
	last, taken := map[string]uint64{}, 0
	for scans := 1; c.due; scans++ {
		if env.now += retryPause; scans > 1000 {
			t.Fatalf("the scans go on, with %d sends taken", taken)
		}
		c.tickScanner(env.now)
		q := c.queues["seller"]
		if q == nil {
			continue
		}
		if waiting := c.Status().Waiting; waiting != 3+senders*each-taken {
			t.Fatalf("after %d scans and %d sends, it says that %d are waiting", scans, taken, waiting)
		}
		for q.sends.Len() > 0 {
			s := c.dequeue(q)
			if taken, last[string(s.From)] = taken+1, last[string(s.From)]+1; s.Number != last[string(s.From)] {
				t.Fatalf("%s's send %d comes in place %d", s.From, s.Number, last[string(s.From)])
			}
			c.delivered.Push(delivery{from: s.From, number: s.Number}) // and never settled
		}
		delete(c.queues, q.receiver)
		if c.rejoin(q.line); len(last) < senders && scans > senders {
			t.Fatalf("after %d scans, only %d senders have had a turn", scans, len(last))
		}
	}
	if taken != senders*each || len(c.ownLines) > 0 {
		t.Errorf("it took %d sends, and %d receivers have lines of their own", taken, len(c.ownLines))
	}
}
