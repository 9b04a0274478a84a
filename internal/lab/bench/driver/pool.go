package driver

import (
	"cmp"
	"slices"
	"time"
)

// maxDialling bounds the connections that an eager pool opens at once. Thousands together
// would take longer than silenceLimit, and so have their server taken for dead.
const maxDialling = 8

// A pool is one lane's connections to one server.
type pool struct {
	server   *server
	sharing  Sharing
	size     int
	eager    bool // it has no size, but shares in Client.unpipelined
	dialling int
	conns    []*conn
	idle     Queue[*conn] // may hold dead ones
	waiting  Queue[call]
	listed   bool // in Client.backlog
}

func (c *Client) pool(s *server, lane Lane) *pool {
	eager := c.unpipelined > 0 && lane != Bulk
	if eager {
		lane = Unpredictable
	}
	if p := c.pools[s.index][lane]; p != nil {
		return p
	}
	p := &pool{server: s, sharing: Exclusive, eager: eager}
	if !eager {
		p.sharing, p.size = c.router.Protocol.Pool(lane)
		p.size = min(p.size, cmp.Or(c.MaxPoolSize, p.size))
	}
	c.pools[s.index][lane], c.opened = p, append(c.opened, p)
	return p
}

func (c *Client) dial(p *pool) *conn {
	c.lastID++
	conn := &conn{id: c.lastID, pool: p}
	p.conns = append(p.conns, conn)
	if p.dialling++; p.eager {
		c.eagerConns++
	}
	c.dialler.start(conn, &c.router.Target)
	return conn
}

// dispatch gives a pool's waiting calls to its free connections.
func (c *Client) dispatch(p *pool, now time.Duration) {
	for p.waiting.Len() > 0 {
		var conn *conn
		switch {
		case c.mayDial(p):
			conn = c.dial(p)
		case p.idle.Len() == 0:
			return
		default:
			if conn = p.idle.Pop(); conn.dead {
				continue
			}
		}
		c.encode(conn, call{p.waiting.Pop().request, now})
		if p.sharing == Batched {
			for p.waiting.Len() > 0 {
				c.encode(conn, call{p.waiting.Pop().request, now})
			}
			c.encode(conn, call{barrier, now})
		}
	}
}

// mayDial says whether a waiting call gets a new connection. Eager pools open all that the client
// may have, and then take them from each other as the load moves.
func (c *Client) mayDial(p *pool) bool {
	switch {
	case !p.eager:
		return p.idle.Len() == 0 && len(p.conns) < p.size
	case p.idle.Len() > 0:
		return p.dialling == 0 && c.eagerConns < c.unpipelined
	}
	return p.dialling < maxDialling && (c.eagerConns < c.unpipelined || c.closeSpare() || len(p.conns) == 0)
}

// closeSpare closes a connection of an eager pool that has no use for half of its own, if there is one.
func (c *Client) closeSpare() bool {
	for _, p := range c.opened {
		for p.eager && 2*(p.idle.Len()-p.waiting.Len()) > len(p.conns) {
			if spare := p.idle.Pop(); !spare.dead {
				c.drop(spare)
				return true
			}
		}
	}
	return false
}

// drop closes a connection, and takes it out of its pool.
func (c *Client) drop(dropped *conn) {
	p := dropped.pool
	if p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == dropped }); p.eager {
		c.eagerConns--
	}
	c.close(dropped)
}
