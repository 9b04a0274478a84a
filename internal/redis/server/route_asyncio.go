package server

import (
	"net"
	"time"

	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// redis-py's asyncio client must never be redirected. At every fifth MOVED it closes all its connections, and its other
// tasks then send their writes again. It has the blocking client's name, but gives its version without awaiting the
// reply to that. A busy one may be late with the version, so one connection that shows it speaks for its whole host.

// versionTime is how long the reply to the name is held for that.
const versionTime = 20 * time.Millisecond

func (c *conn) noteAsyncio(spec *command.Spec, args [][]byte) {
	r := c.routing
	if spec.Name != "client" || len(args) != 4 || !is(args[2], "lib-name") || r.asyncio || !(library.Greeting{Library: string(args[3])}).Traits().Has(library.ClosesTogether) {
		return
	}
	r.host, _, _ = net.SplitHostPort(c.socket.RemoteAddr().String())
	c.awaitAtMost(versionTime, func() bool { return false })
	c.readAhead()
	if behind, known := c.inputBehind(); !known || len(behind) > 0 {
		r.asyncio = true
		c.server.asyncioHosts.Add(r.host, 1)
	}
}

func (c *conn) forgetAsyncio() {
	if r := c.routing; r != nil && r.asyncio {
		c.server.asyncioHosts.Add(r.host, -1)
	}
}

// spared reports whether the connection may be that client's.
func (c *conn) spared() bool {
	return c.routing.host != "" && c.server.asyncioHosts.Add(c.routing.host, 0) > 0
}
