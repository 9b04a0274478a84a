package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// deadPeers is a backend that finds every other node down once it asks one.
type deadPeers struct{ *fakeBackend }

func (b deadPeers) Notify(_ topology.NodeID, _ topology.Redirect, done func()) {
	b.setLayout(true, func(topology.Shard) topology.NodeID { return 3 })
	done()
}

func TestRedisPyIsNotSentToANodeThatHasJustDied(t *testing.T) {
	r := startRig(t, func(o *Options, _ *limits) {
		o.Self.ClusterAddr, o.Backend = "127.0.0.1:13", deadPeers{o.Backend.(*fakeBackend)}
	})
	r.backend.setLayout(true, func(topology.Shard) topology.NodeID { return 1 })
	r.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 13 "…" []]] …]`)
}
