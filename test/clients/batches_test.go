package clients

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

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
