package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A replica has a sixth of the slots, and gets the reference workload's writes.
type replica struct {
	*Bank
	random *rand.Rand
	orders []int // by user
	filler []byte
}

const replicaUsers, replicaSlots = 20_000, topology.Slots / 6

func newReplica(b *testing.B, warm bool) *replica {
	s := must(Open("store", Options{FS: vfs.NewMem(), MemoryBytes: 1 << 30}))
	b.Cleanup(func() { check(s.Close()) })
	r := &replica{openShard(s, topology.SlotRange{End: replicaSlots}), rand.New(rand.NewPCG(1, 2)), make([]int, replicaUsers), []byte(noise(600))}
	r.SetWarm(warm)
	for range 4 {
		check(r.Apply(r.writes(2 * replicaUsers)))
		check(r.Freeze(nil).Write())
	}
	b.ReportAllocs()
	return r
}

func (r *replica) writes(n int) (effects []byte) {
	for range n {
		user := r.random.IntN(replicaUsers)
		effects = appendTransaction(effects, topology.Slot(user%replicaSlots), func(buf []byte) []byte {
			if r.random.IntN(100) < 15 {
				r.orders[user]++
				buf = appendRecord(buf, opPut, History, userKey(user, fmt.Sprint("order", r.orders[user])), r.filler)
				buf = appendRecord(buf, opPut, Records, userKey(user, "balance"), r.filler[:16])
			}
			return appendRecord(buf, opPut, Records, userKey(user, "cart"), r.filler[:60+r.random.IntN(250)])
		})
	}
	return effects
}

// BenchmarkWrite is what a write costs one copy: applying it, and its share of a checkpoint.
func BenchmarkWrite(b *testing.B) {
	const entryWrites, checkpointWrites = 50, 40_000
	for _, warm := range []bool{false, true} {
		b.Run(fmt.Sprint("warm=", warm), func(b *testing.B) {
			r := newReplica(b, warm)
			b.ResetTimer()
			for done := 0; done < b.N; done += checkpointWrites {
				b.StopTimer()
				var entries [checkpointWrites / entryWrites][]byte
				for i := range entries {
					entries[i] = r.writes(entryWrites)
				}
				b.StartTimer()
				for _, effects := range entries {
					check(r.Apply(effects))
				}
				check(r.Freeze(nil).Write())
			}
		})
	}
}

// BenchmarkFind reads a random user's key from memory.
func BenchmarkFind(b *testing.B) {
	for _, name := range []string{"cart", "order1", "absent"} {
		b.Run(name, func(b *testing.B) {
			r, keys := newReplica(b, true), make([][]byte, replicaUsers)
			for user := range keys {
				keys[user] = userKey(user, name)
			}
			var tx Tx
			for b.Loop() {
				user := r.random.IntN(replicaUsers)
				r.Begin(&tx, topology.Slot(user%replicaSlots))
				tx.StayInMemory()
				tx.Find(keys[user])
				check(tx.End())
			}
		})
	}
}
