// Package clients runs stock clients, with their default settings, against a
// real cluster.
package clients

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// usersPerRound is enough for every node to lead some user's shard.
const usersPerRound = 12

func TestCheckoutOutlivesANode(t *testing.T) {
	cluster := devtest.Start(t, dev.Options{})
	manifest := cluster.Manifest()
	region := manifest.Regions[len(manifest.Regions)-1]
	nodes := manifest.NodesIn(region)
	entry, witness := nodes[0], redis.NewClient(&redis.Options{Addr: nodes[2].Addr})
	t.Cleanup(func() { _ = witness.Close() })

	shoppers := make(map[string]shopper)
	for name, connect := range libraries(t) {
		for _, cluster := range []bool{false, true} {
			shoppers[name+"-"+modeName(cluster)] = connect(t, entry.Addr, cluster)
		}
	}
	// Without retries, a round fails at a client's first error.
	round := func(name string, retry bool) {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var running sync.WaitGroup
			for client, shop := range shoppers {
				running.Go(func() {
					start := time.Now()
					for i := range usersPerRound {
						user := fmt.Sprintf("%s/%s-%s-%d", region, client, name, i)
						if err := shopAndCheck(ctx, shop, witness, user, retry); err != nil {
							t.Errorf("%s: %v", user, err)
							return
						}
					}
					t.Logf("%s took %v", client, time.Since(start).Round(time.Millisecond))
				})
			}
			running.Wait()
		})
	}

	round("healthy", false)
	must(t, cluster.Fault("kill", nodes[1].Name))
	round("another-node-dead", true)
	must(t, cluster.Fault("start", nodes[1].Name))
	round("another-node-back", true)
	must(t, cluster.Fault("kill", entry.Name))
	must(t, cluster.Fault("start", entry.Name))
	round("own-node-restarted", true)
}

// shopAndCheck sees that the user pays exactly once, however many tries it takes.
func shopAndCheck(ctx context.Context, shop shopper, witness *redis.Client, user string, retry bool) error {
	for {
		stoodStill := watchForStalls()
		balance, err := shop(ctx, user)
		var order string
		if err == nil {
			order, err = witness.Get(ctx, "order:{"+user+"}").Result()
		}
		switch retry = stoodStill() || retry; {
		case err == redis.Nil || err == nil && (balance != "400" || order != "kettle"):
			return fmt.Errorf("the balance is %q and the order %q", balance, order)
		case err == nil || !retry:
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// watchForStalls returns a function to call once, which reports whether this process has since stood still for a second.
// Then its host has, and nodes rightly refuse what has waited that long.
func watchForStalls() (stoodStill func() bool) {
	ended, verdict := make(chan struct{}), make(chan bool)
	go func() {
		stalled := false
		for watching := true; watching; {
			began := time.Now()
			select {
			case <-ended:
				watching = false
			case <-time.After(10 * time.Millisecond):
			}
			stalled = stalled || time.Since(began) > time.Second
		}
		verdict <- stalled
	}()
	return func() bool {
		close(ended)
		return <-verdict
	}
}
