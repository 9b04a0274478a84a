package transport

import (
	"crypto/tls"
	"maps"
	"slices"
	"time"
)

// dropDistrusted closes the connections that were made under earlier TLS settings, with peers whom the present ones refuse.
func (t *Transport) dropDistrusted() {
	config := t.options.TLS()
	if config == nil || config.VerifyConnection == nil {
		return
	}
	t.mu.RLock()
	channels := slices.Collect(maps.Values(t.channels))
	t.mu.RUnlock()
	for _, ch := range channels {
		ch.mu.Lock()
		connections := slices.Clone(ch.connections)
		ch.mu.Unlock()
		for _, c := range connections {
			if c.trustedBy != config {
				t.judge(c, config)
			}
		}
	}
}

func (t *Transport) judge(c *connection, config *tls.Config) {
	before := c.trustedBy
	c.trustedBy = config
	if err := config.VerifyConnection(c.stream.(*tls.Conn).ConnectionState()); err != nil {
		t.complain("closing a connection whose certificate is no longer trusted", "peer", c.channel.peer, "error", err)
		t.retire(c)
	} else if c.channel.peer < FirstGatewayID && issuerOf(before) != issuerOf(config) {
		t.retire(c) // before the peer drops the former authority, as it cannot dial a gateway
	}
}

func issuerOf(config *tls.Config) string {
	if leaf := config.Certificates[0].Leaf; leaf != nil {
		return string(leaf.RawIssuer) + string(leaf.AuthorityKeyId)
	}
	return ""
}

// retire has further frames wait for a new connection, and closes this one once those under way have arrived.
func (t *Transport) retire(c *connection) {
	ch := c.channel
	ch.mu.Lock()
	ch.connections = slices.DeleteFunc(ch.connections, func(other *connection) bool { return other == c })
	ch.mu.Unlock()
	t.workers.Go(func() {
		t.pause(time.Second)
		c.close()
	})
}
