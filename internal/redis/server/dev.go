package server

import (
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/keyspace"
)

// walkAll runs KEYS, FLUSHALL and FLUSHDB, which test suites need, after the connection's earlier requests.
func (c *conn) walkAll(spec *command.Spec, args [][]byte) (err error) {
	flushes := spec.Name != "keys"
	switch {
	case !c.server.options.Dev:
		return refusalf("ERR %s works only under homestead dev; use SCAN", strings.ToUpper(spec.Name))
	case flushes && (len(args) > 2 || len(args) == 2 && !is(args[1], "sync") && !is(args[1], "async")):
		return errSyntax
	}
	if cause := c.awaitEarlierCalls(); cause != nil {
		return refusal(tryAgain + string(cause))
	}
	var keys [][]byte
	walk, args := keyspace.Walk{Do: c.server.submitAll, Stream: c.stream()}, cloneWords(args)
	c.work.batch.void.Fill()
	c.block(func() {
		if flushes {
			err = walk.Flush()
		} else {
			keys, err = walk.Keys(args[1])
		}
	})
	if c.input.Excuse(c.now); err != nil {
		return err
	} else if flushes {
		return c.ok()
	}
	shards := c.countedShards()
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		return !slices.Contains(shards, c.server.options.Cluster.ShardOf(partition.Slot(partition.Of(key))))
	})
	out := resp.AppendArray(c.work.out, len(keys))
	for _, key := range keys {
		out = resp.AppendBulk(out, key)
	}
	return c.reply(out)
}
