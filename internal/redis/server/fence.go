package server

import (
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/redis/event"
)

// hsFence runs HS.FENCE.
func (c *conn) hsFence(args [][]byte) error {
	if !c.server.hasFormat(event.FencesSince) {
		return c.server.offUntilUpgraded("'hs.fence'")
	}
	return c.orderCatalogs("HS.FENCE", outbox.Admin.Fence, args[1:])
}
