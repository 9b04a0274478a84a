package transport

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"testing"
)

func TestNewSettingsCloseOnlyTheConnectionsThatTheyRefuse(t *testing.T) {
	n := &testNetwork{t: t, tls: mutualTLS()}
	var present atomic.Pointer[tls.Config]
	present.Store(n.tls)
	node, gateway := n.start(1, func(o *Options) { o.TLS = present.Load }), n.start(NewGatewayID())
	gateway.Send(1, Calls, []byte("ask"))
	from := node.next(t).from
	judge := func(verdict error) {
		config := n.tls.Clone()
		config.VerifyConnection = func(tls.ConnectionState) error { return verdict }
		present.Store(config)
		node.dropDistrusted()
	}
	judge(nil)
	node.Send(from, Calls, []byte("answer")) // which only the same connection can carry
	gateway.next(t)
	judge(errors.New("revoked"))
	await(t, "the connection to close", func() bool { return node.Stats().Connections == 0 })
}
