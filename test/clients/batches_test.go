package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

func TestASplitRequestIsRefusedOnTheClusterPort(t *testing.T) {
	manifest := devtest.Start(t, dev.Options{}).Manifest()
	ctx, client := t.Context(), connectGoRedis(t, manifest.Nodes[0].Addr, true)
	pipeline := client.Pipeline()
	deleted := pipeline.Del(ctx, "cart:{guest}", "cart:{user}")
	pipeline.Get(ctx, "cart:{user}")
	if _, _ = pipeline.Exec(ctx); !redis.HasErrorPrefix(deleted.Err(), "CROSSSLOT") {
		t.Errorf("it could have passed its neighbour: %v", deleted)
	}
}

func TestASplitRequestKeepsItsPlaceInAClusterPipeline(t *testing.T) {
	manifest := devtest.Start(t, dev.Options{NoClusterPorts: true}).Manifest()
	ctx, client := t.Context(), connectGoRedis(t, manifest.Nodes[0].Addr, true)
	for i := range 4 * usersPerRound {
		guest, user := fmt.Sprintf("cart:{%s/guest%d}", manifest.Regions[0], i), fmt.Sprintf("cart:{%s/user%d}", manifest.Regions[0], i)
		pipeline := client.Pipeline()
		pipeline.Del(ctx, guest, user)
		pipeline.Set(ctx, user, "tulips", 0)
		carts := pipeline.MGet(ctx, guest, user)
		if _, err := pipeline.Exec(ctx); err == nil && carts.Val()[1] != "tulips" {
			t.Fatalf("MGET gave %v", carts.Val())
		} else if err != nil && !redis.HasErrorPrefix(err, "TRYAGAIN") && !redis.HasErrorPrefix(err, "UNKNOWN") {
			t.Fatal(err)
		}
	}
	// The order is kept because everything goes one way.
	first, err := client.(*redis.ClusterClient).MasterForKey(ctx, "0")
	must(t, err)
	for i := range 4 * usersPerRound {
		other, err := client.(*redis.ClusterClient).MasterForKey(ctx, fmt.Sprint(i))
		if must(t, err); other != first {
			t.Fatalf("keys go to both %v and %v", first, other)
		}
	}
}

func TestABatchSpansHomes(t *testing.T) {
	manifest := devtest.Start(t, dev.Options{}).Manifest()
	ctx, client := t.Context(), connectGoRedis(t, manifest.Nodes[0].Addr, true)
	near, far := tagsInOneSlot(manifest.Regions[0], manifest.Regions[2])
	must(t, client.Do(ctx, "HS.MOVE", far, manifest.Regions[2], "PIN").Err())

	must(t, client.MSet(ctx, near, 1, far, 2).Err())
	var values *redis.SliceCmd
	var deleted *redis.IntCmd
	_, err := client.TxPipelined(ctx, func(tx redis.Pipeliner) error {
		tx.Incr(ctx, far)
		values, deleted = tx.MGet(ctx, far, near), tx.Unlink(ctx, near, far)
		return nil
	})
	must(t, err)
	if got := fmt.Sprint(values.Val(), deleted.Val(), client.Exists(ctx, near, far).Val()); got != "[3 1] 2 0" {
		t.Errorf("MGET, UNLINK and EXISTS gave %s", got)
	}

	standalone := connectGoRedis(t, manifest.Nodes[0].Addr, false)
	keys, sets := make([]string, 500), standalone.Pipeline()
	for i := range keys {
		keys[i] = fmt.Sprint("session:", i)
		sets.Set(ctx, keys[i], i, 0)
	}
	_, err = sets.Exec(ctx)
	must(t, err)
	if n, err := standalone.Del(ctx, keys...).Result(); n != int64(len(keys)) {
		t.Errorf("deleted %d of %d keys: %v", n, len(keys), err)
	}
}
