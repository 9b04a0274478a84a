package clients

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// defaultGoRedis keeps its map for an hour. By default it reloads that after a minute, which a slow machine might take.
func defaultGoRedis(t *testing.T, addr string) *redis.ClusterClient {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, ClusterStateReloadInterval: time.Hour})
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestACleanStopFailsNoTransactionOfGoRedis(t *testing.T) {
	cluster, ctx := devtest.Start(t, dev.Options{}), t.Context()
	o := operator{t, cluster, cluster.Manifest().Regions[2]}
	key, client := "{"+o.region+"/user}", defaultGoRedis(t, o.node(0).Addr)
	transact := func() error {
		_, err := client.TxPipelined(ctx, func(tx redis.Pipeliner) error { return tx.Incr(ctx, key).Err() })
		return err
	}
	await(t, "a transaction", func() bool { return transact() == nil })
	used, err := client.MasterForKey(ctx, key)
	must(t, err)

	stopped, failure := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		for last := false; !last && err == nil && ctx.Err() == nil; err = transact() {
			select {
			case <-stopped:
				last = true
			default:
			}
		}
		failure <- err
	}()
	o.stop(slices.IndexFunc(cluster.Manifest().NodesIn(o.region), func(n dev.ManifestNode) bool { return n.ClusterAddr == used.Options().Addr }))
	close(stopped)
	knownbug.Expect(t, "go-clients-keep-an-old-map", func(t testing.TB) {
		if err := <-failure; err != nil {
			t.Error(err)
		}
	})
}

// The clients get their maps while a node is down, and keep sending as its leads return.
func TestGoClientsOnTheirDefaultsFindAMovedLead(t *testing.T) {
	const requests, catchUpTime = 200, 2 * time.Second
	cluster, ctx := devtest.Start(t, dev.Options{}), t.Context()
	o := operator{t, cluster, cluster.Manifest().Regions[2]}
	o.stop(0)
	goRedis, rueidis := defaultGoRedis(t, o.node(1).Addr), connectRueidis(t, o.node(1).Addr, true)
	reads := map[string]func(key string) error{
		"go-redis": func(key string) error { return goRedis.Exists(ctx, key).Err() },
		"rueidis":  func(key string) error { return rueidis.Do(ctx, rueidis.B().Exists().Key(key).Build()).Error() },
	}
	sendAll := func(read func(string) error) {
		for i := range requests {
			await(t, "a read", func() bool { return read(fmt.Sprintf("{%s/%d}", o.region, i)) == nil })
		}
	}
	sendAll(reads["go-redis"])
	must(t, cluster.Fault("start", o.node(0).Name))
	awaitReady(t, o.node(0))
	o.awaitLead(0)
	for name, read := range reads {
		for began := time.Now(); time.Since(began) < catchUpTime; {
			sendAll(read)
		}
		nodes := cluster.Manifest().NodesIn(o.region)
		before := passedOn(t, nodes)
		sendAll(read)
		hops := passedOn(t, nodes) - before
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "go-clients-keep-an-old-map", func(t testing.TB) {
				if hops > requests/20 {
					t.Errorf("%d of %d requests took a hop", hops, requests)
				}
			})
		})
	}
}
