package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// The carts are several times what a node has memory for, so most patches find no old value there.
// They must come out the same through checkpoints, a restart's replay and a copy.
func TestCartsChangeOnReplicasThatHaveThemOnlyOnDisk(t *testing.T) {
	const users, items = 6000, 20
	w := startWith(t, dev.Options{Shards: 1, MemoryBytes: 16 << 20})
	random, carts := rand.New(rand.NewPCG(1, 0)), make([]map[string]string, users)
	key := func(user int) string { return fmt.Sprintf("cart:{us-west/%d}", user) }
	change := func(count int) {
		commands := make([][]any, users)
		for user := range commands {
			if commands[user] = []any{"HSET", key(user)}; carts[user] == nil {
				carts[user] = map[string]string{}
			}
			for range count {
				item, value := strconv.Itoa(random.IntN(items)), fmt.Sprintf("%0*x", 100+random.IntN(100), random.Uint64())
				commands[user], carts[user][item] = append(commands[user], item, value), value
			}
		}
		w.load(usWest, users, 500, func(user int) []any { return commands[user] })
	}
	change(2 * items)
	for range 4 { // which takes them out of history
		change(1)
	}
	for _, fault := range []string{"kill", "wipe"} {
		victims := []string{w.cluster.NodesOf(usWest)[1].Name, w.leaderOf(euNorth, key(0))}
		w.fault(fault, victims...)
		change(1)
		w.fault("start", victims...)
		change(1)
		w.awaitReady()
	}
	w.fault("kill", w.cluster.Regions...)
	w.fault("start", w.cluster.Regions...)
	change(1)

	time.Sleep(history.StalenessBound)
	for _, region := range w.cluster.Regions {
		for first := 0; first < users; first += 500 {
			w.eventually("carts are read in "+region, func() error {
				read, err := w.at(region).Pipelined(w.Context(), func(p redis.Pipeliner) error {
					for user := first; user < first+500; user++ {
						p.HGetAll(w.Context(), key(user))
					}
					return nil
				})
				for i := 0; i < len(read) && err == nil; i++ {
					if !maps.Equal(read[i].(*redis.MapStringStringCmd).Val(), carts[first+i]) {
						w.Fatalf("%s has the wrong %s", region, key(first+i))
					}
				}
				return err
			})
		}
	}
	w.underLoad(func() {}) // whose audit compares all replicas' digests
}
