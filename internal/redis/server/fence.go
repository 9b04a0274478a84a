package server

import (
	"github.com/homestead-db/homestead/internal/core/outbox"
)

// hsFence runs HS.FENCE.
func (c *conn) hsFence(args [][]byte) error {
	return c.orderCatalogs("HS.FENCE", outbox.Admin.Fence, args[1:])
}
