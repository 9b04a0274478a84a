package server

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/redis/keyspace"
)

// hsFence runs HS.FENCE.
func (c *conn) hsFence(args [][]byte) error {
	if len(args) != 2 || !is(args[1], "leftovers") {
		return c.orderCatalogs("HS.FENCE", outbox.Admin.Fence, args[1:])
	}
	var shards keyspace.Count
	c.awaitCalls()
	if c.block(func() { shards = c.server.keyspace.Leftovers(c.stream()) }); shards.Cause != "" {
		return refusal(tryAgain + shards.Cause)
	}
	return c.reply(resp.AppendInt(c.work.out, shards.Keys))
}
